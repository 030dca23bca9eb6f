package org.muster.sql.cost;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.muster.core.plan.SortKey;
import org.muster.sql.cost.SampledColumn.Meaning;

/**
 * The estimate of a relation: a sample of the stored rows behind it, each with a weight. Grouping
 * changes only the weights, so the sample can still tell how many distinct values a column has.
 *
 * @param weights how many of the relation's rows each sampled row stands for
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and never changed.
record SampledRows(List<SampledColumn> columns, double[] weights, Origin origin) {
  /**
   * Where the sampled rows come from.
   *
   * @param population how many of the asking site's stored rows they stand for
   * @param meanToOwn how many such rows the mean site has for each of those
   * @param sites how many sites' rows are in the relation
   */
  record Origin(double population, double meanToOwn, double sites) {}

  /** With fewer sampled rows than this, a sample says nothing of the values that pass a test. */
  private static final int FEWEST_ROWS = 16;

  static SampledRows evenly(List<SampledColumn> columns, int size, double count, Origin origin) {
    double[] weights = new double[size];
    Arrays.fill(weights, count / size);
    return new SampledRows(columns, weights, origin);
  }

  int size() {
    return weights.length;
  }

  double count() {
    double count = 0;
    for (double weight : weights) {
      count += weight;
    }
    return count;
  }

  List<SampledColumn> at(List<Integer> positions) {
    return positions.stream().map(columns::get).toList();
  }

  SampledRows withColumns(List<SampledColumn> others) {
    return new SampledRows(others, weights, origin);
  }

  SampledRows times(double factor) {
    double[] scaled = new double[size()];
    Arrays.setAll(scaled, row -> weights[row] * factor);
    return new SampledRows(columns, scaled, origin);
  }

  SampledRows withCount(double count) {
    double now = count();
    return now > 0 ? times(count / now) : evenly(columns, size(), count, origin);
  }

  SampledRows atMost(double count) {
    return count() > count ? withCount(count) : this;
  }

  /** These rows together with the like rows of other sites, or of other groups of sites. */
  SampledRows repeated(double times) {
    return new SampledRows(
        columns,
        times(times).weights,
        new Origin(origin.population, origin.meanToOwn, origin.sites * times));
  }

  /** A share of the rows, chosen without regard to their values. */
  SampledRows thinned(double share) {
    return new SampledRows(
        columns,
        times(share).weights,
        new Origin(origin.population * share, origin.meanToOwn, origin.sites));
  }

  /** The rows for which the column is true. */
  SampledRows where(SampledColumn test, Outlook outlook) {
    int[] passed = IntStream.range(0, size()).filter(row -> test.at(row) == 1).toArray();
    double[] kept = Arrays.stream(passed).mapToDouble(row -> weights[row]).toArray();
    if (passed.length == size()) {
      return this;
    }
    if (passed.length < FEWEST_ROWS) {
      // A value that the sample lacks is most often far rarer than one row of the sample.
      double unseen = outlook.isHopeful() || test.isConstant() ? 0 : 0.05 / size();
      return thinned(Math.max(unseen, Arrays.stream(kept).sum() / Math.max(count(), 1e-9)));
    }
    return new SampledRows(
        columns.stream().map(column -> column.pick(passed)).toList(),
        kept,
        new Origin(origin.population * passed.length / size(), origin.meanToOwn, origin.sites));
  }

  /** The one row that has this place in an order, if there are that many. */
  SampledRows nth(SortKey key, long place) {
    SampledColumn column = columns.get(key.getColumn());
    Comparator<Integer> order = Comparator.comparingLong(column::at);
    int row =
        IntStream.range(0, size())
            .boxed()
            .sorted(key.getDescending() ? order.reversed() : order)
            .toList()
            .get((int) Math.min(size() - 1, size() * (place / count())));
    return evenly(
        columns.stream().map(each -> each.pick(new int[] {row})).toList(),
        1,
        count() < (double) place ? 0 : 1,
        origin);
  }

  /** A hash of these columns for each sampled row. */
  long[] keys(List<SampledColumn> key) {
    long[] hashes = new long[size()];
    for (SampledColumn column : key) {
      for (int row = 0; row < hashes.length; row++) {
        hashes[row] = ValueCodes.combine(hashes[row], column.at(row));
      }
    }
    return hashes;
  }

  /** The chance that another site has the key of this sampled row too. */
  static double chanceElsewhere(List<SampledColumn> key, int row, Outlook outlook) {
    double chance = 1;
    for (SampledColumn column : key) {
      boolean address = column.meaning() == Meaning.ADDRESS;
      if (column.meaning() == Meaning.SITE || (address && ValueCodes.isLocal(column.at(row)))) {
        return 0;
      }
      if (address || (column.meaning() == Meaning.OPAQUE && column.novelty() > 0.5)) {
        chance *= outlook.sharedAddresses;
      }
    }
    return chance;
  }

  /** How many distinct values these columns have together. */
  double distinct(List<SampledColumn> key, Outlook outlook) {
    return distinct(key, new Frequencies(keys(trusted(key, outlook)), weights));
  }

  /** One row for each distinct value of the key. */
  SampledRows groupedBy(List<SampledColumn> key, Outlook outlook) {
    long[] hashes = keys(trusted(key, outlook));
    Frequencies seen = new Frequencies(hashes, weights);
    double groups = distinct(key, seen);
    // The groups that the sample lacks are rare ones, and so resemble those that it has once.
    double rare = Math.max(1, (groups - seen.distinct + seen.once) / Math.max(1, seen.once));
    double[] shares = new double[size()];
    for (int row = 0; row < shares.length; row++) {
      int times = seen.times(hashes[row]);
      shares[row] = times == 1 ? rare : 1.0 / times;
    }
    return new SampledRows(columns, shares, origin).withCount(groups);
  }

  private double distinct(List<SampledColumn> key, Frequencies seen) {
    double own = seen.extrapolate(origin.population);
    // A larger site has more of those values of which this site has many, and hardly of the others.
    double exponent = Math.min(1, Math.log(Math.max(own, 1)) / Math.log(origin.population + 2));
    double perSite = own * Math.pow(origin.meanToOwn, exponent);
    // After a join across sites, a row has several sites, which vary independently.
    double siteColumns =
        (double) key.stream().filter(column -> column.meaning() == Meaning.SITE).count();
    double inAll =
        perSite * Math.pow(origin.sites, Math.max(siteColumns, SampledColumn.novelty(key)));
    return Math.min(
        Math.min(Math.max(inAll, Math.min(1, count())), count()), SampledColumn.domain(key));
  }

  /** An expression that is not understood may, at best, give the same value for every row. */
  private static List<SampledColumn> trusted(List<SampledColumn> key, Outlook outlook) {
    return key.stream()
        .filter(column -> !outlook.isHopeful() || column.meaning() != Meaning.OPAQUE)
        .toList();
  }
}
