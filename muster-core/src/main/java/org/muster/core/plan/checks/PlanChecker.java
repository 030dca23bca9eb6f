package org.muster.core.plan.checks;

import static org.muster.core.plan.checks.InvalidPlanException.unless;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.muster.core.plan.Aggregate;
import org.muster.core.plan.Column;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Join;
import org.muster.core.plan.ListEncoding;
import org.muster.core.plan.ListReference;
import org.muster.core.plan.ListScan;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Scan;
import org.muster.core.plan.Sort;
import org.muster.core.plan.Stage;
import org.muster.core.plan.Type;
import org.muster.core.plan.Type.Kind;
import org.muster.core.plan.Union;
import org.muster.core.plan.Values;
import org.muster.core.plan.Window;
import org.muster.core.schema.Schema;

/**
 * Type-checks a plan. Every peer does so before it takes any role in a query, so the dataflow, the
 * site's policy and the engine may all rely on the following:
 *
 * <ul>
 *   <li>each number of a column, shared relation, exchange or stage names one that exists;
 *   <li>each expression has the type that it declares, and each literal is a value of its type;
 *   <li>each operator has the arguments that {@link OperatorTypes} asks for;
 *   <li>only stage 0 reads a site's tables, a stage receives only from earlier ones, and the last
 *       stage is single.
 * </ul>
 *
 * <p>A type's {@code nullable} and {@code digits} are not checked, so nothing may blame another
 * member for a value that contradicts them.
 *
 * <p>Without this check, the policy and the engine could read one plan in two ways.
 */
public final class PlanChecker {
  /** Over all relations. Joining a shared relation to itself doubles a plan's width each time. */
  private static final int MOST_COLUMNS = 4_000_000;

  /** In one relation. A site's policy follows no more. */
  public static final int MOST_COLUMNS_AT_A_SITE = 4096;

  private static final int DIGEST_BYTES = 32;
  private static final int LONGEST_LIST_NAME = 200;

  private final Plan plan;
  private final List<List<Kind>> exchanges = new ArrayList<>();
  private int columnsLeft = MOST_COLUMNS;
  private int widestAtASite;

  private PlanChecker(Plan plan) {
    this.plan = plan;
  }

  /**
   * Takes time in proportion to the plan's size.
   *
   * @throws InvalidPlanException if the plan is not well typed
   */
  public static void check(Plan plan) {
    new PlanChecker(plan).check();
  }

  /** Checks the plan, and says whether it keeps to {@link #MOST_COLUMNS_AT_A_SITE}. */
  public static boolean isNarrowEnough(Plan plan) {
    PlanChecker checker = new PlanChecker(plan);
    checker.check();
    return checker.widestAtASite <= MOST_COLUMNS_AT_A_SITE;
  }

  private void check() {
    int last = plan.getStagesCount() - 1;
    unless(last >= 1 && plan.getStages(last).getSingle(), "no single last stage");
    unless(
        plan.getExplanationsCount() == 0 || plan.getExplanationsCount() == last + 1,
        "not one explanation for each stage");
    checkLists();
    for (Exchange exchange : plan.getExchangesList()) {
      unless(exchange.getStage() >= 0 && exchange.getStage() < last, "no such stage");
      unless(exchange.getTypesCount() > 0, "an exchange of nothing");
      exchanges.add(kindsOf(exchange.getTypesList()));
    }
    List<Scope> stages = new ArrayList<>();
    for (Stage stage : plan.getStagesList()) {
      stages.add(scopeOf(stage, stages.size()));
    }
    for (int number = 0; number < exchanges.size(); number++) {
      checkExchange(number, stages.get(plan.getExchanges(number).getStage()));
    }
    checkAlike(
        stages.getLast().relation(plan.getResult()),
        kindsOf(Lists.transform(plan.getColumnsList(), Column::getType)),
        "a result that does not fit its columns");
    if (plan.hasCounterexamples()) {
      checkAlike(
          stages.getLast().relation(plan.getCounterexamples()),
          List.of(Kind.BOOLEAN),
          "counterexamples that are not one boolean column");
    }
  }

  private void checkLists() {
    long bytes = 0;
    for (ListReference list : plan.getListsList()) {
      bytes += list.getBytes();
      unless(
          list.getDigest().size() == DIGEST_BYTES
              && list.getBytes() > 0
              && list.getName().length() <= LONGEST_LIST_NAME,
          "a malformed list");
      unless(
          list.getRows() >= 0
              && list.getRows() <= ListEncoding.MOST_ROWS
              && (long) list.getRows() * list.getTypesCount() <= ListEncoding.MOST_VALUES,
          "too long a list");
    }
    unless(
        plan.getListsCount() <= ListEncoding.MOST_LISTS && bytes <= ListEncoding.MOST_BYTES,
        "too many lists");
  }

  private Scope scopeOf(Stage stage, int number) {
    for (int read : stage.getReadsList()) {
      unless(exchange(read).getStage() < number, "a stage reads from itself or a later one");
    }
    Scope scope = new Scope(number == 0, new HashSet<>(stage.getReadsList()), plan.getListsList());
    stage.getSharedList().forEach(relation -> scope.shared.add(scope.relation(relation)));
    return scope;
  }

  private void checkExchange(int number, Scope producer) {
    Exchange exchange = exchange(number);
    List<Kind> kinds = exchanges.get(number);
    checkAlike(producer.relation(exchange.getSource()), kinds, "rows that do not fit an exchange");
    unless(
        exchange.getDistribution() != Exchange.Distribution.UNRECOGNIZED,
        "an unknown distribution");
    List<Kind> keys = new ExpressionChecker(kinds, false).columns(exchange.getKeysList());
    unless(
        !exchange.getByPrefix()
            || (keys.size() == 1 && OperatorTypes.ADDRESS.contains(keys.getFirst())),
        "only an address has a prefix");
    if (exchange.hasMerge()) {
      checkAlike(
          new Scope(false, Set.of(number), List.of()).relation(exchange.getMerge()),
          kinds,
          "a merge that does not fit its exchange");
    }
    unless(
        !exchange.hasSpreadAgainst()
            || (exchange.getStage() == 0 && exchange(exchange.getSpreadAgainst()).getStage() == 0),
        "only rows from the sites can be spread");
  }

  private Exchange exchange(int number) {
    unless(number >= 0 && number < plan.getExchangesCount(), "no such exchange");
    return plan.getExchanges(number);
  }

  private static List<Kind> kindsOf(List<Type> types) {
    List<Kind> kinds = new ArrayList<>(types.size());
    for (Type type : types) {
      kinds.add(ExpressionChecker.kindOf(type));
    }
    return kinds;
  }

  private static void checkAlike(List<Kind> found, List<Kind> wanted, String problem) {
    unless(found.size() == wanted.size(), problem);
    for (int column = 0; column < found.size(); column++) {
      unless(OperatorTypes.alike(found.get(column), wanted.get(column)), problem);
    }
  }

  /** What the relations of one stage, or of one merge, may read. */
  private final class Scope {
    private final boolean atSite;
    private final Set<Integer> reads;
    private final List<ListReference> lists;
    private final List<List<Kind>> shared = new ArrayList<>();

    Scope(boolean atSite, Set<Integer> reads, List<ListReference> lists) {
      this.lists = lists;
      this.atSite = atSite;
      this.reads = reads;
    }

    /** Checks the relation, and gives the kinds of its columns. */
    List<Kind> relation(Relation relation) {
      List<Kind> kinds =
          switch (relation.getKindCase()) {
            case SCAN -> scan(relation.getScan());
            case RECEIVE -> {
              unless(reads.contains(relation.getReceive()), "an exchange that is not received");
              yield exchanges.get(relation.getReceive());
            }
            case SHARED -> {
              int number = relation.getShared();
              unless(number >= 0 && number < shared.size(), "no such shared relation");
              yield shared.get(number);
            }
            case VALUES -> values(relation.getValues());
            case LIST -> list(relation.getList());
            case FILTER -> {
              ExpressionChecker rows = over(relation.getFilter().getInput());
              rows.checkCondition(relation.getFilter().getCondition());
              yield rows.input();
            }
            case PROJECT ->
                over(relation.getProject().getInput())
                    .expressions(relation.getProject().getExpressionsList());
            case AGGREGATE -> aggregate(relation.getAggregate());
            case JOIN -> join(relation.getJoin());
            case SORT -> sort(relation.getSort());
            case UNION -> union(relation.getUnion());
            case WINDOW -> window(relation.getWindow());
            case KIND_NOT_SET -> throw new InvalidPlanException("an empty relation");
          };
      columnsLeft -= kinds.size();
      widestAtASite = Math.max(widestAtASite, atSite ? kinds.size() : 0);
      unless(columnsLeft >= 0, "too many columns");
      return kinds;
    }

    private ExpressionChecker over(Relation input) {
      return new ExpressionChecker(relation(input), atSite);
    }

    private List<Kind> scan(Scan scan) {
      unless(atSite, "only the first stage runs at a site");
      unless(Schema.has(scan.getTable()), "no such table");
      List<Kind> stored =
          Lists.transform(Schema.columns(scan.getTable()), each -> each.getType().getKind());
      return new ExpressionChecker(stored, atSite).columns(scan.getColumnsList());
    }

    private List<Kind> list(ListScan scan) {
      unless(lists.contains(scan.getList()), "a list that is not declared, or is in a merge");
      unless(
          scan.getColumnsCount() > 0
              && Set.copyOf(scan.getColumnsList()).size() == scan.getColumnsCount(),
          "a list's columns must be read once each");
      return new ExpressionChecker(kindsOf(scan.getList().getTypesList()), atSite)
          .columns(scan.getColumnsList());
    }

    private List<Kind> values(Values values) {
      List<Kind> kinds = kindsOf(values.getTypesList());
      for (Values.Row row : values.getRowsList()) {
        unless(row.getValuesCount() == kinds.size(), "a row of the wrong width");
        for (int column = 0; column < kinds.size(); column++) {
          ExpressionChecker.checkLiteral(row.getValues(column), kinds.get(column));
        }
      }
      return kinds;
    }

    private List<Kind> aggregate(Aggregate aggregate) {
      ExpressionChecker rows = over(aggregate.getInput());
      List<Kind> kinds = new ArrayList<>(rows.columns(aggregate.getKeysList()));
      aggregate.getMeasuresList().forEach(measure -> kinds.add(rows.measure(measure)));
      return kinds;
    }

    private List<Kind> join(Join join) {
      List<Kind> left = relation(join.getLeft());
      List<Kind> both = new ArrayList<>(left);
      both.addAll(relation(join.getRight()));
      join.getConditionsList().forEach(new ExpressionChecker(both, atSite)::checkCondition);
      return switch (join.getKind()) {
        case INNER, LEFT, RIGHT, FULL -> both;
        case SEMI, ANTI -> left;
        case MARK -> {
          List<Kind> marked = new ArrayList<>(left);
          marked.add(Kind.BOOLEAN);
          yield marked;
        }
        case UNRECOGNIZED -> throw new InvalidPlanException("an unknown kind of join");
      };
    }

    private List<Kind> sort(Sort sort) {
      ExpressionChecker rows = over(sort.getInput());
      rows.checkOrder(sort.getKeysList());
      unless(sort.getOffset() >= 0 && sort.getLimit() >= 0, "a negative limit");
      return rows.input();
    }

    private List<Kind> union(Union union) {
      unless(union.getInputsCount() > 0, "an empty union");
      List<Kind> first = relation(union.getInputs(0));
      for (Relation other : union.getInputsList().subList(1, union.getInputsCount())) {
        checkAlike(relation(other), first, "a union of unlike rows");
      }
      return first;
    }

    private List<Kind> window(Window window) {
      ExpressionChecker rows = over(window.getInput());
      List<Kind> kinds = new ArrayList<>(rows.input());
      window.getCallsList().forEach(call -> kinds.add(rows.windowCall(call)));
      return kinds;
    }
  }
}
