package org.muster.ingest.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlocklistFeedTest {
  @ParameterizedTest
  @ValueSource(strings = {"/feeds/s3cret", "/s3cret.txt", "/s3cret/drop.txt", "/drop?key=s3cret"})
  void aListIsNamedAfterNoPartOfItsUrlThatCanHoldAKey(String rest) {
    URI url = URI.create("https://feeds.example.org" + rest);
    Path copy = new BlocklistFeed(url, Duration.ofHours(1), Path.of("feeds")).copy();

    assertThat(copy).hasFileName("feeds.example.org");
    assertThat(copy.toString()).doesNotContain("s3cret");
  }
}
