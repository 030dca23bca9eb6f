package org.muster.peer.policy;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.muster.core.plan.Aggregate;
import org.muster.core.plan.Call;
import org.muster.core.plan.Call.Operator;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Join;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Scan;
import org.muster.core.plan.Type;
import org.muster.core.plan.checks.ContributionBounds;
import org.muster.core.plan.checks.RelationBounds;
import org.muster.core.schema.Schema;
import org.muster.core.schema.TableDefinition;

/**
 * Decides whether a plan's result is made only from totals for addresses that at least ten sites
 * saw, with no site named. Such a result is not charged as a disclosure of records.
 *
 * <p>It accepts one form of plan. Each site sends at most one row for an address on each exchange.
 * The rows of different addresses are kept apart until a filter has dropped those that too few
 * sites sent. After that filter the plan may compute anything. Every other plan is charged in full.
 */
final class WidespreadKeys {
  private static final int LEAST_SITES = 10;

  /** Aggregators hold no other kind of number to an upper bound. */
  private static final Set<Type.Kind> BOUNDED_KINDS =
      Set.of(Type.Kind.INTEGER, Type.Kind.BIGINT, Type.Kind.HUGEINT);

  /** What the rows of a relation can depend on. */
  private enum Kind {
    /** Each row depends on the records of one address, which may be rare. */
    PER_ADDRESS,
    /** Entries of blocklists. The plan may only ask whether one of them holds an address. */
    BLOCKLIST,
    /** Only the totals of widespread addresses. */
    WIDESPREAD
  }

  private enum Role {
    /** The address that the row is about, unchanged. */
    ADDRESS,
    /** A blocklist's network, unchanged. */
    NETWORK,
    /** A stored time. It may only be compared with a constant. */
    TIME,
    /** Its sum over an address's rows is at most the number of sites that saw the address. */
    SITE_COUNT,
    OTHER
  }

  /**
   * What is known of a relation.
   *
   * @param isUnique whether it is one site's, and has at most one row for each address
   */
  private record Rows(Kind kind, List<Role> roles, boolean isUnique) {
    Rows with(List<Role> others) {
      return new Rows(kind, others, isUnique);
    }

    Role role(int position) throws OtherForm {
      require(position >= 0 && position < roles.size());
      return roles.get(position);
    }
  }

  /** The plan does not have the accepted form. */
  private static final class OtherForm extends Exception {
    private static final long serialVersionUID = 1;

    OtherForm() {
      super(null, null, false, false);
    }
  }

  private final ContributionBounds screened;
  private final Map<Integer, Rows> received = new HashMap<>();
  private final List<Rows> shared = new ArrayList<>();

  /** Whether the relation being followed is computed from one site's logs. */
  private boolean isAtSite;

  private WidespreadKeys(Plan plan) {
    screened = new ContributionBounds(plan);
  }

  /** The plan must have passed {@link PlanBounds}, which limits its size. */
  static boolean areAllThatShow(Plan plan) {
    try {
      return new WidespreadKeys(plan).result(plan).kind() == Kind.WIDESPREAD;
    } catch (OtherForm other) {
      return false;
    }
  }

  private Rows result(Plan plan) throws OtherForm {
    for (int stage = 0; stage < plan.getStagesCount(); stage++) {
      isAtSite = stage == 0;
      shared.clear();
      for (Relation relation : plan.getStages(stage).getSharedList()) {
        shared.add(follow(relation));
      }
      for (int number = 0; number < plan.getExchangesCount(); number++) {
        if (plan.getExchanges(number).getStage() == stage) {
          exchange(number, plan.getExchanges(number));
        }
      }
    }
    return follow(plan.getResult());
  }

  private void exchange(int number, Exchange exchange) throws OtherForm {
    isAtSite = exchange.getStage() == 0;
    Rows sent = follow(exchange.getSource());
    // A row that is copied to several partitions could be counted as several sites.
    require(!exchange.hasSpreadAgainst());
    if (sent.kind() == Kind.PER_ADDRESS) {
      require(exchange.getDistribution() != Exchange.Distribution.BROADCAST);
      if (isAtSite) {
        requireEnforced(sent, exchange);
      }
    }
    Rows all = new Rows(sent.kind(), sent.roles(), false);
    received.put(number, all);
    isAtSite = false;
    if (exchange.hasMerge()) {
      Rows merged = follow(exchange.getMerge());
      require(merged.kind() == all.kind() && merged.roles().equals(all.roles()));
    }
  }

  /**
   * The asker is a site too, and need not compute its rows by the plan. So it counts as one site
   * only if aggregators hold it to that: to one row for each address, in which it counts once.
   */
  private void requireEnforced(Rows sent, Exchange exchange) throws OtherForm {
    RelationBounds enforced = screened.of(exchange);
    require(sent.isUnique() && Collections.frequency(sent.roles(), Role.ADDRESS) == 1);
    require(Set.of(sent.roles().indexOf(Role.ADDRESS)).equals(enforced.key()));
    for (int column = 0; column < sent.roles().size(); column++) {
      require(
          sent.role(column) != Role.SITE_COUNT
              || (BOUNDED_KINDS.contains(exchange.getTypes(column).getKind())
                  && enforced.columns().get(column).greatest().compareTo(BigInteger.ONE) <= 0));
    }
  }

  private Rows follow(Relation relation) throws OtherForm {
    return switch (relation.getKindCase()) {
      case SCAN -> scan(relation.getScan());
      case RECEIVE -> {
        Rows rows = received.get(relation.getReceive());
        if (rows == null) {
          throw new OtherForm();
        }
        yield rows;
      }
      case SHARED -> {
        require(relation.getShared() >= 0 && relation.getShared() < shared.size());
        yield shared.get(relation.getShared());
      }
      case LIST -> widespread(relation.getList().getColumnsCount());
      case VALUES -> widespread(relation.getValues().getTypesCount());
      case FILTER ->
          filter(follow(relation.getFilter().getInput()), relation.getFilter().getCondition());
      case PROJECT -> {
        Rows input = follow(relation.getProject().getInput());
        List<Role> roles = new ArrayList<>();
        for (Expression expression : relation.getProject().getExpressionsList()) {
          roles.add(roleOf(expression, input));
        }
        yield input.with(roles);
      }
      case AGGREGATE -> aggregate(relation.getAggregate());
      case JOIN -> join(relation.getJoin());
      case UNION -> union(relation.getUnion().getInputsList());
      case SORT -> followWidespread(relation.getSort().getInput());
      case WINDOW -> {
        Rows input = followWidespread(relation.getWindow().getInput());
        yield beside(input, widespread(relation.getWindow().getCallsCount()));
      }
      case KIND_NOT_SET -> throw new OtherForm();
    };
  }

  private Rows followWidespread(Relation relation) throws OtherForm {
    Rows rows = follow(relation);
    require(rows.kind() == Kind.WIDESPREAD);
    return rows;
  }

  private static Rows scan(Scan scan) throws OtherForm {
    TableDefinition table = Schema.definition(scan.getTable());
    require(table.isStored());
    List<StoredColumn> stored = StoredColumn.of(scan.getTable());
    List<Role> roles = new ArrayList<>();
    for (int position : scan.getColumnsList()) {
      StoredColumn column = stored.get(position);
      require(!column.name().endsWith(".site") && !column.name().endsWith(".src_port"));
      // A text about a widespread address can name rare ones.
      require(!Weight.of(column).equals(Weight.FREE_TEXT));
      roles.add(
          switch (column.kind()) {
            case INET -> Role.ADDRESS;
            case CIDR -> Role.NETWORK;
            case TIMESTAMP -> Role.TIME;
            default -> Role.OTHER;
          });
    }
    require(table.isList() || Collections.frequency(roles, Role.ADDRESS) == 1);
    return new Rows(table.isList() ? Kind.BLOCKLIST : Kind.PER_ADDRESS, roles, false);
  }

  /** A filter at a site proves nothing, since the asker need not apply it to what it sends. */
  private Rows filter(Rows input, Expression condition) throws OtherForm {
    roleOf(condition, input);
    return !isAtSite && input.kind() == Kind.PER_ADDRESS && demandsEnoughSites(condition, input)
        ? new Rows(Kind.WIDESPREAD, input.roles(), false)
        : input;
  }

  private static boolean demandsEnoughSites(Expression condition, Rows input) throws OtherForm {
    Call call = condition.getCall();
    boolean demands = false;
    switch (call.getOperator()) {
      case AND -> {
        for (Expression part : call.getArgumentsList()) {
          demands |= demandsEnoughSites(part, input);
        }
      }
      case GREATER, GREATER_OR_EQUAL -> {
        int least = call.getOperator() == Operator.GREATER ? LEAST_SITES - 1 : LEAST_SITES;
        demands =
            call.getArgumentsCount() == 2
                && roleOf(call.getArguments(0), input) == Role.SITE_COUNT
                && isWholeNumber(call.getArguments(1), number -> number >= least);
      }
      default -> {}
    }
    return demands;
  }

  private static Role roleOf(Expression expression, Rows input) throws OtherForm {
    if (expression.hasColumn()) {
      return input.role(expression.getColumn());
    }
    if (expression.hasLiteral()) {
      boolean countsTheSite = input.isUnique() && isWholeNumber(expression, number -> number == 1);
      return countsTheSite ? Role.SITE_COUNT : Role.OTHER;
    }
    Call call = expression.getCall();
    require(call.getOperator() != Operator.SITE_NAME);
    List<Expression> arguments = call.getArgumentsList();
    List<Role> roles = new ArrayList<>();
    for (Expression argument : arguments) {
      roles.add(roleOf(argument, input));
    }
    require(
        !roles.contains(Role.TIME)
            || (ExpressionBounds.RANGES.contains(call.getOperator())
                && arguments.stream().anyMatch(Expression::hasLiteral)));
    boolean isCountOrZero =
        call.getOperator() == Operator.COALESCE
            && arguments.size() == 2
            && roles.getFirst() == Role.SITE_COUNT
            && isWholeNumber(arguments.getLast(), number -> number == 0);
    return isCountOrZero ? Role.SITE_COUNT : Role.OTHER;
  }

  private static boolean isWholeNumber(Expression expression, Predicate<Long> test) {
    return expression.getLiteral().hasInteger() && test.test(expression.getLiteral().getInteger());
  }

  private Rows aggregate(Aggregate aggregate) throws OtherForm {
    Rows input = follow(aggregate.getInput());
    List<Role> roles = new ArrayList<>();
    for (int key : aggregate.getKeysList()) {
      roles.add(input.role(key));
    }
    switch (input.kind()) {
      case PER_ADDRESS -> require(roles.equals(List.of(Role.ADDRESS)));
      case BLOCKLIST -> require(aggregate.getMeasuresCount() == 0);
      case WIDESPREAD -> {}
    }
    for (Measure measure : aggregate.getMeasuresList()) {
      Role argument = Role.OTHER;
      for (int position : measure.getArgumentsList()) {
        argument = input.role(position);
        require(argument != Role.TIME);
      }
      require(
          input.kind() == Kind.WIDESPREAD || measure.getFunction() != Measure.Function.STRING_AGG);
      boolean addsSites =
          measure.getFunction() == Measure.Function.SUM
              && measure.getArgumentsCount() == 1
              && argument == Role.SITE_COUNT;
      roles.add(addsSites ? Role.SITE_COUNT : Role.OTHER);
    }
    return new Rows(input.kind(), roles, isAtSite && input.kind() == Kind.PER_ADDRESS);
  }

  private Rows join(Join join) throws OtherForm {
    Rows left = follow(join.getLeft());
    Rows right = follow(join.getRight());
    Rows pairs = beside(left, right);
    boolean onAddress = false;
    boolean onNetwork = false;
    for (Expression condition : join.getConditionsList()) {
      roleOf(condition, pairs);
      onAddress |= connects(condition, Operator.EQUAL, left, right, Role.ADDRESS);
      onNetwork |= connects(condition, Operator.IP_IN, left, right, Role.NETWORK);
    }
    Join.Kind kind = join.getKind();
    boolean onlyTests = kind == Join.Kind.SEMI || kind == Join.Kind.ANTI || kind == Join.Kind.MARK;
    Rows output = !onlyTests ? pairs : kind == Join.Kind.MARK ? beside(left, widespread(1)) : left;
    require(left.kind() != Kind.BLOCKLIST);
    if (right.kind() == Kind.BLOCKLIST) {
      require(onlyTests && onNetwork && join.getConditionsCount() == 1);
      return output;
    }
    if (left.kind() == Kind.WIDESPREAD) {
      boolean keepsRareRows = kind == Join.Kind.RIGHT || kind == Join.Kind.FULL;
      require(right.kind() == Kind.WIDESPREAD || (onAddress && !keepsRareRows));
      return output;
    }
    require(onAddress);
    if (right.kind() == Kind.WIDESPREAD && (kind == Join.Kind.INNER || kind == Join.Kind.SEMI)) {
      return new Rows(Kind.WIDESPREAD, output.roles(), false);
    }
    require(onlyTests);
    return output;
  }

  /** Whether the condition compares the left side's address with such a column of the right. */
  private static boolean connects(
      Expression condition, Operator operator, Rows left, Rows right, Role rightRole)
      throws OtherForm {
    Call call = condition.getCall();
    if (call.getOperator() != operator
        || call.getArgumentsCount() != 2
        || !call.getArgumentsList().stream().allMatch(Expression::hasColumn)) {
      return false;
    }
    int one = call.getArguments(0).getColumn();
    int other = call.getArguments(1).getColumn();
    int width = left.roles().size();
    return Math.min(one, other) < width
        && Math.max(one, other) >= width
        && left.role(Math.min(one, other)) == Role.ADDRESS
        && right.role(Math.max(one, other) - width) == rightRole;
  }

  private Rows union(List<Relation> inputs) throws OtherForm {
    Rows first = follow(inputs.getFirst());
    require(first.kind() != Kind.PER_ADDRESS);
    for (Relation input : inputs.subList(1, inputs.size())) {
      require(follow(input).equals(first));
    }
    return first;
  }

  /** The first relation, with the second one's columns added. */
  private static Rows beside(Rows first, Rows second) {
    List<Role> roles = new ArrayList<>(first.roles());
    roles.addAll(second.roles());
    return first.with(roles);
  }

  private static Rows widespread(int columns) {
    return new Rows(Kind.WIDESPREAD, Collections.nCopies(columns, Role.OTHER), false);
  }

  private static void require(boolean holds) throws OtherForm {
    if (!holds) {
      throw new OtherForm();
    }
  }
}
