package org.muster.lab.simulation.costs;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.muster.testkit.synthetic.SiteLogs;

/**
 * A figure that depends on the size of a site.
 *
 * @param means for each of six equal classes of sites, from the smallest to the largest
 * @param flooded at the flooded site
 */
public record BySize(List<Double> means, double flooded) {
  private static final int CLASSES = 6;
  private static final double LARGEST_OVER_SMALLEST = 25;
  private static final MathContext THREE_DIGITS = new MathContext(3);

  /** The size in the middle of each class. Sizes are spread evenly on a logarithmic scale. */
  private static final double[] MIDDLES =
      IntStream.range(0, CLASSES)
          .mapToDouble(rank -> StrictMath.pow(LARGEST_OVER_SMALLEST, (rank + 0.5) / CLASSES - 0.5))
          .toArray();

  /** The sites are numbered from the smallest up, and the flooded one comes after them. */
  static BySize of(int sites, IntToDoubleFunction figure) {
    int each = sites / CLASSES;
    return new BySize(
        IntStream.range(0, CLASSES)
            .mapToObj(first -> IntStream.range(first * each, (first + 1) * each))
            .map(members -> rounded(members.mapToDouble(figure).average().orElseThrow()))
            .toList(),
        rounded(figure.applyAsDouble(sites)));
  }

  /** More digits would only be noise, and would double the length of a table. */
  static double rounded(double figure) {
    return BigDecimal.valueOf(figure).round(THREE_DIGITS).doubleValue();
  }

  /** Interpolates between the two nearest classes. A size of 1 is the median site's. */
  public double at(double size) {
    int below = 0;
    while (below < CLASSES - 2 && size > MIDDLES[below + 1]) {
      below++;
    }
    double share = (size - MIDDLES[below]) / (MIDDLES[below + 1] - MIDDLES[below]);
    return Math.max(0, means.get(below) + share * (means.get(below + 1) - means.get(below)));
  }

  public double addedByAFlood() {
    return Math.max(0, flooded - at(SiteLogs.size(MeasuredCell.FLOODED_SITE)));
  }
}
