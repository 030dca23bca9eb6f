package org.muster.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.apache.commons.io.file.PathUtils;
import org.muster.core.plan.Table;
import org.muster.core.query.CoveredSite;
import org.muster.core.schema.Row;
import org.muster.store.SampleRows;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;
import org.muster.store.segments.Period;

/**
 * The one test for every way of getting logs in. A seeded history says what {@link #happened} on
 * the network, and delivers it to the site in any way that it likes. Then the stored rows must
 * equal the true ones, or a gap must cover each difference. See journal/one-test-for-ingest.md.
 */
public final class SiteHistory implements Closeable {
  /** Only these gaps excuse a stored row that never happened. Any gap excuses a missing one. */
  private static final Set<String> DOUBTS =
      Set.of(
          "possibly_repeated", "possibly_cut", "assumed_direction", "assumed_time", "assumed_rate");

  private final Path top;
  private final long seed;
  private final Random random;
  private final Multiset<Row> truth = HashMultiset.create();
  private final List<String> steps = new ArrayList<>();
  private SiteStore store;
  private int crashes;

  /**
   * @param top a folder in which the store's files may be made
   */
  public SiteHistory(Path top, long seed) throws IOException {
    this.top = top;
    this.seed = seed;
    // Random's first numbers are nearly the same for neighbouring seeds.
    random = new Random(new SplittableRandom(seed).nextLong());
    store = SiteStore.open(storeFolder(), "site");
  }

  /** The seeds from 1. {@code -Dhistories.seeds=N} runs more, and {@code .first} skips some. */
  public static LongStream seeds(int usually) {
    return LongStream.rangeClosed(
        Long.getLong("histories.first", 1), Long.getLong("histories.seeds", usually));
  }

  public Random random() {
    return random;
  }

  /** It is another object after each restart or crash. */
  public SiteStore store() {
    return store;
  }

  /** Adds a step to the story that a failure prints. */
  public void note(String step) {
    steps.add(step);
  }

  /** Adds a row that a perfect site would store, with every column as it would be stored. */
  public void happened(Row row) {
    truth.add(row);
  }

  /** Closes the sources and the store in good order, and opens the store again. */
  public void restart(Closeable sources) throws IOException {
    note("restart");
    sources.close();
    store.close();
    store = SiteStore.open(storeFolder(), "site");
  }

  /** Goes on with the store's files as a kill would leave them. What closing stores is lost. */
  public void crash(Closeable sources) throws IOException {
    note("crash");
    Path before = storeFolder();
    crashes++;
    PathUtils.copyDirectory(before, Files.createDirectory(storeFolder()));
    sources.close();
    store.close();
    PathUtils.deleteDirectory(before);
    store = SiteStore.open(storeFolder(), "site");
  }

  /** For an ordinary history: the site has just the true rows, and no gap but of these causes. */
  public void assertExact(String... allowedCauses) throws IOException, SQLException {
    try (Snapshot snapshot = store.pin()) {
      Multiset<Row> stored = HashMultiset.create(SampleRows.logs(snapshot));
      assertThat(Multisets.difference(stored, truth)).as("untrue rows in %s", this).isEmpty();
      assertThat(Multisets.difference(truth, stored)).as("missing rows in %s", this).isEmpty();
      assertThat(
              causes(snapshot, Map.of(Table.FLOWS, Period.ALWAYS, Table.FIREWALL, Period.ALWAYS)))
          .as("gaps in %s", this)
          .isSubsetOf(allowedCauses);
    }
  }

  /** For any history: a question about the time of a missing or untrue row is told of a gap. */
  public void assertExactOrCovered() throws IOException, SQLException {
    try (Snapshot snapshot = store.pin()) {
      Multiset<Row> stored = HashMultiset.create(SampleRows.logs(snapshot));
      for (Row row : Multisets.difference(truth, stored).elementSet()) {
        assertThat(causesAt(snapshot, row)).as("gaps for missing %s in %s", row, this).isNotEmpty();
      }
      for (Row row : Multisets.difference(stored, truth).elementSet()) {
        assertThat(causesAt(snapshot, row))
            .as("doubts for untrue %s in %s", row, this)
            .containsAnyElementsOf(DOUBTS);
      }
    }
  }

  private static List<String> causesAt(Snapshot snapshot, Row row) throws SQLException {
    long micros = 1_000 * (row.values().getFirst() instanceof Long millis ? millis : 0);
    return causes(snapshot, Map.of(row.table(), new Period(micros, micros + 1_000)));
  }

  private static List<String> causes(Snapshot snapshot, Map<Table, Period> windows)
      throws SQLException {
    return snapshot.covered(() -> windows).getGapsList().stream()
        .map(CoveredSite.Gap::getCause)
        .toList();
  }

  private Path storeFolder() {
    return top.resolve("store" + crashes);
  }

  @Override
  public String toString() {
    return "seed " + seed + " " + steps;
  }

  @Override
  public void close() throws IOException {
    store.close();
  }
}
