package org.muster.lab.chaos;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.muster.lab.fleet.Fleet;
import org.muster.lab.fleet.LocalFleet;
import org.muster.lab.fleet.Survey;
import org.muster.lab.load.Inquiry;
import org.muster.testkit.synthetic.LogDesign;

/** One run from start to verdict. Its history goes in {@code history.jsonl} in the folder. */
public record Chaos(LogDesign scenario, Path folder, PrintWriter progress) {
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final long TIMELINE_STEP_MILLIS = 10_000;

  /** Starts the pact, and puts it through the drills. */
  public List<Finding> drill(LocalFleet pact, List<Drill> drills)
      throws IOException, InterruptedException {
    for (Drill drill : drills) {
      drill.prepare(pact);
    }
    pact.start(PATIENCE);
    try (History history = newHistory();
        Clients clients = new Clients(pact.fleet(), scenario, history)) {
      clients.awaitHistory();
      progress.println("The sites have their history. Faults begin.");
      List<Finding> findings = new ArrayList<>();
      for (Drill drill : drills) {
        findings.addAll(drill.run(pact, clients));
      }
      return conclude(clients, pact.share().sites(), findings);
    }
  }

  /**
   * Loads a pact on other machines while something else injects the faults. By the end of that
   * time, the survivors must have been started again and their links healed.
   */
  public List<Finding> watch(Fleet fleet, BitSet survivors, Duration length, int analysts)
      throws IOException, InterruptedException {
    BitSet absent = Survey.awaitReady(fleet, () -> survivors, PATIENCE);
    if (!absent.isEmpty()) {
      throw new IOException(
          "These sites are not ready: "
              + absent
              + ". Run `muster share --empty` on their machines.");
    }
    try (History history = newHistory();
        Clients clients = new Clients(fleet, scenario, history)) {
      progress.println("Recording until " + Instant.now().plus(length) + ".");
      clients.traffic().backToBack(analysts, length);
      return conclude(clients, survivors, List.of());
    }
  }

  private List<Finding> conclude(Clients clients, BitSet survivors, List<Finding> ofDrills)
      throws InterruptedException {
    progress.println("The faults are over. Fetching every answer, and checking the history.");
    Finding healed = clients.finale(survivors);
    timeline(clients.history().inquiries());
    List<Finding> findings = new ArrayList<>(clients.judge());
    findings.add(healed);
    findings.addAll(ofDrills);
    return findings;
  }

  private History newHistory() throws IOException {
    return new History(
        Files.newBufferedWriter(Files.createDirectories(folder).resolve("history.jsonl")));
  }

  private void timeline(List<Inquiry> inquiries) {
    SortedMap<Long, SortedMap<String, Integer>> steps = new TreeMap<>();
    for (Inquiry inquiry : inquiries) {
      long step = inquiry.repliedMillis() / TIMELINE_STEP_MILLIS * TIMELINE_STEP_MILLIS;
      steps
          .computeIfAbsent(step, _ -> new TreeMap<>())
          .merge(inquiry.outcome().label(), 1, Integer::sum);
    }
    steps.forEach(
        (millis, outcomes) ->
            progress.println("  " + Instant.ofEpochMilli(millis) + " " + outcomes));
  }
}
