package org.muster.engine.duckdb.sql;

import java.util.List;
import org.muster.core.plan.Type;

/** What a Receive stands for. The number is the one that the statement's functions are given. */
public sealed interface Input {
  record OfRows(int number, List<Type> types) implements Input {}

  /** Only as the right side of a semi, anti or mark join, whose one condition is an IP_IN. */
  record OfNetworks(int number) implements Input {}
}
