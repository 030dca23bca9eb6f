package org.muster.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.core.plan.Type.Kind.BOOLEAN;
import static org.muster.core.plan.Type.Kind.CIDR;
import static org.muster.core.plan.Type.Kind.INET;
import static org.muster.core.plan.Type.Kind.INTEGER;
import static org.muster.engine.Plans.call;
import static org.muster.engine.Plans.column;
import static org.muster.engine.Plans.exchange;
import static org.muster.engine.Plans.join;
import static org.muster.engine.Plans.literal;
import static org.muster.engine.Plans.literalRows;
import static org.muster.engine.Plans.plan;
import static org.muster.engine.Plans.receive;
import static org.muster.engine.Plans.sort;
import static org.muster.engine.Plans.type;
import static org.muster.engine.Plans.types;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.muster.core.plan.Call.Operator;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Join;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Type;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.IpNetwork;

/** Compares every kind of join with a nested loop, on networks that overlap and repeat. */
class JoinTest extends OnOneEmptySite {

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "UNRECOGNIZED")
  void agreesWithANestedLoop(Join.Kind kind) throws IOException {
    Random random = new Random(kind.getNumber());
    List<String> addresses = new ArrayList<>(List.of("null 1", "10.0.0.1 null", "10.0.0.1 null"));
    List<String> networks =
        new ArrayList<>(List.of("null 1", "10.0.0.0/28 2", "10.0.0.0/28 2", "ff00::/8 1"));
    for (int i = 0; i < 40; i++) {
      addresses.add(address(random) + " " + random.nextInt(3));
    }
    for (int i = 0; i < 12; i++) {
      IpAddress address = address(random);
      networks.add(
          IpNetwork.holding(address, address.width() - random.nextInt(6))
              + " "
              + random.nextInt(3));
    }
    for (boolean withResidual : new boolean[] {false, true}) {
      check(kind, addresses, networks, true, withResidual);
      check(kind, networks, addresses, false, withResidual);
    }
  }

  @Test
  void anAntiJoinKeepsRowsWhoseKeyIsNull() {
    Relation left = literalRows(types(INET), List.of("null", "::1", "::2"));
    Relation right = literalRows(types(INET), List.of("null", "::1"));
    Expression equal = call(BOOLEAN, Operator.EQUAL, column(0), column(1));
    assertThat(pact.run(plan(sort(join(Join.Kind.ANTI, left, right, equal), 0), types(INET)), 1))
        .isEqualTo("[[\"::2\"],[null]]");
    assertThat(
            pact.run(
                plan(sort(join(Join.Kind.MARK, left, right, equal), 0), types(INET, BOOLEAN)), 1))
        .isEqualTo("[[\"::1\",true],[\"::2\",false],[null,false]]");
  }

  private void check(
      Join.Kind kind,
      List<String> left,
      List<String> right,
      boolean addressIsLeft,
      boolean withResidual)
      throws IOException {
    List<Type> leftTypes = types(addressIsLeft ? INET : CIDR, INTEGER);
    List<Type> rightTypes = types(addressIsLeft ? CIDR : INET, INTEGER);
    Expression holds =
        call(BOOLEAN, Operator.IP_IN, column(addressIsLeft ? 0 : 2), column(addressIsLeft ? 2 : 0));
    Expression residual =
        call(
            BOOLEAN,
            Operator.GREATER,
            call(INTEGER, Operator.ADD, column(1), column(3)),
            literal(INTEGER, 1));
    Expression condition = withResidual ? call(BOOLEAN, Operator.AND, holds, residual) : holds;
    List<Type> types = new ArrayList<>(leftTypes);
    switch (kind) {
      case SEMI, ANTI -> {}
      case MARK -> types.add(type(BOOLEAN));
      default -> types.addAll(rightTypes);
    }
    Plan plan =
        plan(
            join(kind, receive(0), receive(1), condition),
            types,
            exchange(0, literalRows(leftTypes, left), leftTypes),
            exchange(0, literalRows(rightTypes, right), rightTypes));

    List<String> actual = new ArrayList<>();
    for (JsonNode row : new ObjectMapper().readTree(pact.run(plan, 1))) {
      actual.add(String.join(" ", row.valueStream().map(JsonNode::asText).toList()));
    }
    assertThat(actual)
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(
            nestedLoop(
                kind,
                left,
                right,
                (l, r) ->
                    addressIsLeft ? matches(l, r, withResidual) : matches(r, l, withResidual)));
  }

  private static List<String> nestedLoop(
      Join.Kind kind, List<String> left, List<String> right, BiPredicate<String, String> matches) {
    List<String> rows = new ArrayList<>();
    for (String row : left) {
      List<String> partners = right.stream().filter(other -> matches.test(row, other)).toList();
      if (kind == Join.Kind.MARK) {
        rows.add(row + " " + !partners.isEmpty());
      } else if (kind == Join.Kind.SEMI || kind == Join.Kind.ANTI) {
        if (partners.isEmpty() == (kind == Join.Kind.ANTI)) {
          rows.add(row);
        }
      } else if (partners.isEmpty() && (kind == Join.Kind.LEFT || kind == Join.Kind.FULL)) {
        rows.add(row + " null null");
      } else {
        partners.forEach(partner -> rows.add(row + " " + partner));
      }
    }
    if (kind == Join.Kind.RIGHT || kind == Join.Kind.FULL) {
      right.stream()
          .filter(row -> left.stream().noneMatch(other -> matches.test(other, row)))
          .forEach(row -> rows.add("null null " + row));
    }
    return rows;
  }

  private static boolean matches(String addressRow, String networkRow, boolean withResidual) {
    String[] address = addressRow.split(" ", -1);
    String[] network = networkRow.split(" ", -1);
    if (address[0].equals("null")
        || network[0].equals("null")
        || (withResidual && address[1].equals("null"))) {
      return false;
    }
    return IpNetwork.parse(network[0]).contains(IpAddress.parse(address[0]))
        && (!withResidual || Integer.parseInt(address[1]) + Integer.parseInt(network[1]) > 1);
  }

  private static IpAddress address(Random random) {
    int host = random.nextInt(64);
    return switch (random.nextInt(3)) {
      case 0 -> IpAddress.ipv4(0x0a000000 + host);
      case 1 -> IpAddress.ipv6(0, 0x0a000000 + host);
      default -> IpAddress.ipv6(-1, -1 - host);
    };
  }
}
