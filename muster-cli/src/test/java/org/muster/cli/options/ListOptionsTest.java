package org.muster.cli.options;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

final class ListOptionsTest {
  @Test
  void aNameThatIsGivenTwiceIsRefused(@TempDir Path folder) throws IOException {
    Path first = Files.writeString(folder.resolve("first"), "192.0.2.1\n");
    Path second = Files.writeString(folder.resolve("second"), "192.0.2.2\n");
    ListOptions options =
        CommandLine.populateCommand(
            new ListOptions(), "--table", "iocs=" + first, "--table", "iocs=" + second);

    assertThatThrownBy(() -> options.read(new PrintWriter(Writer.nullWriter())))
        .hasMessageContaining("iocs is given twice");
  }
}
