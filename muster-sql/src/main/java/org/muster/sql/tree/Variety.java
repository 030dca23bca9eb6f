package org.muster.sql.tree;

import java.util.Collection;
import java.util.Comparator;
import org.muster.core.plan.Call.Operator;
import org.muster.core.schema.Schema;

/**
 * Roughly how many different values a column has. With no statistics of the pact to consult, this
 * comes from what the column means. It steers the choice of plan, and never the result.
 */
public enum Variety {
  /** Protocols, actions, buckets of time. */
  FEW,
  /** Sites, service ports. */
  SOME,
  /** Addresses, sizes. */
  MANY,
  /** Instants: grouping by one merges next to nothing. */
  NEARLY_UNIQUE;

  public static Variety ofColumn(String name) {
    return switch (Schema.role(name)) {
      case PROTOCOL,
          TCP_FLAGS,
          DIRECTION,
          REPLY,
          SAMPLING,
          CHOICE,
          SITE_KIND,
          SITE_REGION,
          COMMENT ->
          FEW;
      case SITE, DESTINATION_PORT, FREE_TEXT -> SOME;
      case SOURCE, DESTINATION, NETWORK, SOURCE_PORT, DURATION, PACKETS, BYTES, ENTRY_TIME -> MANY;
      case TIME -> NEARLY_UNIQUE;
    };
  }

  public static Variety of(Term term) {
    if (term.type().equals(SqlType.BOOLEAN)) {
      return FEW;
    }
    return switch (term) {
      case Constant _ -> FEW;
      case Variable variable -> variable.variety();
      case Apply apply
          when apply.is(Operator.TIME_BUCKET)
              || apply.is(Operator.DATE_TRUNC)
              || apply.is(Operator.DATE_PART)
              || apply.is(Operator.FAMILY) ->
          FEW;
      case Apply apply -> greatest(apply.arguments());
    };
  }

  public static Variety greatest(Collection<? extends Term> terms) {
    return terms.stream().map(Variety::of).max(Comparator.naturalOrder()).orElse(FEW);
  }

  public boolean atLeast(Variety other) {
    return compareTo(other) >= 0;
  }
}
