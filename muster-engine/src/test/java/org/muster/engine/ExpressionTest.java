package org.muster.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.muster.core.plan.Type.Kind.BIGINT;
import static org.muster.core.plan.Type.Kind.BOOLEAN;
import static org.muster.core.plan.Type.Kind.CIDR;
import static org.muster.core.plan.Type.Kind.DATE;
import static org.muster.core.plan.Type.Kind.DECIMAL;
import static org.muster.core.plan.Type.Kind.DOUBLE;
import static org.muster.core.plan.Type.Kind.HUGEINT;
import static org.muster.core.plan.Type.Kind.INET;
import static org.muster.core.plan.Type.Kind.INTEGER;
import static org.muster.core.plan.Type.Kind.INTERVAL;
import static org.muster.core.plan.Type.Kind.TEXT;
import static org.muster.core.plan.Type.Kind.TIMESTAMP;
import static org.muster.engine.Plans.call;
import static org.muster.engine.Plans.column;
import static org.muster.engine.Plans.exchange;
import static org.muster.engine.Plans.literal;
import static org.muster.engine.Plans.literalRows;
import static org.muster.engine.Plans.measure;
import static org.muster.engine.Plans.plan;
import static org.muster.engine.Plans.project;
import static org.muster.engine.Plans.receive;
import static org.muster.engine.Plans.sort;
import static org.muster.engine.Plans.type;
import static org.muster.engine.Plans.types;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.muster.core.plan.Call.Operator;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Measure.Function;
import org.muster.core.plan.Relation;
import org.muster.core.plan.SortKey;
import org.muster.core.plan.Type;
import org.muster.core.plan.Window;
import org.muster.core.plan.WindowCall;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.IpNetwork;
import org.muster.engine.rows.QueryException;

class ExpressionTest extends OnOneEmptySite {

  @Test
  void everyTypeSurvivesAnExchange() {
    List<Type> types =
        types(
            BOOLEAN, INTEGER, BIGINT, HUGEINT, DOUBLE, TEXT, TIMESTAMP, INTERVAL, INET, CIDR, DATE,
            DECIMAL);
    Relation rows =
        literalRows(
            types,
            List.of(
                "true -5 -9223372036854775808 -170141183460469231731687303715884105727 0.5 a-text-that-is-not-inlined'é 1000 90061500000 ffff::1 10.0.0.0/8 1 12",
                "null null null null null null null null null null null null"));
    assertThat(pact.run(plan(sort(receive(0), 0), types, exchange(0, rows, types)), 2))
        .isEqualTo(
            """
            [[true,-5,-9223372036854775808,-170141183460469231731687303715884105727,0.5,\
            "a-text-that-is-not-inlined'é","1970-01-01T00:00:00.001Z","1 day 01:01:01.5",\
            "ffff::1","10.0.0.0/8","1970-01-02",12],\
            [null,null,null,null,null,null,null,null,null,null,null,null]]""");
  }

  @Test
  void dividesAsPostgresDoes() {
    assertThat(evaluate(call(INTEGER, Operator.DIVIDE, integer(-7), integer(2)))).isEqualTo("-3");
    assertThat(evaluate(call(INTEGER, Operator.MODULO, integer(-7), integer(2)))).isEqualTo("-1");
    assertThat(evaluate(call(INTEGER, Operator.DIVIDE, integer("null"), integer(0))))
        .isEqualTo("null");
    assertFails(call(INTEGER, Operator.DIVIDE, integer(1), integer(0)), "division by zero");
    assertFails(call(INTEGER, Operator.MODULO, integer(1), integer(0)), "division by zero");
    assertFails(
        call(DOUBLE, Operator.DIVIDE, literal(DOUBLE, 1), literal(DOUBLE, 0)), "division by zero");
  }

  @Test
  void aBranchThatIsNotTakenDoesNotFail() {
    Expression fails = call(INTEGER, Operator.DIVIDE, integer(1), integer(0));
    assertThat(evaluate(call(INTEGER, Operator.CASE, literal(BOOLEAN, false), fails, integer(3))))
        .isEqualTo("3");
  }

  @Test
  void overflowIsAnError() {
    assertFails(call(INTEGER, Operator.ADD, integer(Integer.MAX_VALUE), integer(1)), "Overflow");
    assertFails(
        call(DOUBLE, Operator.MULTIPLY, literal(DOUBLE, 1e308), literal(DOUBLE, 10)), "overflow");
    assertFails(call(INTEGER, Operator.CAST, literal(BIGINT, 1L << 40)), "out of range");
  }

  @Test
  void masksAddressesOfEveryLength() {
    for (String text : List.of("203.255.113.255", "ffff:db8:ffff:ffff:ffff:1:ffff:ffff")) {
      IpAddress address = IpAddress.parse(text);
      for (int bits : new int[] {0, 1, 24, 32, 63, 64, 65, 127, 128}) {
        Expression v4 = integer(Math.min(bits, 32));
        Expression computed = call(INTEGER, Operator.ADD, integer(bits), integer(0));
        IpNetwork expected = IpNetwork.holding(address, Math.min(bits, address.width()));
        for (Expression v6 : List.of(integer(bits), computed)) {
          assertThat(evaluate(call(CIDR, Operator.SUBNET, literal(INET, text), v4, v6)))
              .isEqualTo('"' + expected.toString() + '"');
        }
        assertThat(
                evaluate(
                    call(BOOLEAN, Operator.IP_IN, literal(INET, text), literal(CIDR, expected))))
            .isEqualTo("true");
      }
    }
    assertFails(
        call(CIDR, Operator.SUBNET, literal(INET, "1.2.3.4"), integer(33), integer(48)), "mask");
  }

  @Test
  void familiesDoNotMix() {
    Expression v4 = literal(INET, "255.2.3.4");
    assertThat(evaluate(call(BOOLEAN, Operator.IP_IN, v4, literal(CIDR, "::/0"))))
        .isEqualTo("false");
    assertThat(evaluate(call(BOOLEAN, Operator.LESS, v4, literal(INET, "::1")))).isEqualTo("true");
    assertThat(evaluate(call(BOOLEAN, Operator.LESS, v4, literal(INET, "null")))).isEqualTo("null");
    assertThat(evaluate(call(BOOLEAN, Operator.IN, v4, literal(INET, "::ff02:304"), v4)))
        .isEqualTo("true");
  }

  @Test
  void convertsAddressesAndText() {
    assertThat(evaluate(call(TEXT, Operator.HOST, literal(INET, "2001:db8::1"))))
        .isEqualTo("\"2001:db8::1\"");
    assertThat(evaluate(call(TEXT, Operator.CAST, literal(INET, "1.2.3.4"))))
        .isEqualTo("\"1.2.3.4/32\"");
    assertThat(evaluate(call(CIDR, Operator.CAST, literal(TEXT, "ff00::/8"))))
        .isEqualTo("\"ff00::/8\"");
    assertFails(call(INET, Operator.CAST, literal(TEXT, "nonsense")), "nonsense");
  }

  @Test
  void bucketsRoundDown() {
    Expression minute = literal(INTERVAL, 60_000_000);
    Expression before = call(TIMESTAMP, Operator.SUBTRACT, literal(TIMESTAMP, 1000), minute);
    assertThat(evaluate(call(TIMESTAMP, Operator.TIME_BUCKET, minute, before)))
        .isEqualTo("\"1969-12-31T23:59:00.000Z\"");
  }

  @Test
  void windowsSeeWholeAddresses() {
    Relation rows = literalRows(types(INET), List.of("::1", "9.0.0.1", "1.0.0.1"));
    WindowCall.Builder ordered =
        WindowCall.newBuilder().setType(type(INET)).addOrderBy(SortKey.getDefaultInstance());
    Window.Builder window =
        Window.newBuilder()
            .setInput(rows)
            .addCalls(ordered.clone().setFunction(WindowCall.Function.LAG).addArguments(column(0)))
            .addCalls(ordered.clone().setMeasure(measure(INET, Function.MAX, 0)));
    Relation result = sort(Relation.newBuilder().setWindow(window).build(), 0);
    assertThat(pact.run(plan(result, types(INET, INET, INET)), 1))
        .isEqualTo(
            """
            [["1.0.0.1",null,"::1"],["9.0.0.1","1.0.0.1","::1"],["::1","9.0.0.1","::1"]]""");
  }

  @Test
  void hostileTextStaysText() {
    for (String attack :
        List.of("') FROM read_text('/etc/passwd'); --", "\\'; SELECT 1; /*", "$$\u00a0?")) {
      assertThat(evaluate(literal(TEXT, attack)))
          .isEqualTo('"' + attack.replace("\\", "\\\\") + '"');
    }
    assertFails(literal(HUGEINT, "1) --"), "malformed");
    assertFails(column(7), "no such column");
    assertFails(call(INTEGER, Operator.ADD), "too few arguments");
    assertFails(call(TEXT, Operator.SITE_NAME), "first stage");
  }

  @Test
  void aSmallPlanCannotMakeAnEnormousStatement() {
    // The in-memory engine has no CHARACTER, so the whole expression goes to DuckDB.
    Expression nested =
        call(INTEGER, Operator.CODE_POINT, call(TEXT, Operator.CHARACTER, integer(1)));
    for (int depth = 0; depth < 40; depth++) {
      nested = call(INTEGER, Operator.DIVIDE, integer(1), nested);
    }
    assertFails(nested, "too complex");
  }

  private static Expression integer(Object value) {
    return literal(INTEGER, value);
  }

  private String evaluate(Expression expression) {
    Relation row = project(literalRows(types(INTEGER), List.of("1")), expression);
    String rows = pact.run(plan(row, List.of(expression.getType())), 1);
    return rows.substring(2, rows.length() - 2);
  }

  private void assertFails(Expression expression, String message) {
    assertThatThrownBy(() -> evaluate(expression))
        .isInstanceOf(QueryException.class)
        .hasMessageContaining(message);
  }
}
