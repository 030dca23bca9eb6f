package org.muster.sql.cost;

import java.util.List;
import org.muster.core.plan.Column;
import org.muster.core.schema.Schema;

/**
 * One column of a sample, and how its values differ between sites.
 *
 * @param codes one of {@link ValueCodes} for each sampled row, or a single one for them all
 * @param novelty k sites together have k to this power times as many distinct values as one has
 * @param domain the most distinct values that there can be in the whole pact
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and never changed.
record SampledColumn(long[] codes, Meaning meaning, double novelty, double domain) {
  /** What the codes can be used for. */
  enum Meaning {
    /** They are the values, so expressions can be computed from them. */
    NUMBER,
    /** They can be compared for equality, and cut to subnets. */
    ADDRESS,
    /** They can be compared for equality. */
    TEXT,
    /** The name of the site, which is the same in all of a site's rows. */
    SITE,
    /** They differ where the inputs of an expression do, and say nothing of its values. */
    OPAQUE
  }

  static final double UNBOUNDED = Double.POSITIVE_INFINITY;
  static final SampledColumn SITE = new SampledColumn(new long[1], Meaning.SITE, 1, UNBOUNDED);

  static SampledColumn constant(long code, Meaning meaning) {
    return new SampledColumn(new long[] {code}, meaning, 0, 1);
  }

  /** One site's logs cannot show how sites differ, so that comes from what the column means. */
  static SampledColumn stored(Column column, long[] codes) {
    return switch (Schema.role(column.getName())) {
      case SITE -> SITE;
      case SOURCE, DESTINATION -> new SampledColumn(codes, Meaning.ADDRESS, 0.9, UNBOUNDED);
      case NETWORK -> new SampledColumn(codes, Meaning.ADDRESS, 0.6, UNBOUNDED);
      case SOURCE_PORT, DESTINATION_PORT -> new SampledColumn(codes, Meaning.NUMBER, 0.3, 65_536);
      case BYTES, PACKETS, DURATION, ENTRY_TIME ->
          new SampledColumn(codes, Meaning.NUMBER, 0.5, UNBOUNDED);
      case FREE_TEXT, COMMENT -> new SampledColumn(codes, Meaning.TEXT, 0.3, UNBOUNDED);
      case CHOICE, DIRECTION -> new SampledColumn(codes, Meaning.TEXT, 0, 5);
      case SITE_KIND, SITE_REGION -> new SampledColumn(codes, Meaning.OPAQUE, 0.3, 10);
      case TIME, PROTOCOL, TCP_FLAGS, REPLY, SAMPLING ->
          new SampledColumn(codes, Meaning.NUMBER, 0.05, 256);
    };
  }

  /** A column that is computed from others, and so varies no more than they do together. */
  static SampledColumn derived(long[] codes, Meaning meaning, List<SampledColumn> inputs) {
    return new SampledColumn(codes, meaning, novelty(inputs), domain(inputs));
  }

  /** A combination of values is new to the pact if any of them is. */
  static double novelty(List<SampledColumn> columns) {
    return 1 - columns.stream().mapToDouble(each -> 1 - each.novelty).reduce(1, (a, b) -> a * b);
  }

  static double domain(List<SampledColumn> columns) {
    return columns.stream().mapToDouble(SampledColumn::domain).reduce(1, (a, b) -> a * b);
  }

  long at(int row) {
    return codes[codes.length == 1 ? 0 : row];
  }

  boolean isConstant() {
    return codes.length == 1 && domain == 1;
  }

  SampledColumn pick(int[] rows) {
    if (codes.length == 1) {
      return this;
    }
    return new SampledColumn(SampleKernels.pick(codes, rows), meaning, novelty, domain);
  }

  SampledColumn withDomain(double most) {
    return new SampledColumn(codes, meaning, novelty, Math.min(domain, most));
  }
}
