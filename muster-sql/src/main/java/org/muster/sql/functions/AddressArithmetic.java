package org.muster.sql.functions;

import org.muster.core.plan.Call.Operator;
import org.muster.sql.syntax.Rejection;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.ValueText;
import org.muster.sql.typing.Conversions;

/**
 * Arithmetic and bitwise operators on addresses.
 *
 * <p>The plan's operators work on an address's text, as {@code host} gives it. A site therefore
 * masks the address first, and its policy treats the result like any other value that is computed
 * from a whole address.
 */
public final class AddressArithmetic {
  private static final Constant ALL_ONES_4 = ValueText.parse("255.255.255.255", SqlType.INET);
  private static final Constant ALL_ONES_6 =
      ValueText.parse("ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff", SqlType.INET);

  private AddressArithmetic() {}

  /** Whether an operator that numbers have too is applied to an address here. */
  static boolean appliesTo(Arguments call) {
    return call.terms().stream().anyMatch(term -> term.type().isAddress());
  }

  static Term add(Arguments call) {
    int address = call.get(0).type().isAddress() ? 0 : 1;
    return moved(call.address(address), call.as(1 - address, SqlType.BIGINT));
  }

  static Term subtract(Arguments call) {
    if (call.get(1).type().isNumber()) {
      return moved(call.address(0), Terms.compute(Operator.NEGATE, call.as(1, SqlType.BIGINT)));
    }
    return Apply.of(
        Operator.ADDRESS_DIFFERENCE, SqlType.BIGINT, host(call.address(0)), host(call.address(1)));
  }

  /** The result has the longer of the two prefixes, so one single address is enough. */
  static Term bitwise(Operator operator, Arguments call) {
    int single = call.address(0).type().equals(SqlType.INET) ? 0 : 1;
    return address(
        Terms.compute(operator, singleHost(call.address(single)), host(call.address(1 - single))));
  }

  static Term complement(Arguments call) {
    return address(Terms.compute(Operator.ADDRESS_NOT, singleHost(call.address(0))));
  }

  static Term netmask(Arguments call) {
    Term network = call.address(0);
    Term length = AddressFunctions.length(network);
    Term ones =
        Terms.choose(
            Terms.test(Operator.EQUAL, AddressFunctions.family(network), Constant.integer(4)),
            ALL_ONES_4,
            ALL_ONES_6);
    return Terms.cast(Apply.of(Operator.SUBNET, SqlType.CIDR, ones, length, length), SqlType.INET);
  }

  static Term hostmask(Arguments call) {
    return address(Terms.compute(Operator.ADDRESS_NOT, host(netmask(call))));
  }

  /** host(broadcast(network)), which is the text of the network's last address. */
  public static Term lastHost(Arguments call) {
    return Terms.compute(
        Operator.ADDRESS_OR,
        host(call.address(0)),
        Terms.compute(Operator.ADDRESS_NOT, host(netmask(call))));
  }

  private static Term moved(Term address, Term distance) {
    return address(Terms.compute(Operator.ADDRESS_ADD, singleHost(address), distance));
  }

  /**
   * PostgreSQL's result would keep the prefix beside its host bits, which no type here can hold.
   */
  private static Term singleHost(Term address) {
    String advice = "this operator takes a single address; write host(network)::inet";
    if (address.type().equals(SqlType.CIDR)) {
      throw new Rejection(advice);
    }
    if (address.type().equals(SqlType.INET)) {
      return host(address);
    }
    Term hasPrefix =
        Terms.test(
            Operator.NOT_EQUAL,
            AddressFunctions.length(address),
            AddressFunctions.length(Terms.cast(address, SqlType.INET)));
    return Terms.failIf(hasPrefix, advice, host(address));
  }

  private static Term host(Term address) {
    return Apply.of(Operator.HOST, SqlType.TEXT, address);
  }

  private static Term address(Term text) {
    return Conversions.cast(text, SqlType.INET);
  }
}
