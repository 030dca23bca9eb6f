package org.muster.protocol.answers;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.muster.core.runtime.Loop;
import org.muster.protocol.answers.wire.Copy;

/**
 * Counts the bytes of the copies that each site is responsible for. A site's day begins with its
 * first copy. The counts are in memory only, so a restart begins a new day for every site.
 */
final class DailyQuota {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  private record Day(long endsAt, long bytes) {}

  private final Loop loop;
  private final LongSupplier limit;
  private final Map<String, Day> dayBySite = new HashMap<>();

  DailyQuota(Loop loop, LongSupplier limit) {
    this.loop = loop;
    this.limit = limit;
  }

  long limit() {
    return limit.getAsLong();
  }

  long used(String site) {
    return today(site).map(Day::bytes).orElse(0L);
  }

  boolean isUsedUp(String site) {
    return used(site) >= limit();
  }

  Duration untilRenewal(String site) {
    return Duration.ofMillis(today(site).map(day -> day.endsAt() - loop.now()).orElse(0L));
  }

  /** Charges the copy to the site unless its quota is used up, and says whether it did. */
  boolean tryCharge(String site, Copy copy) {
    if (isUsedUp(site)) {
      return false;
    }
    Day day = today(site).orElse(new Day(loop.now() + DAY_MILLIS, 0));
    dayBySite.put(site, new Day(day.endsAt(), day.bytes() + CopyFiles.bytesOnDisk(copy)));
    return true;
  }

  private Optional<Day> today(String site) {
    return Optional.ofNullable(dayBySite.get(site)).filter(day -> loop.now() < day.endsAt());
  }
}
