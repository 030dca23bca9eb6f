package org.muster.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.store.database.Database;
import org.muster.store.database.StoreLimits;

/** DuckDB reports a limit on spills that it does not apply, so this takes a real small disk. */
class SpillTest {
  private static final String ON_A_SMALL_DISK =
      """
      unshare -rm sh -c 'mount -t tmpfs -o size=200m tmpfs "$0" && echo mounted && exec "$@" "$0"' "$0" "$@"
      """;

  @Test
  void aStoreSpillsAgainOnceItsDiskHasRoom(@TempDir Path disk) throws Exception {
    Process child =
        new ProcessBuilder(
                "sh",
                "-c",
                ON_A_SMALL_DISK,
                disk.toString(),
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx400m",
                "-cp",
                System.getProperty("java.class.path"),
                SpillTest.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(child.getInputStream().readAllBytes(), UTF_8);

    assumeTrue(output.startsWith("mounted"), "This user may not mount a tmpfs: " + output);
    assertThat(child.waitFor()).as(output).isZero();
  }

  public static void main(String[] arguments) throws Exception {
    Path disk = Path.of(arguments[0]);
    Snapshot.Reading spilling =
        reader ->
            Database.execute(
                reader.connection(), "SELECT count(DISTINCT hash(range)) FROM range(6000000)");
    try (SiteStore store =
            SiteStore.open(disk.resolve("logs"), "site", new StoreLimits(64, 1, 0), List.of());
        Snapshot snapshot = store.pin()) {
      Path ballast = Files.write(disk.resolve("ballast"), new byte[190 << 20]);
      assertThatThrownBy(() -> snapshot.read(spilling)).hasMessageContaining("No space left");
      Files.delete(ballast);
      snapshot.read(spilling);
    }
  }
}
