package org.muster.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.List;
import org.junit.jupiter.api.Test;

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

  private int run(OutputStream out, String... arguments) {
    return Main.execute(
        List.of(),
        arguments,
        new PrintStream(out, true, UTF_8),
        new PrintStream(errors, true, UTF_8));
  }
}
