package org.muster.cli.shell;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import org.jline.terminal.Size;
import org.jline.terminal.Terminal;
import org.jline.terminal.impl.DumbTerminal;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PagerTest {
  @ParameterizedTest
  @CsvSource({"0, 0, false", "80, 0, false", "0, 24, false", "80, 24, true"})
  void onlyATerminalWithASizeIsAScreen(int columns, int rows, boolean isScreen) throws IOException {
    try (Terminal terminal =
        new DumbTerminal(
            "test",
            "xterm",
            InputStream.nullInputStream(),
            OutputStream.nullOutputStream(),
            UTF_8)) {
      terminal.setSize(Size.of(columns, rows));

      assertThat(new Pager(terminal).isScreen()).isEqualTo(isScreen);
    }
  }
}
