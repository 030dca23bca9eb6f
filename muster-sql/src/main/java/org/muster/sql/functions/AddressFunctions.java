package org.muster.sql.functions;

import com.google.common.collect.ImmutableSet;
import java.util.stream.Stream;
import org.muster.core.plan.Call.Operator;
import org.muster.sql.syntax.Rejection;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Nulls;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.typing.Conversions;
import org.muster.sql.typing.ExplicitCasts;

/** Functions on addresses and networks. */
public final class AddressFunctions {
  private static final int DEFAULT_IPV6_BITS = 48;

  private AddressFunctions() {}

  static void addTo(Functions functions) {
    functions.add(
        "subnet",
        2,
        3,
        call ->
            subnet(
                call.address(0),
                call.integer(1),
                call.size() > 2 ? call.integer(2) : Constant.integer(DEFAULT_IPV6_BITS)));
    functions.add("ip_in <<=", 2, call -> within(call.address(0), call.address(1)));
    functions.add(">>=", 2, call -> within(call.address(1), call.address(0)));
    functions.add(
        "<<",
        2,
        call ->
            isShift(call)
                ? NumberFunctions.shift(Operator.SHIFT_LEFT, call)
                : strictlyWithin(call.address(0), call.address(1)));
    functions.add(
        ">>",
        2,
        call ->
            isShift(call)
                ? NumberFunctions.shift(Operator.SHIFT_RIGHT, call)
                : strictlyWithin(call.address(1), call.address(0)));
    functions.add("&&", 2, call -> overlap(call.address(0), call.address(1)));
    functions.add("family", 1, call -> family(call.address(0)));
    functions.add(
        "inet_same_family",
        2,
        call -> Terms.test(Operator.EQUAL, family(call.address(0)), family(call.address(1))));
    functions.add("masklen", 1, call -> length(call.address(0)));
    functions.add("host", 1, call -> Apply.of(Operator.HOST, SqlType.TEXT, call.address(0)));
    functions.add("netmask", 1, AddressArithmetic::netmask);
    functions.add("hostmask", 1, AddressArithmetic::hostmask);
    functions.add("text", 1, call -> ExplicitCasts.cast(call.get(0), SqlType.TEXT));
    functions.add(
        "set_masklen",
        2,
        call -> {
          if (!call.address(0).type().equals(SqlType.CIDR)) {
            throw new Rejection(
                "an inet is a single address here; write subnet(ip, bits) or network(set_masklen(ip, bits))");
          }
          return withLength(call);
        });
  }

  /** set_masklen of an address, which gives a network. */
  public static Term withLength(Arguments call) {
    return subnet(call.address(0), call.integer(1), call.integer(1));
  }

  private static boolean isShift(Arguments call) {
    return call.terms().stream().anyMatch(term -> term.type().isNumber());
  }

  /** Written so that a length which the address's family does not use may be NULL. */
  private static Term subnet(Term address, Term ipv4Bits, Term ipv6Bits) {
    Term first = Terms.cast(address, SqlType.INET);
    if (ipv4Bits.equals(ipv6Bits)
        || Stream.of(ipv4Bits, ipv6Bits)
            .allMatch(bits -> Nulls.neverNull(bits, ImmutableSet.of()))) {
      return Apply.of(Operator.SUBNET, SqlType.CIDR, first, ipv4Bits, ipv6Bits);
    }
    Term bits =
        Terms.choose(
            Terms.test(Operator.EQUAL, family(address), Constant.integer(4)), ipv4Bits, ipv6Bits);
    return Apply.of(Operator.SUBNET, SqlType.CIDR, first, bits, bits);
  }

  private static Term within(Term inner, Term outer) {
    Term holds =
        Terms.test(
            Operator.IP_IN, Terms.cast(inner, SqlType.INET), Conversions.cast(outer, SqlType.CIDR));
    return inner.type().equals(SqlType.INET)
        ? holds
        : Terms.and(holds, Terms.test(Operator.GREATER_OR_EQUAL, length(inner), length(outer)));
  }

  private static Term strictlyWithin(Term inner, Term outer) {
    return Terms.and(
        within(inner, outer), Terms.test(Operator.GREATER, length(inner), length(outer)));
  }

  private static Term overlap(Term one, Term other) {
    if (one.type().equals(SqlType.INET)) {
      return within(one, other);
    }
    return other.type().equals(SqlType.INET)
        ? within(other, one)
        : Terms.or(within(one, other), within(other, one));
  }

  static Term family(Term address) {
    return Apply.of(Operator.FAMILY, SqlType.INTEGER, address);
  }

  static Term length(Term address) {
    return Apply.of(Operator.MASKLEN, SqlType.INTEGER, address);
  }
}
