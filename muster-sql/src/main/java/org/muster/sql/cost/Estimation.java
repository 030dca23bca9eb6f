package org.muster.sql.cost;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Stage;
import org.muster.sql.cost.Cost.Burden;
import org.muster.sql.cost.Cost.Step;
import org.muster.sql.cost.Cost.Volume;

/** Follows one plan's rows from the sites, through the aggregators, to each later stage. */
final class Estimation {
  // These follow the limits within which the root of a query chooses its layout.
  private static final int MOST_AGGREGATORS_PER_CELL = 8;
  private static final int REDUCERS_PER_CELL = 2;

  private static final int REDUCERS_OF_SMALL_PACT = 16;

  /** A cell gets one more aggregator for about this many rows. */
  private static final double ROWS_PER_AGGREGATOR = 2e6;

  /** Aggregators and reducers are chosen among the peers with good links. */
  private static final double FAST_LINK_BYTES_PER_SECOND = 125e6;

  /** A peer that takes in this many rows, and far more than its share, is a funnel. */
  private static final double FUNNEL_ROWS = 1e6;

  /** An outside address with this share of one site's rows is likely to be busy at all of them. */
  private static final double WIDESPREAD_SHARE = 0.01;

  private final Plan plan;
  private final SampleRelations.Setting setting;
  private final Outlook outlook;
  private final int cells;
  private final int partitions;

  /** For each exchange, what is sent, and all the rows that arrive. */
  private final Volume[] sent;

  private final SampledRows[] arriving;

  private double resultRows;

  Estimation(Plan plan, SampleRelations.Setting setting) {
    this.plan = plan;
    this.setting = setting;
    outlook = setting.outlook();
    cells = 1 << Math.round(Math.log(setting.sites()) / Math.log(4));
    partitions =
        Math.max(REDUCERS_PER_CELL * cells, Math.min(REDUCERS_OF_SMALL_PACT, setting.sites() / 4));
    sent = new Volume[plan.getExchangesCount()];
    arriving = new SampledRows[plan.getExchangesCount()];
  }

  Cost cost() {
    SampleRelations atSite = run(0, 1);
    Volume perSite =
        exchangesOf(0).mapToObj(number -> sent[number]).reduce(Volume.NONE, Volume::plus);
    Step sites = siteStep(atSite, perSite);
    Step aggregators = merge(perSite);
    List<Step> reducers = new ArrayList<>();
    for (int stage = 1; stage < plan.getStagesCount(); stage++) {
      reducers.add(reduce(stage));
    }
    return new Cost(
        setting.sites(),
        perSite,
        atSite.work,
        Arrays.asList(sent),
        sites,
        aggregators,
        reducers,
        resultRows);
  }

  /** At best, the coverage can do without the large sites, and the others skip most rows. */
  private Step siteStep(SampleRelations atSite, Volume perSite) {
    double size = !outlook.isHopeful() ? SiteStatistics.LARGEST_TO_MEAN : 1;
    double computing = size * atSite.work / outlook.rowsPerSecond / (outlook.isHopeful() ? 10 : 1);
    double pairing = size * size * atSite.pairs / outlook.pairsPerSecond;
    double sending = size * perSite.bytes() / outlook.bytesPerSecond;
    Burden burden = sending > computing ? Burden.ROWS : Burden.LOGS;
    return new Step(
        setting.sites(),
        Volume.NONE,
        computing + pairing + sending,
        pairing > computing + sending ? Burden.PAIRS : burden);
  }

  private Step merge(Volume perSite) {
    double cellSize = (double) setting.sites() / cells;
    double perCell = Math.min(cellSize, MOST_AGGREGATORS_PER_CELL);
    int aggregators =
        cells
            * (int)
                Math.clamp(
                    perSite.rows() * cellSize / ROWS_PER_AGGREGATOR, 1, Math.max(1, perCell));
    double sitesEach = (double) setting.sites() / aggregators;
    for (int number : exchangesOf(0).toArray()) {
      Exchange exchange = plan.getExchanges(number);
      SampledRows collected = arriving[number].repeated(sitesEach);
      SampledRows merged =
          exchange.hasMerge()
              ? new SampleRelations(setting, _ -> collected, 1).estimate(exchange.getMerge())
              : collected;
      arriving[number] = collected.withCount(merged.count()).repeated(aggregators);
    }
    Volume intake = perSite.times(sitesEach);
    double seconds =
        intake.rows() / outlook.rowsPerSecond + intake.bytes() / FAST_LINK_BYTES_PER_SECOND;
    return new Step(aggregators, intake, seconds, Burden.ROWS);
  }

  private Step reduce(int number) {
    Stage stage = plan.getStages(number);
    int peers = stage.getSingle() ? 1 : partitions;
    Volume intake = Volume.NONE;
    double rows = 0;
    for (int read : stage.getReadsList()) {
      Exchange exchange = plan.getExchanges(read);
      Volume all = PackedSize.of(exchange, arriving[read], outlook);
      intake = intake.plus(all.times(busiestShare(exchange, arriving[read])));
      rows += all.rows();
    }
    SampleRelations work = run(number, peers);
    double share = rows > 0 ? intake.rows() / rows : 1;
    double computing =
        Math.max(intake.rows(), share * work.work) / outlook.rowsPerSecond
            + intake.bytes() / FAST_LINK_BYTES_PER_SECOND;
    double pairing = share * work.pairs / outlook.pairsPerSecond;
    Burden burden;
    if (pairing > computing || (work.pairsSites && work.work > 10 * rows)) {
      burden = work.pairsSites ? Burden.PAIRS_OF_SITES : Burden.PAIRS;
    } else {
      boolean funnel = intake.rows() > FUNNEL_ROWS && share > Math.min(0.9, 8.0 / partitions);
      burden = funnel ? Burden.FUNNEL : Burden.ROWS;
    }
    return new Step(peers, intake, computing + pairing, burden);
  }

  /** The share of an exchange's rows that the busiest reducer gets. */
  private double busiestShare(Exchange exchange, SampledRows rows) {
    if (exchange.getDistribution() != Exchange.Distribution.HASH) {
      return 1;
    }
    if (exchange.hasSpreadAgainst() || rows.count() == 0) {
      return 1.0 / partitions;
    }
    List<SampledColumn> key = rows.at(exchange.getKeysList());
    Frequencies frequencies = rows.frequencies(key);
    double[] totals = frequencies.totals(unmergedWeights(exchange, rows));
    double[] chances = rows.chancesElsewhere(key, outlook);
    double hottest = 0;
    for (int row = 0; row < totals.length; row++) {
      if (frequencies.counts[row] > 1) {
        double elsewhere = chances[row];
        boolean isEverywhere =
            elsewhere > 0
                && !outlook.isHopeful()
                && frequencies.counts[row] > WIDESPREAD_SHARE * TableSample.ROWS;
        hottest = Math.max(hottest, totals[row] * (isEverywhere ? 1 : elsewhere));
      }
    }
    double busy = Math.clamp(rows.distinct(key, Outlook.EXPECTED), 1, partitions);
    return Math.max(1 / busy, hottest / rows.count());
  }

  /**
   * The weights of the rows that merging leaves apart. A key can still have many of those, such as
   * one for each host whose distinct count it wants.
   */
  private double[] unmergedWeights(Exchange exchange, SampledRows rows) {
    double[] weights = rows.weights();
    if (exchange.hasMerge()) {
      List<Integer> further = new ArrayList<>(exchange.getMerge().getAggregate().getKeysList());
      further.removeAll(exchange.getKeysList());
      List<SampledColumn> groups = rows.at(further);
      double[] elsewhere = rows.chancesElsewhere(groups, outlook);
      for (int row = 0; row < weights.length; row++) {
        weights[row] *= 1 - elsewhere[row];
      }
    }
    return weights;
  }

  private SampleRelations run(int stage, int places) {
    SampleRelations relations = new SampleRelations(setting, read -> arriving[read], places);
    plan.getStages(stage).getSharedList().forEach(relations::share);
    for (int number : exchangesOf(stage).toArray()) {
      Exchange exchange = plan.getExchanges(number);
      arriving[number] = relations.send(exchange);
      sent[number] = PackedSize.of(exchange, arriving[number], outlook);
    }
    if (stage == plan.getStagesCount() - 1) {
      resultRows = relations.estimate(plan.getResult()).count();
    }
    return relations;
  }

  private IntStream exchangesOf(int stage) {
    return IntStream.range(0, plan.getExchangesCount())
        .filter(number -> plan.getExchanges(number).getStage() == stage);
  }
}
