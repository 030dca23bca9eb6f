package org.muster.lab.chaos;

import com.google.common.util.concurrent.Futures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.muster.lab.fleet.Churn;
import org.muster.lab.fleet.Fault;
import org.muster.lab.fleet.Fault.Kind;
import org.muster.lab.fleet.Health;
import org.muster.lab.fleet.LocalFleet;

/**
 * A long, steady load. Some peers keep failing; the others stay up, and must not grow. Nobody
 * joins, because a larger pact rightly takes more descriptors.
 */
public record SoakDrill(double percentPerMinute, Duration length, Path folder) implements Drill {
  private static final double QUESTIONS_PER_SECOND = 6;
  private static final long MEAN_ABSENCE_MILLIS = 15_000;
  private static final List<Kind> KINDS =
      List.of(Kind.CRASH, Kind.CRASH, Kind.LEAVE, Kind.STALL, Kind.STALL);

  @Override
  public List<String> javaOptions() throws IOException {
    return List.of(
        "-Djava.io.tmpdir=" + Files.createDirectories(temporaryFolder()),
        // Otherwise a heap of fixed size looks like growth, as garbage touches its pages.
        "-XX:+AlwaysPreTouch",
        // Otherwise a full collection leaves some garbage in place.
        "-XX:MarkSweepAlwaysCompactCount=1");
  }

  @Override
  public List<Finding> run(LocalFleet pact, Clients clients)
      throws IOException, InterruptedException {
    List<Fault> faults =
        new Churn(percentPerMinute, MEAN_ABSENCE_MILLIS, KINDS, length.toMillis(), -1)
            .schedule(pact.fleet(), System.currentTimeMillis()).stream()
                .filter(
                    fault -> fault.process() > pact.fleet().processOf(Footprints.WATCHED_SITES - 1))
                .toList();
    pact.inject(faults);
    var load = new FutureTask<>(() -> clients.traffic().steady(QUESTIONS_PER_SECOND, length));
    Thread.startVirtualThread(load);
    List<Gauge.Reading> readings = new Footprints(pact, temporaryFolder(), folder).watch(length);
    Futures.getUnchecked(load);
    pact.awaitCalm();

    Health health = new Health(pact.fleet(), faults, ChurnDrill.RESTART_MILLIS);
    List<Finding> findings =
        new ArrayList<>(new HistoryChecker(clients.history()).underFaults(health));
    for (Gauge gauge : Gauge.values()) {
      findings.add(gauge.judge(readings, length.toSeconds(), QUESTIONS_PER_SECOND));
    }
    return findings;
  }

  private Path temporaryFolder() {
    return folder.toAbsolutePath().resolve("temporary");
  }
}
