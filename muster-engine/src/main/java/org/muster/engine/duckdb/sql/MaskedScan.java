package org.muster.engine.duckdb.sql;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.muster.core.masking.Pseudonyms;
import org.muster.core.plan.Call;
import org.muster.core.plan.Column;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Network;
import org.muster.core.plan.Type;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.IpNetwork;

/**
 * A scan of the store at a site that masks its own hosts. Whatever the plan does with the rows, it
 * is given only their masked columns.
 *
 * <p>DuckDB cannot push a condition through the masking functions, so a look-up would have to mask
 * every row. Therefore tests of an address against constants are also made on the stored column,
 * with each constant turned back. Such a test must pass <em>exactly</em> the rows that the original
 * passes, and no more. Otherwise a second condition that fails the query would show which stored
 * addresses had got that far.
 *
 * @param columns those of the common schema that the scan gives
 */
record MaskedScan(List<Column> columns, Pseudonyms pseudonyms, Leaves leaves) {
  /**
   * Masks the rows.
   *
   * @param conditions of filters above the scan, which the caller must still apply
   */
  Select over(Select stored, List<Expression> conditions) {
    Select rows = stored;
    for (Expression condition : conditions) {
      Optional<String> early = onStored(condition, stored.columns());
      rows = early.isPresent() ? rows.where(early.get()) : rows;
    }
    return rows.with(
        IntStream.range(0, columns.size())
            .mapToObj(i -> shown(columns.get(i), stored.column(i)))
            .toList());
  }

  private static Value shown(Column column, Value stored) {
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

  /** A condition on the stored columns that holds wherever this one does on the masked ones. */
  private Optional<String> onStored(Expression condition, List<Value> stored) {
    Call call = condition.getCall();
    boolean and = call.getOperator() == Call.Operator.AND;
    if (!and && call.getOperator() != Call.Operator.OR) {
      return turnedBack(call)
          .map(test -> condition.toBuilder().setCall(test).build())
          .map(test -> Operators.render(test, stored, leaves).sql());
    }
    List<String> parts =
        call.getArgumentsList().stream().flatMap(each -> onStored(each, stored).stream()).toList();
    return parts.isEmpty() || (!and && parts.size() < call.getArgumentsCount())
        ? Optional.empty()
        : Optional.of("(" + String.join(and ? " AND " : " OR ", parts) + ")");
  }

  /** The same test for the stored column, if this tests an address column against constants. */
  private Optional<Call> turnedBack(Call call) {
    List<Expression> arguments = call.getArgumentsList();
    if (call.getOperator() == Call.Operator.EQUAL && arguments.size() == 2) {
      arguments = arguments.getFirst().hasColumn() ? arguments : arguments.reversed();
    }
    if (arguments.size() < 2 || !isAddressColumn(arguments.getFirst())) {
      return Optional.empty();
    }
    List<Expression> constants = arguments.subList(1, arguments.size());
    return switch (call.getOperator()) {
      case EQUAL, IN -> among(arguments.getFirst(), constants);
      case IP_IN ->
          network(constants.getFirst(), Type.Kind.CIDR)
              .filter(network -> constants.size() == 1 && pseudonyms.leavesAlone(network))
              .map(_ -> call);
      default -> Optional.empty();
    };
  }

  private Optional<Call> among(Expression column, List<Expression> constants) {
    List<Expression> logged = new ArrayList<>();
    for (Expression constant : constants) {
      Optional<IpNetwork> shown = network(constant, Type.Kind.INET);
      if (shown.isEmpty() || pseudonyms.isOpaque(shown.get().address())) {
        return Optional.empty();
      }
      // An own address, or another site's pseudonym, is shown for no row at all.
      Literal literal =
          pseudonyms.leavesAlone(shown.get())
              ? constant.getLiteral()
              : pseudonyms
                  .hostOf(shown.get().address())
                  .map(MaskedScan::literal)
                  .orElse(Literal.getDefaultInstance());
      logged.add(constant.toBuilder().setLiteral(literal).build());
    }
    return Optional.of(
        Call.newBuilder()
            .setOperator(logged.size() == 1 ? Call.Operator.EQUAL : Call.Operator.IN)
            .addArguments(column)
            .addAllArguments(logged)
            .build());
  }

  private boolean isAddressColumn(Expression expression) {
    int position = expression.getColumn();
    return expression.hasColumn()
        && position >= 0
        && position < columns.size()
        && columns.get(position).getType().getKind() == Type.Kind.INET;
  }

  /** A well-formed constant of this kind. An address is given as a network of one. */
  private static Optional<IpNetwork> network(Expression constant, Type.Kind kind) {
    Network network = constant.getLiteral().getNetwork();
    int width = 8 * network.getAddress().size();
    int bits = kind == Type.Kind.INET ? width : network.getBits();
    boolean wellFormed =
        constant.getType().getKind() == kind
            && (width == 32 || width == 128)
            && bits >= 0
            && bits <= width;
    return wellFormed
        ? Optional.of(IpNetwork.holding(IpAddress.of(network.getAddress().toByteArray()), bits))
        : Optional.empty();
  }

  private static Literal literal(IpAddress address) {
    Network.Builder network =
        Network.newBuilder()
            .setAddress(ByteString.copyFrom(address.toBytes()))
            .setBits(address.width());
    return Literal.newBuilder().setNetwork(network).build();
  }
}
