package org.muster.peer.configuration;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.ingest.ExporterSettings;

class ConfigurationFileTest {
  private static final String SMALLEST =
      """
      site = "st-mary"
      state_dir = "state"
      networks = ["10.0.0.0/8", "2001:db8::/32"]
      [identity]
      key = "site.key"
      charter = "/etc/muster/charter"
      [links]
      listen = "[::]:7400"
      contacts = ["a.example:7400", "b.example:7400"]
      [api]
      listen = "127.0.0.1:8400"
      token_sha256 = "00"
      """;

  @TempDir Path folder;

  @Test
  void whatIsWrittenIsCommentedAndReadsBackTheSame() throws IOException {
    SiteConfiguration configuration = read(SMALLEST);
    assertThat(configuration.stateDir()).isEqualTo(folder.resolve("state"));

    Path copy = folder.resolve("copy.toml");
    ConfigurationFile.write(copy, configuration);
    assertThat(ConfigurationFile.read(copy)).isEqualTo(configuration);
    assertThat(copy).content().contains("# Where the process writes its ID.\n# pid_file =\n");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          key = "site.key" | ''                       | set identity.key. The site's private key.
          contacts         | contcts                  | there is no setting links.contcts
          127.0.0.1:8400   | 127.0.0.1                | api.listen: give a host and a port
          10.0.0.0/8       | 10.0.0.1/8               | networks: '10.0.0.1/8' has bits set
          [links]          | [links                   | line 7
          contacts =       | uplink_megabits = "a" #  | links.uplink_megabits has a value of the wrong kind
          """)
  void aMistakeIsNamed(String right, String wrong, String complaint) {
    assertThatIOException()
        .isThrownBy(() -> read(SMALLEST.replace(right, wrong)))
        .withMessageContainingAll("site.toml", complaint)
        .withMessageNotContaining("\n");
  }

  /** A template leaves such a value where its variable was not set. */
  @ParameterizedTest
  @CsvSource({
    "retention, days, ''",
    "retention, gigabytes, ' '",
    "policy, mask, ''",
    "policy, audit_megabytes, ''"
  })
  void anEmptyValueIsNotTakenForTheDefault(String section, String setting, String value) {
    assertThatIOException()
        .isThrownBy(() -> read(SMALLEST + "[%s]\n%s = \"%s\"".formatted(section, setting, value)))
        .withMessageContaining(section + "." + setting + " has a value of the wrong kind");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "retention.days = 'null'",
        "retention.gigabytes = ' null '",
        "policy.mask = 'null'",
        "policy.per_hour = ''",
        "policy.columns = ''",
        "policy.per_query = { disclosed_rows = 'null' }",
        "retention = ''",
        "context.databases = ''",
        "sources = ''",
        "sources = ['']",
        "sources = [{ format = 'zeek', listen = '127.0.0.1:514', allow = '' }]"
      })
  void norIsAnyOtherTextThatTheParserReadsAsNoValue(String line) {
    assertThatIOException()
        .isThrownBy(() -> read(line + "\n" + SMALLEST))
        .withMessageContaining("has a value of the wrong kind");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "listen = '0.0.0.0:514'",
        "listen = '[::]:514'",
        "listen = '192.0.2.1:514'\nallow = []"
      })
  void aListenerBeyondLoopbackMustSayWhoMaySend(String source) {
    assertThatIOException()
        .isThrownBy(() -> read(SMALLEST + "[[sources]]\nformat = 'pf'\n" + source))
        .withMessageContaining("allow = [");
  }

  @Test
  void anExportersSettingsAreReadAndWritten() throws IOException {
    String source =
        """
        [[sources]]
        format = "netflow"
        listen = "0.0.0.0:2055"
        allow = ["2001:db8::/32"]
        [[sources.exporters]]
        address = "2001:db8::1"
        sampling = 1000
        out_counters = "repeat"
        """;
    SiteConfiguration configuration = read(SMALLEST + source);
    assertThat(
            requireNonNull(configuration.sources()).getFirst().senders().of("2001:db8:0:0:0:0:0:1"))
        .isEqualTo(ExporterSettings.parse("repeat", "1000", null, null, null));
    Path copy = folder.resolve("copy.toml");
    ConfigurationFile.write(copy, configuration);
    assertThat(ConfigurationFile.read(copy)).isEqualTo(configuration);
    assertThatIOException()
        .isThrownBy(() -> read(SMALLEST + source.replace("1000", "0")))
        .withMessageContaining("sampling must be");
  }

  private SiteConfiguration read(String text) throws IOException {
    return ConfigurationFile.read(Files.writeString(folder.resolve("site.toml"), text));
  }
}
