package org.muster.sql.cost;

import com.google.common.collect.Lists;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.muster.core.plan.SortKey;
import org.muster.sql.cost.SampledColumn.Meaning;

/**
 * The estimate of a relation: a sample of the stored rows behind it, each with a weight. Grouping
 * changes only the weights, so the sample can still tell how many distinct values a column has.
 *
 * @param shares times the scale, how many of the relation's rows each sampled row stands for
 * @param count the sum of those weights
 * @param counted by the very arrays of their keys' codes. Each stage groups the same sample again
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and never changed.
record SampledRows(
    List<SampledColumn> columns,
    double[] shares,
    double scale,
    double count,
    Origin origin,
    Map<List<long[]>, Frequencies> counted) {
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

  private static final int MOST_COUNTED = 8;

  static SampledRows evenly(List<SampledColumn> columns, int size, double count, Origin origin) {
    double[] shares = new double[size];
    Arrays.fill(shares, 1);
    return new SampledRows(columns, shares, count / size, count, origin, new HashMap<>());
  }

  int size() {
    return shares.length;
  }

  /** A new array, which the caller may change. */
  double[] weights() {
    double[] weights = new double[shares.length];
    for (int row = 0; row < weights.length; row++) {
      weights[row] = shares[row] * scale;
    }
    return weights;
  }

  List<SampledColumn> at(List<Integer> positions) {
    return positions.stream().map(columns::get).toList();
  }

  SampledRows withColumns(List<SampledColumn> others) {
    return new SampledRows(others, shares, scale, count, origin, counted);
  }

  SampledRows times(double factor) {
    return times(factor, origin);
  }

  private SampledRows times(double factor, Origin other) {
    return new SampledRows(columns, shares, scale * factor, count * factor, other, counted);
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
    return times(times, new Origin(origin.population, origin.meanToOwn, origin.sites * times));
  }

  /** A share of the rows, chosen without regard to their values. */
  SampledRows thinned(double share) {
    return times(share, new Origin(origin.population * share, origin.meanToOwn, origin.sites));
  }

  /** The rows for which the column is true. */
  SampledRows where(SampledColumn test, Outlook outlook) {
    int[] passed = SampleKernels.rowsThatAreTrue(test.codes(), size());
    if (passed.length == size()) {
      return this;
    }
    double[] kept = new double[passed.length];
    double total = 0;
    for (int place = 0; place < kept.length; place++) {
      kept[place] = shares[passed[place]];
      total += kept[place] * scale;
    }
    if (passed.length < FEWEST_ROWS) {
      // A value that the sample lacks is most often far rarer than one row of the sample.
      double unseen = outlook.isHopeful() || test.isConstant() ? 0 : 0.05 / size();
      return thinned(Math.max(unseen, total / Math.max(count(), 1e-9)));
    }
    return new SampledRows(
        columns.stream().map(column -> column.pick(passed)).toList(),
        kept,
        scale,
        total,
        new Origin(origin.population * passed.length / size(), origin.meanToOwn, origin.sites),
        new HashMap<>());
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
    return frequencies(key).hashes;
  }

  Frequencies frequencies(List<SampledColumn> key) {
    if (counted.size() == MOST_COUNTED) {
      counted.clear();
    }
    return counted.computeIfAbsent(
        List.copyOf(Lists.transform(key, SampledColumn::codes)), _ -> new Frequencies(hash(key)));
  }

  private long[] hash(List<SampledColumn> key) {
    long[] hashes = new long[size()];
    for (SampledColumn column : key) {
      SampleKernels.include(column.codes(), hashes);
    }
    return hashes;
  }

  /** For each sampled row, the chance that another site has its key too. */
  double[] chancesElsewhere(List<SampledColumn> key, Outlook outlook) {
    double chance = 1;
    for (SampledColumn column : key) {
      if (column.meaning() == Meaning.SITE) {
        chance = 0;
      } else if (column.meaning() == Meaning.ADDRESS
          || (column.meaning() == Meaning.OPAQUE && column.novelty() > 0.5)) {
        chance *= outlook.sharedAddresses;
      }
    }
    double[] chances = new double[size()];
    Arrays.fill(chances, chance);
    for (SampledColumn column : key) {
      if (column.meaning() == Meaning.ADDRESS) {
        for (int row = 0; row < chances.length; row++) {
          if (ValueCodes.isLocal(column.at(row))) {
            chances[row] = 0;
          }
        }
      }
    }
    return chances;
  }

  /** How many distinct values these columns have together. */
  double distinct(List<SampledColumn> key, Outlook outlook) {
    return distinct(key, frequencies(trusted(key, outlook)));
  }

  /** One row for each distinct value of the key. */
  SampledRows groupedBy(List<SampledColumn> key, Outlook outlook) {
    Frequencies seen = frequencies(trusted(key, outlook));
    double groups = distinct(key, seen);
    // The groups that the sample lacks are rare ones, and so resemble those that it has once.
    double rare = Math.max(1, (groups - seen.distinct + seen.once) / Math.max(1, seen.once));
    double[] ofGroups = new double[size()];
    double total = seen.shareOut(rare, ofGroups);
    return new SampledRows(columns, ofGroups, 1, total, origin, counted).withCount(groups);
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
