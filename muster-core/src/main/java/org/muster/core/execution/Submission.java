package org.muster.core.execution;

import org.muster.core.query.Bundle;

/**
 * The rows that one site has signed for, and that have not been checked yet. The kind and the
 * region are the roster's, not the site's own word.
 */
public record Submission(String site, String kind, String region, Bundle rows) {}
