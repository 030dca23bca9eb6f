package org.muster.engine;

import java.util.List;
import org.muster.core.query.CoveredSite;
import org.muster.engine.rows.JsonPages;

/** A whole question's rows over one snapshot of this site's logs, with nothing masked. */
public record OwnRows(CoveredSite snapshot, List<JsonPages.Page> pages) {}
