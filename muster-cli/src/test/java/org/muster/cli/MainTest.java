package org.muster.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MainTest {
  private final ByteArrayOutputStream errors = new ByteArrayOutputStream();

  @Test
  void aCommandWhoseOutputIsCutOffFails() {
    OutputStream fullDisk =
        new OutputStream() {
          @Override
          public void write(int value) throws IOException {
            throw new IOException("No space left on device");
          }
        };
    assertThat(run(new ByteArrayOutputStream(), "export", "--help")).isZero();
    assertThat(run(fullDisk, "export", "--help")).isOne();
    assertThat(errors.toString(UTF_8)).contains("incomplete");
  }

  @Test
  void anArgumentThatCouldNotBeDecodedIsRejected() {
    String sql = "SELECT count(*) FROM firewall WHERE rule = 'B\uFFFD\uFFFDro'";
    assertThat(run(new ByteArrayOutputStream(), "query", sql)).isEqualTo(2);
    assertThat(errors.toString(UTF_8)).contains("locale");
  }

  @Test
  void aPeerThatCannotStartHasSaidWhyBeforeItEnds(@TempDir Path folder) throws IOException {
    Files.writeString(Files.createDirectory(folder.resolve("state")).resolve("format"), "999\n");
    Path configuration =
        Files.writeString(
            folder.resolve("site.toml"),
            """
            site = "st-mary"
            state_dir = "state"
            networks = ["10.0.0.0/8"]
            [identity]
            key = "site.key"
            charter = "charter"
            [links]
            listen = "127.0.0.1:7400"
            [api]
            listen = "127.0.0.1:8400"
            token_sha256 = "00"
            """);
    Thread command = Thread.currentThread();
    OutputStream unqueued =
        new OutputStream() {
          @Override
          public void write(int value) {
            if (Thread.currentThread().equals(command)) {
              errors.write(value);
            }
          }
        };
    PrintStream before = System.err;
    System.setErr(new PrintStream(unqueued, true, UTF_8));
    try {
      assertThat(run(new ByteArrayOutputStream(), "peer", configuration.toString())).isOne();
    } finally {
      System.setErr(before);
    }

    assertThat(errors.toString(UTF_8)).contains("has format 999");
  }

  private int run(OutputStream out, String... arguments) {
    return Main.execute(
        List.of(),
        arguments,
        new PrintStream(out, true, UTF_8),
        new PrintStream(errors, true, UTF_8));
  }
}
