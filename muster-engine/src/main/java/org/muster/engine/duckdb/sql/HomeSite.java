package org.muster.engine.duckdb.sql;

import java.util.function.Function;
import org.muster.core.masking.Pseudonyms;
import org.muster.core.plan.Table;

/** The site at which stage 0 runs. {@code relation} gives the SQL for its snapshot of a table. */
public record HomeSite(
    String kind, String region, Pseudonyms pseudonyms, Function<Table, String> relation) {}
