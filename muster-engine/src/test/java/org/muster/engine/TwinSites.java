package org.muster.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.muster.core.masking.Pseudonyms;
import org.muster.core.plan.Type;
import org.muster.core.query.Contribution;
import org.muster.core.query.Query;
import org.muster.engine.rows.Fallback;
import org.muster.sql.Planner;
import org.muster.testkit.synthetic.Batch;
import org.muster.testkit.synthetic.BatchText;
import org.muster.testkit.synthetic.Feeder;
import org.muster.testkit.synthetic.LogDesign;
import org.muster.testkit.synthetic.SiteLogs;

/**
 * Two sites that hold the same masked logs. One has no memory, so DuckDB does all of its work. They
 * must send the same bytes, or both fail.
 */
final class TwinSites implements AutoCloseable {
  final LocalPact inMemory;
  final LocalPact inDuckDb;
  private final SiteLogs logs;
  private long nowMillis;

  TwinSites(Path directory, LogDesign design, int number, long memoryBytes) throws IOException {
    logs = design.site(number);
    nowMillis = design.originMillis();
    String name = "site-%04d".formatted(number);
    Pseudonyms pseudonyms = new Pseudonyms(name.getBytes(UTF_8), logs.networks());
    List<SiteProfile> site = List.of(new SiteProfile(name, "isp", "eu", pseudonyms));
    inMemory = new LocalPact(directory.resolve("memory"), site, memoryBytes);
    inDuckDb = new LocalPact(directory.resolve("duckdb"), site, 0);
    for (LocalPact pact : List.of(inMemory, inDuckDb)) {
      Feeder.start(pact.store(0), design, name).close();
    }
  }

  Contribution agreed(String sql) {
    Query query =
        Query.newBuilder()
            .setPlan(new Planner().plan(sql, Instant.ofEpochMilli(nowMillis)))
            .build();
    Contribution expected = inDuckDb.contribute(0, query);
    Contribution actual = inMemory.contribute(0, query);
    boolean sendsDoubles =
        query.getPlan().getExchangesList().stream()
            .filter(exchange -> exchange.getStage() == 0)
            .flatMap(exchange -> exchange.getTypesList().stream())
            .anyMatch(type -> type.getKind() == Type.Kind.DOUBLE);
    // The value that an error quotes, and the last bits of a sum of doubles, depend on the rows'
    // order.
    boolean same =
        (expected.hasFailure() || sendsDoubles)
            ? actual.hasFailure() == expected.hasFailure()
                && rowCounts(actual).equals(rowCounts(expected))
            : actual.equals(expected);
    assertThat(same)
        .as("the engines agree on %s (%s and %s rows)", sql, rowCounts(expected), rowCounts(actual))
        .isTrue();
    return expected;
  }

  static List<Long> rowCounts(Contribution contribution) {
    return contribution.getRows().getBundle().getBatchesList().stream()
        .map(batch -> batch.getRows())
        .toList();
  }

  void ingestFor(long millis) throws IOException {
    nowMillis += millis;
    for (LocalPact pact : List.of(inMemory, inDuckDb)) {
      while (true) {
        Batch batch = logs.batch(pact.store(0).head().sequence() + 1);
        if (logs.dueMillis(batch) > nowMillis) {
          break;
        }
        byte[] csv = BatchText.csv(logs, batch).getBytes(UTF_8);
        pact.store(0).appendCsv(batch.table(), new ByteArrayInputStream(csv), null);
      }
    }
  }

  Multiset<Fallback.Reason> fallbacksOf(String sql) {
    Multiset<Fallback.Reason> before = fallbacks();
    long plans = inMemory.engine(0).planCounts().plans();
    agreed(sql);
    assertThat(inMemory.engine(0).planCounts().plans()).isEqualTo(plans + 1);
    return Multisets.difference(fallbacks(), before);
  }

  private Multiset<Fallback.Reason> fallbacks() {
    Multiset<Fallback.Reason> all = HashMultiset.create();
    for (Fallback.Reason reason : Fallback.Reason.values()) {
      all.add(reason, (int) inMemory.engine(0).planCounts().fallbacks(reason));
    }
    return all;
  }

  @Override
  public void close() {
    inMemory.close();
    inDuckDb.close();
  }
}
