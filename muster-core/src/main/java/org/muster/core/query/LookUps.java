package org.muster.core.query;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.muster.core.plan.Call;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Join;
import org.muster.core.plan.ListReference;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Project;
import org.muster.core.plan.Relation;
import org.muster.core.plan.RelationTrees;
import org.muster.core.plan.Table;
import org.muster.core.plan.Type;
import org.muster.core.schema.Schema;

/**
 * Recognizes a look-up: a plan that reads the logs only for addresses or small networks that it
 * names. Such a plan takes few rows from each site. It is safe to ask this of an unchecked plan.
 */
public final class LookUps {
  /** A network is small if its addresses differ in no more bits than those of a /24 or a /48. */
  private static final int LEAST_IPV4_BITS = 24;

  private static final int LEAST_IPV6_BITS = 48;

  /** As many as a question can spell out in VALUES. */
  private static final int MOST_LISTED_ADDRESSES = 20_000;

  /** What a relation at a site is made of, from the cheapest kind to the dearest. */
  private enum Rows {
    /** Values from the plan itself, among which there is no large network. */
    LISTED,
    /** Rows of the logs that belong to listed addresses, or the site's own description. */
    FEW,
    /** Rows of the whole blocklist, which is cheap to test against but not to send. */
    BLOCKLIST,
    /** Rows of the logs for any address, with their address columns unchanged. */
    LOGS,
    /** Something that was computed from all the addresses in the logs. */
    MANY
  }

  private final List<Rows> shared = new ArrayList<>();

  private LookUps() {}

  /** Every site asks this of every plan, on its loop, where a stream costs more than its work. */
  public static boolean isLookUp(Plan plan) {
    if (plan.getStagesCount() == 0) {
      return false;
    }
    LookUps atSites = new LookUps();
    for (Relation relation : plan.getStages(0).getSharedList()) {
      atSites.shared.add(atSites.rowsOf(relation));
    }
    for (Exchange exchange : plan.getExchangesList()) {
      if (exchange.getStage() == 0
          && atSites.rowsOf(exchange.getSource()).compareTo(Rows.FEW) > 0) {
        return false;
      }
    }
    return true;
  }

  private Rows rowsOf(Relation relation) {
    List<Rows> inputs = new ArrayList<>(2);
    for (Relation input : RelationTrees.inputs(relation)) {
      inputs.add(rowsOf(input));
    }
    Rows dearest = inputs.isEmpty() ? Rows.MANY : Collections.max(inputs);
    Rows computed = dearest.compareTo(Rows.FEW) <= 0 ? Rows.FEW : Rows.MANY;
    return switch (relation.getKindCase()) {
      case SCAN -> rowsOf(relation.getScan().getTable());
      case SHARED ->
          relation.getShared() >= 0 && relation.getShared() < shared.size()
              ? shared.get(relation.getShared())
              : Rows.MANY;
      case VALUES ->
          relation.getValues().getRowsList().stream()
                  .allMatch(row -> row.getValuesList().stream().allMatch(LookUps::isSmall))
              ? Rows.LISTED
              : Rows.FEW;
      case LIST -> namesFewAddresses(relation.getList().getList()) ? Rows.LISTED : Rows.FEW;
      case FILTER ->
          dearest != Rows.LISTED
                  && dearest != Rows.MANY
                  && pins(relation.getFilter().getCondition())
              ? Rows.FEW
              : dearest;
      case PROJECT -> keepsAddresses(relation.getProject()) ? dearest : computed;
      case JOIN ->
          keepsOnlyListed(relation.getJoin(), inputs) || consultsBlocklist(inputs)
              ? Rows.FEW
              : computed;
      case UNION -> dearest;
      // The planner may group the rows before it joins them with a list, which costs little.
      case AGGREGATE -> dearest == Rows.BLOCKLIST ? Rows.MANY : dearest;
      case SORT, WINDOW -> dearest == Rows.LISTED ? Rows.LISTED : computed;
      case RECEIVE, KIND_NOT_SET -> Rows.MANY;
    };
  }

  private static Rows rowsOf(Table table) {
    if (!Schema.has(table)) {
      return Rows.LOGS;
    }
    return switch (Schema.definition(table).kind()) {
      case ROSTER -> Rows.FEW;
      case LIST -> Rows.BLOCKLIST;
      case LOG -> Rows.LOGS;
    };
  }

  /** The plan does not show how large an attached list's networks are, so it may have none. */
  private static boolean namesFewAddresses(ListReference list) {
    return list.getRows() <= MOST_LISTED_ADDRESSES
        && list.getTypesList().stream().noneMatch(type -> type.getKind() == Type.Kind.CIDR);
  }

  /** Whether the join drops every row of the logs whose address matches none in a list. */
  private static boolean keepsOnlyListed(Join join, List<Rows> inputs) {
    boolean dropsUnmatchedLogs =
        switch (join.getKind()) {
          case INNER, SEMI -> inputs.contains(Rows.LOGS);
          case LEFT -> inputs.getLast() == Rows.LOGS;
          case RIGHT -> inputs.getFirst() == Rows.LOGS;
          case FULL, ANTI, MARK, UNRECOGNIZED -> false;
        };
    return dropsUnmatchedLogs
        && inputs.contains(Rows.LISTED)
        && join.getConditionsList().stream().anyMatch(LookUps::matchesColumns);
  }

  private static boolean consultsBlocklist(List<Rows> inputs) {
    return inputs.contains(Rows.BLOCKLIST)
        && (inputs.contains(Rows.FEW) || inputs.contains(Rows.LISTED));
  }

  private static boolean matchesColumns(Expression condition) {
    List<Expression> arguments = condition.getCall().getArgumentsList();
    return isMatch(condition.getCall())
        && arguments.stream().allMatch(argument -> isAddress(argument) && isColumn(argument))
        && arguments.stream().distinct().count() == 2;
  }

  /** Whether the condition holds only for rows in which some address is one that it names. */
  private static boolean pins(Expression condition) {
    Call call = condition.getCall();
    List<Expression> arguments = call.getArgumentsList();
    boolean isAnd = call.getOperator() == Call.Operator.AND;
    if (isAnd || call.getOperator() == Call.Operator.OR) {
      for (Expression argument : arguments) {
        if (pins(argument) == isAnd) {
          return isAnd;
        }
      }
      return !isAnd;
    }
    if (!isMatch(call) || arguments.size() < 2) {
      return false;
    }
    List<Expression> others = new ArrayList<>(1);
    for (Expression argument : arguments) {
      if (!isSmallNetwork(argument)) {
        others.add(argument);
      }
    }
    return others.size() == 1 && isAddress(others.getFirst()) && isColumn(others.getFirst());
  }

  private static boolean keepsAddresses(Project project) {
    for (Expression output : project.getExpressionsList()) {
      if (isAddress(output) && !isColumn(output)) {
        return false;
      }
    }
    return true;
  }

  private static boolean isMatch(Call call) {
    return switch (call.getOperator()) {
      case EQUAL, IN, IP_IN -> true;
      default -> false;
    };
  }

  /** An address column as it is, or cast, or cut to a small subnet. */
  private static boolean isColumn(Expression expression) {
    List<Expression> arguments = expression.getCall().getArgumentsList();
    boolean keepsAddressesApart =
        switch (expression.getCall().getOperator()) {
          case CAST -> arguments.size() == 1;
          case SUBNET ->
              arguments.size() == 3
                  && arguments.get(1).getLiteral().getInteger() >= LEAST_IPV4_BITS;
          default -> false;
        };
    return expression.hasColumn()
        || (keepsAddressesApart
            && isAddress(arguments.getFirst())
            && isColumn(arguments.getFirst()));
  }

  private static boolean isSmallNetwork(Expression expression) {
    return expression.getLiteral().hasNetwork() && isSmall(expression.getLiteral());
  }

  private static boolean isSmall(Literal value) {
    boolean isIpv4 = value.getNetwork().getAddress().size() == Integer.BYTES;
    return !value.hasNetwork()
        || value.getNetwork().getBits() >= (isIpv4 ? LEAST_IPV4_BITS : LEAST_IPV6_BITS);
  }

  private static boolean isAddress(Expression expression) {
    Type.Kind kind = expression.getType().getKind();
    return kind == Type.Kind.INET || kind == Type.Kind.CIDR;
  }
}
