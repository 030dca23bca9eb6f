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
    String function = stored.kind() == Type.Kind.CIDR ? "masked_network" : "masked_address";
    String arguments = String.join(", ", stored.parts());
    List<String> types = Value.sqlTypes(stored.type());
    return new Value(
        stored.type(),
        IntStream.range(0, types.size())
            .mapToObj(
                part ->
                    "CAST(%s(%d, %s) AS %s)".formatted(function, part, arguments, types.get(part)))
            .toList());
  }
}
