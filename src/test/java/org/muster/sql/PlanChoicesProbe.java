package org.muster.sql;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.muster.engine.LocalPact;
import org.muster.query.Bundle;
import org.muster.query.Layout;
import org.muster.query.Query;
import org.muster.synthetic.Feeder;
import org.muster.synthetic.Question;
import org.muster.synthetic.Scenario;

/** Measures plans with one choice at a time turned off, over 12 sites of full size. */
public final class PlanChoicesProbe {
  private static final long NOW = 4_000_000_000_000L;
  private static final int SITES = 12;

  private PlanChoicesProbe() {}

  public static void main(String[] arguments) throws Exception {
    Path folder = Files.createTempDirectory("plan-choices");
    try (LocalPact pact = new LocalPact(folder, SITES)) {
      Scenario scenario = new Scenario(1, 1, NOW, 20);
      for (int site = 0; site < SITES; site++) {
        Feeder.start(pact.store(site), scenario, "site-%04d".formatted(site)).close();
      }
      for (String choice : List.of("nothing", "eager", "sharing", "prefix")) {
        measure(pact, "flagship", new Question.Flagship(900, 4, false, 100).sql(), choice, 5);
        measure(pact, "any blocklist", new Question.Flagship(900, 4, true, 100).sql(), choice, 5);
      }
      for (String choice : List.of("nothing", "split")) {
        measure(
            pact,
            "two distincts",
            "SELECT proto, count(DISTINCT src_ip), count(DISTINCT site) FROM flows WHERE ts >= now() - INTERVAL '15 minutes' GROUP BY 1",
            choice,
            5);
      }
      List<String> cookbook = Cookbook.questions();
      for (int i = 0; i < cookbook.size(); i++) {
        measure(pact, "cookbook " + (i + 1), cookbook.get(i), "nothing", 1);
      }
    } finally {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private static void measure(
      LocalPact pact, String name, String sql, String without, int repeats) {
    System.setProperty("without." + without, "true");
    Layout layout = Layout.newBuilder().setPartitions(64).build();
    long siteNanos = Long.MAX_VALUE;
    long wholeNanos = Long.MAX_VALUE;
    try {
      Query query = Query.getDefaultInstance();
      long sent = 0;
      for (int repeat = 0; repeat < repeats; repeat++) {
        query =
            Query.newBuilder()
                .setPlan(new Planner().plan(sql, Instant.ofEpochMilli(NOW - repeat)))
                .build();
        long start = System.nanoTime();
        sent = 0;
        for (int site = 0; site < SITES; site++) {
          sent += pact.contribute(site, query).getSerializedSize();
        }
        siteNanos = Math.min(siteNanos, System.nanoTime() - start);
        start = System.nanoTime();
        pact.run(query.getPlan(), 4);
        wholeNanos = Math.min(wholeNanos, System.nanoTime() - start);
      }
      Query last = query;
      Bundle seal = pact.seal(last).getFirst();
      long sliced =
          LocalPact.<List<Bundle>>value(done -> pact.engine(0).split(last, seal, layout, done))
              .stream()
              .mapToLong(Bundle::getSerializedSize)
              .sum();
      System.out.printf(
          "%-14s without %-8s site %6.1f ms %7d kB; a cell's 64 slices %7d kB; whole %6d ms%n",
          name,
          without,
          siteNanos / 1e6 / SITES,
          sent / 1000 / SITES,
          sliced / 1000,
          wholeNanos / 1_000_000);
    } catch (RuntimeException e) {
      System.out.printf("%-14s without %-8s %s%n", name, without, e);
    }
    System.clearProperty("without." + without);
  }
}
