package org.muster.cli.shell;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jline.builtins.Less;
import org.jline.builtins.Source;
import org.jline.terminal.Terminal;

/** Prints text, or pages through it where it would scroll off the screen. */
record Pager(Terminal terminal) {
  private static final int LINES_KEPT_FREE = 4;

  /** A serial console may have no size. */
  boolean isScreen() {
    return !terminal.getType().startsWith(Terminal.TYPE_DUMB)
        && terminal.getSize().getRows() > LINES_KEPT_FREE
        && terminal.getSize().getColumns() > 0;
  }

  /** Shows the text. The caption is above it while it is paged, and below it afterwards. */
  void show(String text, String caption) throws IOException {
    if (isScreen() && text.lines().count() > terminal.getHeight() - LINES_KEPT_FREE) {
      page(caption + text);
    } else {
      terminal.writer().print(text);
    }
    terminal.writer().append(caption).flush();
  }

  private void page(String text) throws IOException {
    Less less = new Less(terminal, Path.of(""));
    less.chopLongLines = true;
    Source source =
        new Source.InputStreamSource(
            new ByteArrayInputStream(text.getBytes(UTF_8)), true, "arrows scroll, / finds, q ends");
    try {
      less.run(new ArrayList<>(List.of(source)));
    } catch (InterruptedException controlC) {
      // An interrupt closes the pager, as q does.
    }
  }
}
