package org.muster.lab.chaos;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.muster.client.Answer;
import org.muster.client.Question;
import org.muster.lab.fleet.LocalFleet;
import org.muster.lab.testpact.PactDesign;
import org.muster.testkit.SeededPact;

/**
 * Shows that a pact is in the middle of an upgrade. It asks a question whose meaning has changed at
 * a site of each version, and only the sites of that version may be counted. The drills that follow
 * ask questions that both versions compute, so they demand every healthy site.
 */
public record VersionsDrill(PactDesign design) implements Drill {
  /** In the drills, one process in so many runs an older plan version. */
  public static final int OLDER_EVERY = 4;

  private static final Question CHANGED =
      Question.of("SELECT count(DISTINCT reverse(site)) FROM sites").withMinCoverage(0);

  @Override
  public List<Finding> run(LocalFleet pact, Clients clients) throws IOException {
    List<String> breaches = new ArrayList<>();
    int asked = 0;
    for (boolean older : new boolean[] {false, true}) {
      int[] alike =
          IntStream.range(0, design.sites())
              .filter(site -> design.runsOlderVersion(site) == older)
              .toArray();
      if (alike.length > 0 && alike.length < design.sites()) {
        asked++;
        List<String> names = IntStream.of(alike).mapToObj(SeededPact::siteName).toList();
        breaches.addAll(flaws(pact.fleet().client(alike[0]).ask(CHANGED), names));
      }
    }
    return List.of(
        new Finding(
            "A question whose meaning has changed counts only sites of the asker's version",
            false,
            asked,
            breaches));
  }

  private static List<String> flaws(Answer answer, List<String> alike) {
    List<String> flaws = new ArrayList<>();
    for (Answer.Covered covered : answer.manifest().covered()) {
      if (!alike.contains(covered.site())) {
        flaws.add("Answer %s covers %s.".formatted(answer.id(), covered.site()));
      }
    }
    for (Answer.Missing missing : answer.manifest().missing()) {
      if (missing.reason().equals("outdated") && alike.contains(missing.site())) {
        flaws.add("Answer %s calls %s outdated.".formatted(answer.id(), missing.site()));
      }
    }
    if (answer.rows().getFirst().getFirst().asInt() != answer.manifest().covered().size()) {
      flaws.add("Answer %s is not exact over its manifest.".formatted(answer.id()));
    }
    return flaws;
  }
}
