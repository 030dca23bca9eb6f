package org.muster.lab.rivals;

import com.google.common.math.Quantiles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.muster.lab.rivals.Contender.Session;

/** Measurements of one contender that is running. */
final class Heat {
  private Heat() {}

  static void checkRows(Session session, Contest contest) throws Exception {
    List<List<String>> expected =
        contest.expectedRows().stream()
            .map(row -> row.stream().map(String::valueOf).toList())
            .toList();
    List<List<String>> rows = session.rows();
    if (!rows.equals(expected)) {
      throw new IllegalStateException("Wrong rows: " + rows + ", not " + expected);
    }
  }

  static double seconds(Session session) throws Exception {
    long start = System.nanoTime();
    session.ask();
    return (System.nanoTime() - start) / 1e9;
  }

  static double medianSeconds(Session session, int times) throws Exception {
    List<Double> waits = new ArrayList<>();
    for (int time = 0; time < times; time++) {
      waits.add(seconds(session));
    }
    return Quantiles.median().compute(waits);
  }

  /** Each client asks once before the clock starts, so that its connections are made. */
  static double answersPerSecond(Contender contender, int clients, Duration length)
      throws Exception {
    CyclicBarrier connected = new CyclicBarrier(clients);
    Callable<Double> client =
        () -> {
          try (Session session = contender.open()) {
            session.ask();
            connected.await(2, TimeUnit.MINUTES);
            double elapsed = 0;
            int answers = 0;
            for (; elapsed < length.toSeconds(); answers++) {
              elapsed += seconds(session);
            }
            return answers / elapsed;
          }
        };
    try (ExecutorService threads = Executors.newFixedThreadPool(clients)) {
      double rate = 0;
      for (Future<Double> each : threads.invokeAll(Collections.nCopies(clients, client))) {
        rate += each.get();
      }
      return rate;
    }
  }

  static String withOneSiteStalled(Contender contender, Session session) throws Exception {
    contender.signalLastSite("STOP");
    long start = System.nanoTime();
    try {
      return "%.2f s".formatted(seconds(session));
    } catch (Exception noAnswer) {
      return "no answer in %.0f s".formatted((System.nanoTime() - start) / 1e9);
    } finally {
      contender.signalLastSite("CONT");
    }
  }
}
