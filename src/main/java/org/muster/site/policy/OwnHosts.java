package org.muster.site.policy;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.muster.core.plan.Call.Operator;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Type;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.core.query.Decline.Rule;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.IpNetwork;
import org.muster.data.engine.rows.Field;
import org.muster.data.engine.rows.Rows;
import org.muster.data.engine.rows.packing.Batches;

/**
 * The site's own networks, whose addresses leave only as subnets, in whichever column they are.
 *
 * <p>Only the rows can show whether an address is the site's own, so they are read before they
 * leave. For that to be enough, a plan may not name such an address, nor disguise an address as
 * text or a number.
 */
public record OwnHosts(List<IpNetwork> networks, Grain.Subnets finest) {
  public static final OwnHosts NONE = new OwnHosts(List.of(), new Grain.Subnets(24, 48));

  private static final String CONVERTS = "it converts addresses, which may be this site's own";
  private static final Set<Operator> KEEPING =
      EnumSet.of(Operator.SUBNET, Operator.CASE, Operator.COALESCE, Operator.CAST);
  private static final Set<Operator> TESTING =
      EnumSet.of(
          Operator.EQUAL,
          Operator.NOT_EQUAL,
          Operator.LESS,
          Operator.LESS_OR_EQUAL,
          Operator.GREATER,
          Operator.GREATER_OR_EQUAL,
          Operator.IS_NULL,
          Operator.IS_NOT_DISTINCT_FROM,
          Operator.IN,
          Operator.IP_IN,
          Operator.FAMILY,
          Operator.MASKLEN);

  public OwnHosts {
    networks = List.copyOf(networks);
  }

  void checkLiteral(Literal literal) throws Declined {
    if (networks.isEmpty() || !literal.hasNetwork()) {
      return;
    }
    byte[] bytes = literal.getNetwork().getAddress().toByteArray();
    Declined.unlessWellFormed(bytes.length == 4 || bytes.length == 16);
    IpAddress address = IpAddress.of(bytes);
    // Whatever length it claims, an address with bits beyond the subnet names something finer.
    boolean bare = address.equals(address.mask(finest.bitsFor(address.family())));
    int bits = bare ? literal.getNetwork().getBits() : address.width();
    Declined.unless(
        !singlesOut(address, bits), Rule.COLUMNS, "it names one of this site's own hosts");
  }

  static boolean keepsAddress(Operator operator) {
    return KEEPING.contains(operator);
  }

  void checkCall(Expression expression, boolean takesAddress) throws Declined {
    Operator operator = expression.getCall().getOperator();
    boolean givesAddress = isAddress(expression.getType());
    boolean allowed =
        TESTING.contains(operator)
            || (takesAddress == givesAddress && (!takesAddress || keepsAddress(operator)));
    Declined.unless(allowed || networks.isEmpty(), Rule.COLUMNS, CONVERTS);
  }

  void checkType(Lineage value, Type declared) throws Declined {
    Declined.unless(
        !value.has(Lineage.ADDRESS) || isAddress(declared) || networks.isEmpty(),
        Rule.COLUMNS,
        CONVERTS);
  }

  /** Reads every row, so it belongs off the loop. */
  void checkRows(Plan plan, Bundle bundle) throws Declined {
    for (Batch batch : bundle.getBatchesList()) {
      List<Type> types = plan.getExchanges(batch.getExchange()).getTypesList();
      List<int[]> addresses = new ArrayList<>();
      for (int column = 0; column < types.size(); column++) {
        if (isAddress(types.get(column))) {
          addresses.add(Field.positions(types, List.of(column)));
        }
      }
      Iterator<Rows> pages = new Batches(Field.of(types), List.of(batch)).read();
      while (!addresses.isEmpty() && pages.hasNext()) {
        Rows page = pages.next();
        for (int[] fields : addresses) {
          checkColumn(page, fields);
        }
      }
    }
  }

  /** The fields are the family, the two halves and, for a network, its length. */
  private void checkColumn(Rows page, int[] fields) throws Declined {
    for (int row = 0; row < page.size(); row++) {
      if (!page.vector(fields[0]).isNull(row)) {
        IpAddress address =
            new IpAddress(
                (int) page.vector(fields[0]).values()[row],
                page.vector(fields[1]).values()[row],
                page.vector(fields[2]).values()[row]);
        long bits = fields.length == 3 ? address.width() : page.vector(fields[3]).values()[row];
        if (singlesOut(address, bits)) {
          throw new Declined(Rule.COLUMNS, "it would release this site's own host " + address);
        }
      }
    }
  }

  private boolean singlesOut(IpAddress address, long bits) {
    if (bits > finest.bitsFor(address.family())) {
      for (IpNetwork network : networks) {
        if (network.contains(address)) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean isAddress(Type type) {
    return type.getKind() == Type.Kind.INET || type.getKind() == Type.Kind.CIDR;
  }
}
