package org.muster.peer.policy;

import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.muster.core.runtime.Disk;
import org.muster.core.runtime.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What each token has taken of its site's hourly budgets, where 1 is a whole budget. As at the
 * sites, what is taken in a minute comes back an hour after that minute's end, and neither a
 * restart nor setting the running peer's clock gives it back sooner. Use it on the loop.
 */
final class Spending {
  private static final Logger LOG = LoggerFactory.getLogger(Spending.class);
  private static final String FILE = "spending";
  private static final long MINUTE_MILLIS = Duration.ofMinutes(1).toMillis();
  private static final int MINUTES_KEPT = 61;

  private final Loop loop;
  private final Disk disk;
  private final Table<String, Long, Double> byTokenAndMinute = TreeBasedTable.create();
  private boolean isSaving;
  private boolean isStale;

  /** Blocks. */
  Spending(Loop loop, Disk disk) {
    this.loop = loop;
    this.disk = disk;
    try {
      SavedSpending saved = SavedSpending.parseFrom(disk.load(FILE).orElse(ByteString.EMPTY));
      long writtenAt = loop.now() - Math.max(0, loop.wallClock() - saved.getWrittenAtMillis());
      for (SavedSpending.Minute old : saved.getMinutesList()) {
        long minute = Math.ceilDiv(writtenAt - old.getAgeMillis(), MINUTE_MILLIS);
        byTokenAndMinute.row(old.getToken()).merge(minute, old.getShare(), Double::sum);
      }
    } catch (IOException unreadable) {
      LOG.warn(
          "Tokens get their shares back, since their record is unreadable: {}",
          unreadable.toString());
    }
  }

  void add(String token, double share) {
    byTokenAndMinute.row(token).merge(minute(), share, Double::sum);
    isStale = true;
    save();
  }

  double takenBy(String token) {
    giveBack();
    return byTokenAndMinute.row(token).values().stream().mapToDouble(Double::doubleValue).sum();
  }

  long minutesUntilBelow(String token, double share) {
    double taken = takenBy(token);
    long wait = 0;
    for (Map.Entry<Long, Double> oldest : byTokenAndMinute.row(token).entrySet()) {
      if (taken >= share) {
        taken -= oldest.getValue();
        wait = oldest.getKey() + MINUTES_KEPT - minute();
      }
    }
    return wait;
  }

  private void giveBack() {
    long latestDue = minute() - MINUTES_KEPT;
    for (String token : List.copyOf(byTokenAndMinute.rowKeySet())) {
      byTokenAndMinute.row(token).keySet().removeIf(minute -> minute <= latestDue);
    }
  }

  private long minute() {
    return Math.floorDiv(loop.now(), MINUTE_MILLIS);
  }

  private void save() {
    if (isSaving || !isStale) {
      return;
    }
    isSaving = true;
    isStale = false;
    SavedSpending.Builder saved = SavedSpending.newBuilder().setWrittenAtMillis(loop.wallClock());
    for (String token : byTokenAndMinute.rowKeySet()) {
      for (Map.Entry<Long, Double> minute : byTokenAndMinute.row(token).entrySet()) {
        saved
            .addMinutesBuilder()
            .setToken(token)
            .setAgeMillis(loop.now() - minute.getKey() * MINUTE_MILLIS)
            .setShare(minute.getValue());
      }
    }
    disk.save(loop, FILE, saved.build().toByteString(), this::saved);
  }

  private void saved(Optional<IOException> failure) {
    failure.ifPresent(e -> LOG.warn("Cannot save what tokens have taken: {}", e.toString()));
    isSaving = false;
    save();
  }
}
