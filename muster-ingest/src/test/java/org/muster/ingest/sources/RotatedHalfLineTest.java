package org.muster.ingest.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.plan.Table;
import org.muster.core.query.CoveredSite;
import org.muster.ingest.FirewallLog;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.LineOptions;
import org.muster.runtime.files.FileDisk;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;
import org.muster.store.segments.Period;

/** A writer has died amid a line, in one of a pattern's files. */
class RotatedHalfLineTest {
  private static final Duration QUIET_TIME = Duration.ofSeconds(2);

  @Test
  void itsGapOutlastsARotation(@TempDir Path top) throws Exception {
    Path log = Files.createDirectory(top.resolve("logs")).resolve("fw.log");
    String line = FirewallLog.line("fw", 3, 3);
    Files.writeString(log, FirewallLog.lines("fw", 0, 3) + line.substring(0, line.indexOf("PT=")));
    Files.setLastModifiedTime(log, FileTime.fromMillis(System.currentTimeMillis() - 600_000));
    LineOptions options = new LineOptions(Clock.systemUTC(), null);
    try (SiteStore store = SiteStore.open(top.resolve("store"), "site");
        SenderMemories memories = new SenderMemories(new FileDisk(top.resolve("memories")));
        PatternFollower follower =
            new PatternFollower(
                new FollowedPath(log.resolveSibling("*.log"), LogFormat.NETFILTER, options, ""),
                new FollowedLogs(
                    store, new CopyOnWriteArrayList<>(), memories, QUIET_TIME, System::nanoTime))) {
      var _ = store.unstoredGaps().show(follower::unstoredGaps);
      assertThat(gapsAfterReading(follower, store)).as("before").contains("malformed");
      Files.move(log, log.resolveSibling("fw.log.1"));
      assertThat(gapsAfterReading(follower, store)).as("after").contains("malformed");
    }
  }

  private static List<String> gapsAfterReading(PatternFollower follower, SiteStore store)
      throws Exception {
    for (int round = 0; round < 3; round++) {
      follower.listFolder();
      follower.step();
    }
    try (Snapshot snapshot = store.pin()) {
      return snapshot.covered(() -> Map.of(Table.FIREWALL, Period.ALWAYS)).getGapsList().stream()
          .map(CoveredSite.Gap::getCause)
          .toList();
    }
  }
}
