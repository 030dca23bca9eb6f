package org.muster.testkit.synthetic;

import static com.google.common.base.Preconditions.checkArgument;

import org.jspecify.annotations.Nullable;

/**
 * All that decides the logs of a synthetic pact.
 *
 * @param scale 1 is full size: 300,000 flows in 15 minutes at the median site
 * @param originMillis when history ends and live ingest begins; usually when the pact was founded
 * @param historyMinutes how much a site has logged by then
 * @param twoWay null for the one-way traffic of the attack load
 * @param longHistoryGigabytes the size of site 0's {@link LongHistory}; 0 for none
 * @param longHistoryEverywhere whether the other sites have one too, in proportion to their sizes
 * @param commitsEverySecond whether live logs are committed as often as a peer's own collectors do
 */
public record LogDesign(
    long seed,
    double scale,
    long originMillis,
    int historyMinutes,
    @Nullable TwoWay twoWay,
    double longHistoryGigabytes,
    boolean longHistoryEverywhere,
    boolean commitsEverySecond) {
  public static final int FIRST_FLOODED_SITE = 1;

  /**
   * Traffic in both directions, with planted attacks.
   *
   * @param floodedSites the sites numbered from 1 to this are under a flood
   * @param floodSources the spoofed sources that each of them sees in 15 minutes, at any scale
   */
  public record TwoWay(int floodedSites, int floodSources) {
    public TwoWay {
      checkArgument(floodedSites >= 0 && floodSources >= 0, "A flood cannot be negative.");
    }

    int floodAt(int site) {
      return site >= FIRST_FLOODED_SITE && site <= floodedSites ? floodSources : 0;
    }
  }

  public LogDesign {
    checkArgument(scale > 0 && scale <= 10, "The scale must be above 0 and at most 10.");
    checkArgument(
        historyMinutes >= 0 && longHistoryGigabytes >= 0, "The history cannot be negative.");
  }

  /** Without a long history. */
  public LogDesign(
      long seed, double scale, long originMillis, int historyMinutes, @Nullable TwoWay twoWay) {
    this(seed, scale, originMillis, historyMinutes, twoWay, 0, false, false);
  }

  /** One-way traffic. */
  public LogDesign(long seed, double scale, long originMillis, int historyMinutes) {
    this(seed, scale, originMillis, historyMinutes, null);
  }

  /** The flagship's "more than 40 sites" of 3,000, in proportion, but never below 2. */
  public static int threshold(int sites) {
    return Math.max(Math.min(2, sites - 1), Math.round(sites * 40f / 3000));
  }

  /** The number in a test pact's site name, such as 7 in {@code site-0007}. */
  public static int siteNumber(String site) {
    return Integer.parseInt(site, site.lastIndexOf('-') + 1, site.length(), 10);
  }

  public LogDesign withLongHistory(double gigabytes) {
    return new LogDesign(
        seed,
        scale,
        originMillis,
        historyMinutes,
        twoWay,
        gigabytes,
        longHistoryEverywhere,
        commitsEverySecond);
  }

  public boolean hasLongHistory(int site) {
    return longHistoryGigabytes > 0 && (longHistoryEverywhere || site == 0);
  }

  public SiteLogs site(int number) {
    return new SiteLogs(this, number);
  }

  /** A count of the full-size load, brought to this scale. */
  int scaled(double fullSize) {
    return (int) Math.max(1, Math.round(fullSize * scale));
  }
}
