package org.muster.engine.duckdb.sql;

import java.util.function.Function;
import org.muster.core.masking.Pseudonyms;
import org.muster.core.plan.Table;

/** The site at which stage 0 runs. */
public record HomeSite(
    String kind, String region, Pseudonyms pseudonyms, StoredLogs logs) {}
