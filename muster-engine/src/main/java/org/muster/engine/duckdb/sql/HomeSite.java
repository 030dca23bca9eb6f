package org.muster.engine.duckdb.sql;

import org.muster.core.masking.Pseudonyms;

/** The site at which stage 0 runs. */
public record HomeSite(String kind, String region, Pseudonyms pseudonyms, StoredLogs logs) {}
