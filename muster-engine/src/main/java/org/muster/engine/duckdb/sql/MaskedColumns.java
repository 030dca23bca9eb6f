package org.muster.engine.duckdb.sql;

import java.util.List;
import java.util.stream.IntStream;
import org.muster.core.masking.Pseudonyms;
import org.muster.core.plan.Column;
import org.muster.core.plan.Type;

/** Passes stored values through the functions that mask a site's own hosts. */
final class MaskedColumns {
  private MaskedColumns() {}

  static Value shown(Column column, Value stored) {
    if (!Pseudonyms.appliesTo(column)) {
      return stored;
    }
    if (!stored.isAddress()) {
      return Value.cast("masked_text(" + stored.sql() + ")", stored.type());
    }
    return partwise(stored.kind() == Type.Kind.CIDR ? "masked_network" : "masked_address", stored);
  }

  /** Calls a function that gives one part of an address or a network at a time. */
  static Value partwise(String function, Value address) {
    String arguments = String.join(", ", address.parts());
    List<String> types = Value.sqlTypes(address.type());
    return new Value(
        address.type(),
        IntStream.range(0, types.size())
            .mapToObj(
                part ->
                    "CAST(%s(%d, %s) AS %s)".formatted(function, part, arguments, types.get(part)))
            .toList());
  }
}
