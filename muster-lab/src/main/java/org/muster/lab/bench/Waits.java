package org.muster.lab.bench;

import java.util.List;
import org.muster.lab.load.Inquiry;

/** How long some questions waited. A miss counts as its whole deadline, however soon it came. */
record Waits(int asked, int missed, long p50Millis, long p99Millis, long worstMillis) {
  static Waits of(List<Inquiry> inquiries) {
    long[] sorted = inquiries.stream().mapToLong(Waits::counted).sorted().toArray();
    int missed = (int) inquiries.stream().filter(inquiry -> !inquiry.answered()).count();
    return new Waits(sorted.length, missed, rank(sorted, 50), rank(sorted, 99), rank(sorted, 100));
  }

  static long counted(Inquiry inquiry) {
    return inquiry.answered()
        ? inquiry.waitMillis()
        : Math.max(inquiry.waitMillis(), inquiry.terms().deadline().toMillis());
  }

  /** By nearest rank, so that every figure is a wait that someone had. */
  private static long rank(long[] sorted, int percent) {
    return sorted.length == 0 ? 0 : sorted[Math.ceilDiv(sorted.length * percent, 100) - 1];
  }
}
