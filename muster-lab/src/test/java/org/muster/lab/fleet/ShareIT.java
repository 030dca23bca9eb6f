package org.muster.lab.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class ShareIT {
  @Test
  void aStallStrikesAProcessThatHasNotWrittenItsPidFileYet(@TempDir Path folder)
      throws IOException {
    Fleet fleet = new Fleet(1, Hosts.loopback(1), 1, 1, false);
    Share share = new Share(fleet, fleet.design(null, List.of()), _ -> true, folder);
    try {
      share.start(0);
      share.pause(0);
      long pid =
          ProcessHandle.current()
              .children()
              .filter(child -> child.info().commandLine().orElse("").contains(folder.toString()))
              .findAny()
              .orElseThrow()
              .pid();
      Path status = Path.of("/proc", Long.toString(pid), "status");
      await().until(() -> Files.readString(status).contains("(stopped)"));

      share.resume(0);
      assertThat(Files.readString(status)).doesNotContain("(stopped)");
    } finally {
      share.kill(0);
    }
  }

  @Test
  void everySwitchOfBuildStartsAProcess(@TempDir Path folder) throws IOException {
    Fleet fleet = new Fleet(1, Hosts.loopback(1), 1, 1, false);
    Share share = new Share(fleet, fleet.design(null, List.of()), _ -> true, folder);
    try {
      // The start can race with the reaping of the old process, so one switch shows little.
      for (int turn = 0; turn < 20; turn++) {
        List<ProcessHandle> before = ProcessHandle.current().children().toList();
        share.switchBuild(0, Optional.empty());
        assertThat(ProcessHandle.current().children()).anyMatch(child -> !before.contains(child));
      }
    } finally {
      share.kill(0);
    }
  }

  /** A killed process keeps its port only for a moment, so one takeover shows little. */
  @Test
  void anEarlierShareHasEndedWhenItsFolderIsClaimed(@TempDir Path folder) throws IOException {
    Fleet fleet = new Fleet(1, Hosts.loopback(1), 1, 1, false);
    Share share = new Share(fleet, fleet.design(null, List.of()), _ -> true, folder);
    for (int turn = 0; turn < 50; turn++) {
      Process earlier =
          new ProcessBuilder("sh", "-c", "echo; read line", "muster-lab.jar", "share", "--serve")
              .start();
      try {
        assertThat(earlier.getInputStream().read()).isPositive();
        Files.writeString(folder.resolve("share.pid"), Long.toString(earlier.pid()));

        share.claim("a pact");

        assertThat(earlier.toHandle().isAlive()).isFalse();
      } finally {
        earlier.destroyForcibly();
      }
    }
  }
}
