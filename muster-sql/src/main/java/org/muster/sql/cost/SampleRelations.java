package org.muster.sql.cost;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.muster.core.plan.Aggregate;
import org.muster.core.plan.Call;
import org.muster.core.plan.Call.Operator;
import org.muster.core.plan.Column;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Filter;
import org.muster.core.plan.Join;
import org.muster.core.plan.ListScan;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Relation;
import org.muster.core.plan.RelationTrees;
import org.muster.core.plan.Scan;
import org.muster.core.plan.Sort;
import org.muster.core.plan.Table;
import org.muster.core.plan.Values;
import org.muster.core.plan.Window;
import org.muster.core.plan.WindowCall;
import org.muster.core.runtime.Interruption;
import org.muster.core.schema.Schema;
import org.muster.core.schema.TableDefinition;
import org.muster.sql.cost.SampledColumn.Meaning;
import org.muster.sql.cost.SampledRows.Origin;

/** Estimates the relations of one stage, and adds up the work of computing them. */
final class SampleRelations {
  /**
   * What every stage of one estimate is told.
   *
   * @param stride one in so many of a sample's rows is used
   */
  record Setting(
      SiteStatistics statistics, int sites, long asOfMicros, Outlook outlook, int stride) {}

  private static final long SPAN_MICROS = TableSample.SPAN.toNanos() / 1000;

  /** Sites keep their logs for this long, unless they say otherwise. */
  private static final long RETENTION_MICROS = Duration.ofDays(7).toNanos() / 1000;

  /** Reading and testing a stored row takes this share of the time of grouping it. */
  private static final double SCAN_WORK = 0.1;

  /** Logs that are older than this have an index and hourly summaries. */
  private static final long UNCOMPACTED_MICROS = Duration.ofHours(1).toNanos() / 1000;

  /** At best, those cut what a scan reads to this share. */
  private static final double SHARE_READ_OF_SEGMENTS = 0.01;

  /** Grouping is several times as fast while the groups fit in the processor's cache. */
  private static final int GROUPS_IN_CACHE = 100_000;

  // Shares of a blocklist. A sample does not keep the lengths of its networks.
  private static final double NETWORKS_HOLDING_AN_ADDRESS = 1e-4;
  private static final double WIDE_NETWORKS = 0.05;

  /** Nearly all groups have one of this many sizes. */
  private static final int USUAL_COUNTS = 16;

  private final Setting setting;
  private final Outlook outlook;
  private final IntFunction<SampledRows> received;
  private final int places;
  private final List<SampledRows> shared = new ArrayList<>();

  private double lastGroupedRows;

  /** The share of its window's rows that the latest scan has to read. */
  private double lastScanShare = 1;

  /** The rows that operators have taken in, weighted by their cost. */
  double work;

  /** The pairs of rows that joins have tried. */
  double pairs;

  /** Whether some of those pairs are of rows from different sites. */
  boolean pairsSites;

  /**
   * Begins a stage.
   *
   * @param received the rows of each exchange that it reads
   * @param places over how many peers those rows are spread
   */
  SampleRelations(Setting setting, IntFunction<SampledRows> received, int places) {
    this.setting = setting;
    this.outlook = setting.outlook;
    this.received = received;
    this.places = places;
  }

  void share(Relation relation) {
    shared.add(estimate(relation));
  }

  /** Groups that are rehashed by their own keys are partial: each place may have all of them. */
  SampledRows send(Exchange exchange) {
    SampledRows rows = estimate(exchange.getSource());
    boolean partial =
        exchange.getKeysCount() > 0
            && exchange.getKeysCount() == exchange.getSource().getAggregate().getKeysCount();
    return partial ? rows.times(places).atMost(lastGroupedRows) : rows;
  }

  SampledRows estimate(Relation relation) {
    Interruption.check();
    return switch (relation.getKindCase()) {
      case SCAN -> scan(relation.getScan(), List.of());
      case RECEIVE -> received.apply(relation.getReceive());
      case SHARED -> shared.get(relation.getShared());
      case VALUES -> values(relation.getValues());
      case LIST -> list(relation.getList());
      case FILTER -> filter(relation.getFilter());
      case PROJECT -> {
        SampledRows input = estimate(relation.getProject().getInput());
        SampleExpressions expressions = new SampleExpressions(input, outlook);
        yield input.withColumns(
            relation.getProject().getExpressionsList().stream().map(expressions::compute).toList());
      }
      case AGGREGATE -> aggregate(relation.getAggregate());
      case JOIN -> join(relation.getJoin());
      case SORT -> sort(relation.getSort());
      case UNION -> union(relation.getUnion().getInputsList());
      case WINDOW -> window(relation.getWindow());
      case KIND_NOT_SET -> throw new IllegalArgumentException("an empty relation");
    };
  }

  /** The sampled rows are spread evenly over the time that the conditions ask for. */
  private SampledRows scan(Scan scan, List<Expression> conditions) {
    Table table = scan.getTable();
    TableSample sample = setting.statistics.sample(table);
    TableDefinition definition = Schema.definition(table);
    boolean isLog = definition.isLog();
    int timeColumn = definition.timePosition().orElse(-1);
    long from = Math.max(sample.oldestMicros, setting.asOfMicros - RETENTION_MICROS);
    long to = Math.min(sample.newestMicros, setting.asOfMicros);
    int time = scan.getColumnsList().indexOf(timeColumn);
    for (Expression condition : conditions) {
      List<Expression> sides = condition.getCall().getArgumentsList();
      if (sides.size() == 2 && isColumn(sides.getFirst(), time) && sides.getLast().hasLiteral()) {
        long bound = sides.getLast().getLiteral().getInteger();
        switch (condition.getCall().getOperator()) {
          case GREATER, GREATER_OR_EQUAL -> from = Math.max(from, bound);
          case LESS, LESS_OR_EQUAL -> to = Math.min(to, bound);
          default -> {}
        }
      }
    }
    long span = to > from ? to - from : 0;
    int stride = setting.stride;
    int size = Math.ceilDiv(sample.size(), stride);
    List<SampledColumn> columns = new ArrayList<>();
    for (int position : scan.getColumnsList()) {
      Column column = Schema.columns(table).get(position);
      columns.add(
          isLog && position == timeColumn
              ? times(table, size, from, span)
              : SampledColumn.stored(column, every(stride, sample.columns[position])));
    }
    double population = sample.population * (isLog ? (double) span / SPAN_MICROS : 1);
    if (isLog && outlook.isHopeful()) {
      // The site may have been far quieter before the time that was sampled.
      long olderSpan = Math.clamp(sample.olderUntilMicros, from, from + span) - from;
      population =
          sample.population * (span - olderSpan) / SPAN_MICROS
              + Math.min(sample.population * olderSpan / SPAN_MICROS, sample.olderRows);
    }
    double meanToOwn = setting.statistics.meanToOwn(table, outlook);
    double compacted =
        isLog && outlook.isHopeful() && span > 0
            ? Math.max(0, 1 - (double) UNCOMPACTED_MICROS / span)
            : 0;
    lastScanShare = 1 - compacted * (1 - SHARE_READ_OF_SEGMENTS);
    work += SCAN_WORK * population * meanToOwn * lastScanShare;
    return SampledRows.evenly(
        columns, size, population * meanToOwn, new Origin(population, meanToOwn, 1));
  }

  private static long[] every(int stride, long[] codes) {
    return stride == 1
        ? codes
        : IntStream.range(0, Math.ceilDiv(codes.length, stride))
            .mapToLong(row -> codes[row * stride])
            .toArray();
  }

  private static SampledColumn times(Table table, int size, long from, long span) {
    long millis = Math.max(1, span / 1000);
    long[] codes = SampleKernels.times(table.getNumber(), size, from, millis);
    return new SampledColumn(codes, Meaning.NUMBER, 0.9, millis);
  }

  private static SampledRows values(Values values) {
    int size = Math.clamp(values.getRowsCount(), 1, TableSample.ROWS);
    List<SampledColumn> columns = new ArrayList<>();
    for (int position = 0; position < values.getTypesCount(); position++) {
      long[] codes = new long[size];
      Meaning meaning = Meaning.NUMBER;
      for (int row = 0; row < Math.min(size, values.getRowsCount()); row++) {
        SampledColumn value = SampleExpressions.literal(values.getRows(row).getValues(position));
        codes[row] = value.at(0);
        meaning = value.meaning() == Meaning.NUMBER ? meaning : value.meaning();
      }
      columns.add(new SampledColumn(codes, meaning, 0, Math.max(1, values.getRowsCount())));
    }
    return SampledRows.evenly(
        columns, size, values.getRowsCount(), new Origin(values.getRowsCount(), 1, 1));
  }

  /** The plan does not hold a list's values, so they are taken to be all different. */
  private SampledRows list(ListScan scan) {
    int rows = scan.getList().getRows();
    int size = Math.clamp(rows, 1, TableSample.ROWS / setting.stride);
    List<SampledColumn> columns = new ArrayList<>();
    for (int position : scan.getColumnsList()) {
      long[] codes = new long[size];
      Arrays.setAll(codes, row -> ValueCodes.combine(position, row));
      columns.add(new SampledColumn(codes, Meaning.OPAQUE, 0, Math.max(1, rows)));
    }
    return SampledRows.evenly(columns, size, rows, new Origin(rows, 1, 1));
  }

  private SampledRows filter(Filter filter) {
    List<Expression> conditions = conjuncts(filter.getCondition());
    Relation input = filter.getInput();
    if (input.hasWindow()) {
      return rankedWithin(input.getWindow(), conditions);
    }
    return where(input.hasScan() ? scan(input.getScan(), conditions) : estimate(input), conditions);
  }

  SampledRows where(SampledRows input, List<Expression> conditions) {
    SampledRows rows = input;
    for (Expression condition : conditions) {
      SampleExpressions expressions = new SampleExpressions(rows, outlook);
      SampledColumn test = expressions.compute(condition);
      rows =
          test.meaning() == Meaning.NUMBER
              ? rows.where(test, outlook)
              : rows.thinned(guessSelectivity(condition.getCall(), expressions));
    }
    return rows;
  }

  private double guessSelectivity(Call test, SampleExpressions expressions) {
    if (test.getOperator() == Operator.IN_BUCKETS) {
      // A hint holds few keys, though they tend to be the commonest.
      return outlook.unknownSelectivity / 10;
    }
    if (test.getOperator() == Operator.OR) {
      return 1
          - test.getArgumentsList().stream()
              .mapToDouble(part -> 1 - guessSelectivity(part.getCall(), expressions))
              .reduce(1, (one, other) -> one * other);
    }
    boolean equality = test.getOperator() == Operator.EQUAL || test.getOperator() == Operator.IN;
    if (equality && expressions.compute(test.getArguments(0)).meaning() == Meaning.SITE) {
      return Math.min(1, (test.getArgumentsCount() - 1.0) / setting.sites);
    }
    if (test.getOperator() == Operator.IP_IN && test.getArguments(0).hasLiteral()) {
      return NETWORKS_HOLDING_AN_ADDRESS;
    }
    if (test.getArgumentsCount() == 2
        && test.getArguments(0).getCall().getOperator() == Operator.MASKLEN
        && !outlook.isHopeful()) {
      return test.getOperator() == Operator.LESS ? WIDE_NETWORKS : 1 - WIDE_NETWORKS;
    }
    boolean lenient =
        test.getOperator() == Operator.NOT_EQUAL || test.getOperator() == Operator.NOT;
    boolean comparesSites =
        test.getArgumentsCount() == 2
            && test.getArgumentsList().stream()
                .allMatch(side -> expressions.compute(side).meaning() == Meaning.SITE);
    if (comparesSites || (lenient && !outlook.isHopeful())) {
      return lenient ? 1 : 0.5;
    }
    return equality ? outlook.unknownSelectivity / 3 : outlook.unknownSelectivity;
  }

  /** A test that a rank is at most n keeps at most n rows of each partition. */
  private SampledRows rankedWithin(Window window, List<Expression> conditions) {
    SampledRows rows = window(window);
    for (Expression condition : conditions) {
      Call test = condition.getCall();
      boolean cutsOff =
          List.of(Operator.EQUAL, Operator.LESS, Operator.LESS_OR_EQUAL)
                  .contains(test.getOperator())
              && isColumn(test.getArguments(0), rows.columns().size() - 1)
              && test.getArguments(1).hasLiteral();
      if (cutsOff) {
        WindowCall call = window.getCallsList().getLast();
        long ranks = Math.max(0, test.getArguments(1).getLiteral().getInteger());
        boolean oneRank = test.getOperator() == Operator.EQUAL;
        rows =
            oneRank && call.getPartitionByCount() == 0 && call.getOrderByCount() > 0
                ? rows.nth(call.getOrderBy(0), ranks)
                : rows.groupedBy(rows.at(call.getPartitionByList()), outlook)
                    .times(oneRank ? 1 : (double) ranks)
                    .atMost(rows.count());
      } else {
        rows = where(rows, List.of(condition));
      }
    }
    return rows;
  }

  private SampledRows aggregate(Aggregate aggregate) {
    SampledRows input = estimate(aggregate.getInput());
    List<SampledColumn> keys = input.at(aggregate.getKeysList());
    List<SampledColumn> columns = new ArrayList<>(keys);
    long[] groups = input.keys(keys);
    for (Measure measure : aggregate.getMeasuresList()) {
      columns.add(
          switch (measure.getFunction()) {
            case MIN, MAX, BOOL_AND, BOOL_OR -> input.columns().get(measure.getArguments(0));
            case COUNT -> computed(groups).withDomain(USUAL_COUNTS);
            case SUM ->
                computed(groups)
                    .withDomain(
                        USUAL_COUNTS * input.columns().get(measure.getArguments(0)).domain());
            default -> computed(groups);
          });
    }
    SampledRows grouped = input.groupedBy(keys, outlook).withColumns(columns);
    double read = isOverScan(aggregate.getInput()) ? lastScanShare : 1;
    // A distinct measure keeps each group's values, which are mostly too many for the cache.
    boolean isLarge =
        grouped.count() > GROUPS_IN_CACHE
            || aggregate.getMeasuresList().stream().anyMatch(Measure::getDistinct);
    work += input.count() * read * (isLarge ? 1 : 2 * SCAN_WORK);
    lastGroupedRows = input.count();
    return keys.isEmpty() ? grouped.withCount(1) : grouped;
  }

  private static boolean isOverScan(Relation relation) {
    return (relation.hasFilter() || relation.hasProject())
        ? isOverScan(RelationTrees.inputs(relation).getFirst())
        : relation.hasScan();
  }

  private SampledRows join(Join join) {
    SampleJoin estimate =
        new SampleJoin(
            this,
            join,
            sideOf(join.getLeft(), join.getRight()),
            sideOf(join.getRight(), join.getLeft()),
            outlook);
    work += estimate.rowsHandled();
    pairs += estimate.pairsTried();
    pairsSites |= estimate.pairsSites();
    return estimate.result();
  }

  /** At best, the index of older logs leaves a join with a list only the rows that it seeks. */
  private SampledRows sideOf(Relation side, Relation other) {
    SampledRows rows = estimate(side);
    return isOverScan(side) && (other.hasValues() || RelationTrees.isOverOneList(other))
        ? rows.thinned(lastScanShare)
        : rows;
  }

  private SampledRows sort(Sort sort) {
    SampledRows input = estimate(sort.getInput());
    work += input.count() * (sort.hasLimit() ? SCAN_WORK : 2);
    return sort.hasLimit() ? input.atMost((double) sort.getLimit() * places) : input;
  }

  /** The largest input stands for them all. */
  private SampledRows union(List<Relation> relations) {
    List<SampledRows> inputs = relations.stream().map(this::estimate).toList();
    SampledRows largest =
        inputs.stream().reduce((a, b) -> a.count() >= b.count() ? a : b).orElseThrow();
    return largest.withCount(inputs.stream().mapToDouble(SampledRows::count).sum());
  }

  private SampledRows window(Window window) {
    SampledRows input = estimate(window.getInput());
    work += 3 * input.count();
    long[] codes = IntStream.range(0, input.size()).asLongStream().toArray();
    return input.withColumns(
        ImmutableList.copyOf(
            Iterables.concat(
                input.columns(),
                Iterables.transform(window.getCallsList(), _ -> computed(codes)))));
  }

  private static SampledColumn computed(long[] codes) {
    return new SampledColumn(codes, Meaning.OPAQUE, 0.5, SampledColumn.UNBOUNDED);
  }

  private static boolean isColumn(Expression expression, int position) {
    return expression.hasColumn() && expression.getColumn() == position;
  }

  private static List<Expression> conjuncts(Expression condition) {
    return condition.hasCall() && condition.getCall().getOperator() == Operator.AND
        ? condition.getCall().getArgumentsList().stream()
            .flatMap(part -> conjuncts(part).stream())
            .toList()
        : List.of(condition);
  }
}
