package org.muster.peer.enrolment;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.lab.testpact.Launcher;

/** Runs the guide's commands in one shell, and compares their output with what the guide shows. */
class OperatingGuideIT {
  private static final Pattern STEP =
      Pattern.compile(
          "^```sh\n(.*?)^```\n(?:```text\n(.*?)^```\n)?", Pattern.DOTALL | Pattern.MULTILINE);
  private static final String SEPARATOR = "=== next step";

  /** Bash lets a negated command succeed unnoticed. */
  private static final String PREAMBLE =
      """
      set -eu
      exec 2>&1
      trap 'kill $(jobs -p) 2>/dev/null || true; wait; tail -n 20 */log' EXIT
      fails() { if "$@"; then echo "That should have failed."; exit 1; fi; }
      """;

  @Test
  void everyCommandDoesWhatTheGuideSays(@TempDir Path folder) throws Exception {
    // The guide's ports, on loopback addresses that no other test is using.
    ThreadLocalRandom random = ThreadLocalRandom.current();
    String network = "127.%d.%d.".formatted(random.nextInt(200, 255), random.nextInt(256));
    String guide = Files.readString(Path.of("docs/operating.md")).replace("127.0.0.", network);
    List<MatchResult> steps = STEP.matcher(guide).results().toList();
    // Once it is made, the release must run without the build that it came from.
    String script =
        steps.stream()
            .map(step -> step.group(1).replaceAll("(?m)^! ", "fails "))
            .collect(joining("echo '" + SEPARATOR + "'; unset MUSTER_BUILD\n", PREAMBLE, ""));

    Launcher.Result run =
        Launcher.run(Map.of("TMPDIR", folder.toString()), List.of("bash", "-c", script));

    assertThat(run.exit()).as(run.out()).isZero();
    assertThat(run.out()).doesNotContain("\tat ");
    List<String> outputs = Splitter.on(SEPARATOR).splitToList(run.out());
    assertThat(outputs).hasSameSizeAs(steps).hasSizeGreaterThan(12);
    for (int index = 0; index < steps.size(); index++) {
      String shown = steps.get(index).group(2);
      for (String line : shown == null ? List.<String>of() : shown.lines().toList()) {
        assertThat(outputs.get(index))
            .as(steps.get(index).group(1))
            .containsPattern(wholeLine(line));
      }
    }
  }

  private static String wholeLine(String shown) {
    return Splitter.on('…')
        .splitToStream(shown)
        .map(Pattern::quote)
        .collect(joining(".*", "(?m)^", "$"));
  }
}
