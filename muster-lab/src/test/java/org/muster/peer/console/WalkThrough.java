package org.muster.peer.console;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.muster.lab.testpact.Launcher;
import org.muster.lab.testpact.PactSite;

/** The commands of docs/investigation.md, each with the lines of output that it shows. */
final class WalkThrough {
  private static final Pattern STEP =
      Pattern.compile(
          "^```sh\n(.*?)^```\n(?:```text\n(.*?)^```\n)?", Pattern.DOTALL | Pattern.MULTILINE);
  private static final String SEPARATOR = "=== next step";

  /** What differs from one pact to the next. An IPv4 address and a site's name do not. */
  private static final Pattern VARIABLE =
      Pattern.compile(
          String.join(
              "|",
              "\\b[0-9a-f]{40}\\b", // an answer's ID
              "\\be[0-9a-f]{3}:[0-9a-f:]+", // a pseudonym
              "\\d{4}-\\d\\d-\\d\\dT[\\d:.]+Z", // a time
              "(?<![\\w.-])\\d+(\\.\\d+)?(?![\\d.]*\\.\\d)", // a number
              "-{2,}")); // the line under a heading

  private WalkThrough() {}

  /** Runs them in one shell, as an analyst of the site, and checks that each line appears. */
  static void follow(PactSite site, Path temporary) throws IOException, InterruptedException {
    List<MatchResult> steps =
        STEP.matcher(Files.readString(Path.of("docs/investigation.md"))).results().toList();
    String script =
        steps.stream()
            .map(step -> step.group(1))
            .collect(joining("echo '" + SEPARATOR + "'\n", "set -euo pipefail; exec 2>&1\n", ""));
    Map<String, String> environment =
        Map.of(
            "MUSTER_URL", site.url().toString(),
            "MUSTER_TOKEN", site.token(),
            "TMPDIR", temporary.toString());

    Launcher.Result run = Launcher.run(environment, List.of("bash", "-c", script));

    assertThat(run.exit()).as(run.out()).isZero();
    List<String> outputs = Splitter.on(SEPARATOR).splitToList(run.out());
    assertThat(outputs).hasSameSizeAs(steps).hasSizeGreaterThan(7);
    for (int index = 1; index < steps.size(); index++) {
      assertThat(shapes(outputs.get(index)))
          .as(outputs.get(index))
          .containsAll(shapes(steps.get(index).group(2)));
    }
  }

  private static List<String> shapes(String output) {
    return output
        .lines()
        .map(line -> VARIABLE.matcher(line).replaceAll("#").replaceAll("\\s+", " ").strip())
        .toList();
  }
}
