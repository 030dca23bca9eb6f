package org.muster.engine.memory;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;

/**
 * The subnets of some lengths that a column's addresses are in. The addresses of one subnet have
 * neighbouring codes, so the first of those can stand for it.
 */
record Subnets(int column, int ipv4Bits, int ipv6Bits) {
  static Subnets ofOneAddress(int column) {
    return new Subnets(column, 32, 128);
  }

  /** Present if the expression is a column of addresses, or their subnets. */
  static Optional<Subnets> of(Expression expression, CodedSource source) {
    if (expression.hasColumn()) {
      return Optional.of(ofOneAddress(expression.getColumn()))
          .filter(_ -> source.isAddress(expression.getColumn()));
    }
    List<Expression> arguments = expression.getCall().getArgumentsList();
    // Only a call whose lengths are constants has a kernel, and so comes here.
    return expression.getCall().getOperator() == Call.Operator.SUBNET
            && arguments.getFirst().hasColumn()
            && source.isAddress(arguments.getFirst().getColumn())
            && arguments.stream().skip(1).allMatch(length -> length.getLiteral().hasInteger())
        ? Optional.of(
            new Subnets(
                arguments.getFirst().getColumn(),
                (int) arguments.get(1).getLiteral().getInteger(),
                (int) arguments.get(2).getLiteral().getInteger()))
        : Optional.empty();
  }

  /** The source's columns of addresses that are among some expressions, or whose subnets are. */
  static List<Integer> columnsAmong(List<Expression> expressions, Pipeline.Source source) {
    List<Integer> columns = new ArrayList<>();
    for (int i = 0; source instanceof CodedSource coded && i < expressions.size(); i++) {
      of(expressions.get(i), coded).ifPresent(subnets -> columns.add(subnets.column));
    }
    return columns;
  }

  /** The least code from this one on that is the first of its subnet, or else the end. */
  int roundUp(AddressDictionary dictionary, int code) {
    return code == 0 || code >= dictionary.size() || areAddresses()
        ? code
        : dictionary.endOfSubnet(code - 1, ipv4Bits, ipv6Bits);
  }

  /** The first code of the subnet that this one is in, or the end. */
  int roundDown(AddressDictionary dictionary, int code) {
    return code >= dictionary.size() || areAddresses()
        ? code
        : dictionary.startOfSubnet(code, ipv4Bits, ipv6Bits);
  }

  boolean areAddresses() {
    return ipv4Bits == 32 && ipv6Bits == 128;
  }
}
