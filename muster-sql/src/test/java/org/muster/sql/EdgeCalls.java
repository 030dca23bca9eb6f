package org.muster.sql;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Network;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Project;
import org.muster.core.plan.Type;
import org.muster.core.plan.Values;
import org.muster.core.schema.IpNetwork;

/**
 * Applies operators to awkward values. A fix usually changes an operator only for values that no
 * test had thought of, so ordinary questions would not show that its meaning has changed.
 */
final class EdgeCalls {
  private static final int MOST_ROWS = 150;
  private static final int MOST_ARGUMENTS = 4;

  private static final List<String> TEXTS =
      List.of(
          "",
          "a",
          " Deny all_o'x% ",
          "cafe\u0301-wifi \u00df\u0130\ud83d\ude00",
          "\\",
          "(a|l)+",
          "t",
          "-12.50",
          " 7 ",
          "1e3",
          "NaN",
          "12:30",
          "1.5 weeks ago",
          "2027-01-04 10:00:00.1234567",
          "2028-02-29T23:59:60+05:30",
          "10.0.0.1",
          "::ffff:1.2.3.4/120");

  private EdgeCalls() {}

  /** Every call in a plan, with each argument that is not a literal made a column of the input. */
  static Set<Expression> callsIn(Message part) {
    Set<Expression> calls = new LinkedHashSet<>();
    if (part instanceof Expression value
        && value.getCall().getArgumentsCount() > 0
        && value.getCall().getArgumentsCount() <= MOST_ARGUMENTS) {
      calls.add(onColumns(value, false));
    }
    for (Object field : part.getAllFields().values()) {
      for (Object each : field instanceof List<?> list ? list : List.of(field)) {
        if (each instanceof Message child) {
          calls.addAll(callsIn(child));
        }
      }
    }
    return calls;
  }

  /** The same call, on columns that may hold NULL. */
  static Expression onColumns(Expression value, boolean literalsToo) {
    Expression.Builder changed = value.toBuilder();
    changed.getTypeBuilder().setNullable(true);
    Call.Builder call = changed.getCallBuilder();
    for (int place = 0; place < call.getArgumentsCount(); place++) {
      Expression.Builder argument = call.getArgumentsBuilder(place);
      argument.getTypeBuilder().setNullable(true);
      if (literalsToo || !argument.hasLiteral()) {
        argument.setColumn(place);
      }
    }
    return changed.build();
  }

  /** Combinations of values for a call's arguments: all of them, or a repeatable sample. */
  static List<List<Literal>> rowsFor(Expression call) {
    List<List<Literal>> choices =
        call.getCall().getArgumentsList().stream()
            .map(each -> each.hasLiteral() ? List.of(each.getLiteral()) : valuesOf(each.getType()))
            .toList();
    List<List<Literal>> rows = new ArrayList<>(Lists.cartesianProduct(choices));
    Collections.shuffle(rows, new Random(1));
    return rows.subList(0, Math.min(rows.size(), MOST_ROWS));
  }

  /** Its result is each row, followed by the call's value for it. */
  static Plan plan(Expression call, List<List<Literal>> rows) {
    Project.Builder project = Project.newBuilder();
    Values.Builder values = project.getInputBuilder().getValuesBuilder();
    for (Expression argument : call.getCall().getArgumentsList()) {
      project.addExpressions(argument.toBuilder().setColumn(values.getTypesCount()));
      values.addTypes(argument.getType());
    }
    rows.forEach(row -> values.addRowsBuilder().addAllValues(row));
    project.addExpressions(call);

    Plan.Builder plan = Plan.newBuilder();
    plan.addStagesBuilder();
    plan.addStagesBuilder().setSingle(true);
    plan.getResultBuilder().setProject(project);
    project.getExpressionsList().forEach(each -> plan.addColumnsBuilder().setType(each.getType()));
    return plan.build();
  }

  private static List<Literal> valuesOf(Type type) {
    Stream<Literal.Builder> values =
        switch (type.getKind()) {
          case BOOLEAN -> Stream.of(true, false).map(each -> literal().setBoolean(each));
          case INTEGER -> integers(0, 1, -1, 2, -7, 24, 65, Integer.MIN_VALUE, Integer.MAX_VALUE);
          case BIGINT -> integers(0, 1, -1, 2, -7, 65, 1L << 32, Long.MIN_VALUE, Long.MAX_VALUE);
          case HUGEINT -> digits("0", "1", "-7", "18446744073709551616", "9".repeat(38));
          case DECIMAL ->
              type.getScale() == 0
                  ? digits("0", "1", "-7", "1234567")
                  : digits("0.0", "0.5", "-2.5", "1.5", "-1.0", "0." + "9".repeat(type.getScale()));
          case DOUBLE ->
              DoubleStream.of(0, -0.0, 0.5, -2.5, 3, 0.1, 1e-300, 1e19, 1e300, Double.NaN)
                  .mapToObj(each -> literal().setFloating(each));
          case TEXT ->
              (type.getDigits() ? Stream.of("0", "-2.50", "0.3333333333333333") : TEXTS.stream())
                  .map(each -> literal().setText(each));
          // Both sides of 1970, the end of a year, and the last microsecond of a leap day.
          case TIMESTAMP -> integers(0, -1_500, 1_798_718_400_500_000L, 1_835_481_599_999_999L);
          case DATE -> integers(0, -1, 20_818, 21_243);
          case INTERVAL -> integers(0, 1, -1_500_000, 420_000_000, 90_000_000_000L);
          case INET ->
              networks("0.0.0.0", "10.1.2.3", "255.255.255.255", "::", "2001:db8::1:0:0:1");
          case CIDR -> networks("0.0.0.0/0", "10.0.0.0/8", "10.1.2.3/32", "::/0", "2001:db8::/65");
          case UNRECOGNIZED -> throw new IllegalArgumentException();
        };
    return Stream.concat(values, Stream.of(literal())).map(Literal.Builder::build).toList();
  }

  private static Stream<Literal.Builder> integers(long... values) {
    return LongStream.of(values).mapToObj(each -> literal().setInteger(each));
  }

  private static Stream<Literal.Builder> digits(String... values) {
    return Stream.of(values).map(each -> literal().setDigits(each));
  }

  private static Stream<Literal.Builder> networks(String... values) {
    return Stream.of(values)
        .map(IpNetwork::parse)
        .map(
            each ->
                Network.newBuilder()
                    .setAddress(ByteString.copyFrom(each.address().toBytes()))
                    .setBits(each.bits()))
        .map(each -> literal().setNetwork(each));
  }

  private static Literal.Builder literal() {
    return Literal.newBuilder();
  }
}
