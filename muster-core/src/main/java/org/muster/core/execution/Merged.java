package org.muster.core.execution;

import com.google.common.collect.ImmutableMap;
import org.muster.core.query.Bundle;

/**
 * The result of a merge.
 *
 * @param rejected the sites whose rows no log could have produced, each with the reason. None of
 *     their rows is in the bundle.
 */
public record Merged(Bundle rows, ImmutableMap<String, String> rejected) {}
