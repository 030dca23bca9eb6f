package org.muster.data.ingest.lines;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.muster.data.ingest.Findings;
import org.muster.data.ingest.files.LogFormat;

/** Variants and damage that the sample files do not have. */
class LineParsersTest {
  @ParameterizedTest(name = "{1}")
  @CsvFileSource(resources = "lines.txt", delimiter = '|', quoteCharacter = '`')
  void parses(String format, String line, String expected) {
    Findings found = new Findings();
    LogFormat.named(format).newParser("list", Findings.OPTIONS).accept(line, () -> "here", found);
    String outcome =
        String.join(" ", found.lines())
            + String.join(" ", found.problems).replaceAll(".*\\(|\\)", "")
            + "skipped".repeat(found.skipped);
    assertThat(outcome).isEqualTo(expected);
  }
}
