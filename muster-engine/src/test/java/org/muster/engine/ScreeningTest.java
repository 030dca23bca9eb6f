package org.muster.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.muster.engine.ForgedRows.firstText;
import static org.muster.engine.ForgedRows.lastField;
import static org.muster.engine.ForgedRows.repeatedRow;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.execution.Merged;
import org.muster.core.execution.Submission;
import org.muster.core.plan.Table;
import org.muster.core.plan.Type;
import org.muster.core.plan.checks.InvalidPlanException;
import org.muster.core.plan.checks.PlanChecker;
import org.muster.core.plan.checks.Queries;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.core.query.Query;
import org.muster.core.schema.Flow;
import org.muster.core.schema.IpAddress;
import org.muster.engine.rows.Rows;
import org.muster.store.batches.LogBatch;
import org.muster.testkit.synthetic.SyntheticQuestion;

/** One of three sites lies. The merge must name it, and equal the merge of the other two. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ScreeningTest {
  private static final int SITES = 3;
  private static final int LIAR = 1;
  private static final int SOURCES = 5_000;
  private static final String SPREAD = "SELECT src_ip, count(DISTINCT site) FROM flows GROUP BY 1";
  private static final String BYTES = "SELECT src_ip, sum(bytes) FROM flows GROUP BY 1";
  private static final String COUNT = "SELECT count(*) FROM flows";

  @AutoClose LocalPact pact;

  @BeforeAll
  void load(@TempDir Path directory) throws IOException {
    pact = new LocalPact(directory, SITES);
    long time = Queries.NOW.toEpochMilli() - 1;
    List<Flow> flows =
        IntStream.range(0, SOURCES)
            .mapToObj(IpAddress::ipv4)
            .map(source -> new Flow(time, 5, source, source, 1, 22, 6, 1, 40, 2))
            .toList();
    for (int site = 0; site < SITES; site++) {
      pact.store(site).append(LogBatch.of(Table.FLOWS, flows));
    }
  }

  @Test
  void aSiteCountsItselfExactlyOnce() {
    for (long sites : new long[] {-1000, 0, 2, 33}) {
      rejectsRows(SPREAD, lastField(sites));
      rejectsRows(
          new SyntheticQuestion.Flagship(900, 1, true, 100).sql(), rows -> everyCount(rows, sites));
    }
    rejectsRows(SPREAD, repeatedRow());
    rejectsRows(
        "SELECT length(host(src_ip)) * 0.01, count(DISTINCT site) FROM flows GROUP BY 1",
        repeatedRow());
    rejectsRows("SELECT count(*) FROM sites", lastField(2));
  }

  @Test
  void aSiteCannotSubtractFromTheOthers() {
    rejectsRows(COUNT, lastField(-1));
    rejectsRows(BYTES, lastField(-40));
    rejectsRows(BYTES, rows -> rows.vectors().getLast().setCarry(0, -1));
    rejectsRows("SELECT sum(bytes * 8 + packets) FROM flows", lastField(-1));
    rejectsRows("SELECT sum(CASE WHEN proto = 6 THEN 1 ELSE 0 END) FROM flows", lastField(-1));
    rejectsRows("SELECT sum((dst_port = 22)::integer) FROM flows", lastField(-1));
    rejectsRows("SELECT sum(abs(bytes - packets) + length(site)) FROM flows", lastField(-1));
    rejectsRows("SELECT sum(bytes::float8) FROM flows", lastField(Double.doubleToLongBits(-1)));
    rejectsRows(
        "SELECT sum(bytes::float8) FROM flows", lastField(Double.doubleToLongBits(Double.NaN)));
    rejectsRows("SELECT sum(bytes * 1.5) FROM flows", firstText("-1.0"));
  }

  @Test
  void aSiteCannotMakeACountOrATotalOverflow() {
    rejectsRows(COUNT, lastField(Long.MAX_VALUE));
    rejectsRows(BYTES, rows -> rows.vectors().getLast().setCarry(0, Long.MAX_VALUE));
  }

  @Test
  void aQuotientThatASiteWritesOutMustBeANumber() {
    String sql = "SELECT bytes::numeric / packets FROM flows";
    assertThat(Queries.of(sql).getPlan().getExchanges(0).getTypes(0).getDigits()).isTrue();
    rejectsRows(sql, firstText("x"));
  }

  @Test
  void aSiteSpeaksOnlyForItself() {
    rejectsRows("SELECT site, count(*) FROM flows GROUP BY 1", firstText("site-0000"));
    rejectsRows("SELECT kind FROM sites", firstText("hospital"));
    rejectsRows("SELECT site FROM sites", repeatedRow());
  }

  @Test
  void valuesMustBeOnesThatTheQuestionCanSelect() {
    rejectsRows("SELECT max(dst_port) FROM flows", lastField(65_536));
    rejectsRows("SELECT min(ts) FROM flows WHERE ts >= now() - INTERVAL '1' HOUR", lastField(0));
    rejectsRows(SPREAD, rows -> rows.vector(0).values()[0] = 5);
    rejectsRows(SPREAD, rows -> rows.vectors().getLast().setNull(0));
    // A second spelling of one address would let the site count itself twice.
    rejectsRows(SPREAD, rows -> rows.vector(1).values()[0] = 1);
    rejectsRows(SPREAD, rows -> rows.vector(2).values()[0] += 1L << 32);
  }

  @Test
  void aRepeatedKeyIsFoundWhereverItStands() {
    Query query = Queries.of(SPREAD);
    rejects(query, ScreeningTest::twice);

    rejects(query, honest -> honest.toBuilder().addBatches(honest.getBatches(0)).build());
  }

  @Test
  void aBatchMustBeWhatItClaims() {
    Query query = Queries.of(BYTES);
    for (long rows : new long[] {-1, 0, SOURCES - 1, SOURCES + 1, Long.MAX_VALUE}) {
      rejects(query, honest -> withBatch(honest, batch -> batch.setRows(rows)));
    }
    rejects(query, honest -> withBatch(honest, batch -> batch.setExchange(1)));
    rejects(query, honest -> honest.toBuilder().clearBatches().build());
  }

  /** Each of these is merged in another way: by ranges, by sorting, by DuckDB, or not at all. */
  @Test
  void damagedBytesNeverFailTheMerge() {
    Random random = new Random(1);
    for (String sql :
        List.of(
            BYTES,
            "SELECT site, subnet(src_ip, 28), max(host(dst_ip)) FROM flows GROUP BY 1, 2",
            "SELECT dst_port, sum(bytes * 1.5), avg(bytes::float8), min(ts) FROM flows GROUP BY 1",
            "SELECT src_ip, ts, ts::date, bytes > 1 FROM flows ORDER BY 1 LIMIT 50",
            "SELECT dst_ip, bytes FROM flows")) {
      Query query = Queries.of(sql);
      List<Submission> honest = submissions(query);
      for (int trial = 0; trial < 200; trial++) {
        byte[] data = honest.get(LIAR).rows().getBatches(0).getData().toByteArray();
        data[random.nextInt(Math.min(data.length, 100))] = (byte) random.nextInt();
        UnaryOperator<Bundle> damage =
            bundle -> withBatch(bundle, batch -> batch.setData(ByteString.copyFrom(data)));

        assertThat(pact.merge(query, withLie(honest, damage)).rejected().keySet())
            .isSubsetOf(honest.get(LIAR).site());
      }
    }
  }

  @Test
  void aFalseClaimThatAColumnHasNoNullsRejectsNobody() {
    acceptsAll(
        "SELECT nullif(dst_port, 22), count(*) FROM flows GROUP BY 1", Type.Builder::clearNullable);
  }

  @Test
  void aFalseClaimThatATextIsANumberRejectsNobody() {
    acceptsAll(
        "SELECT host(src_ip), count(*) FROM flows GROUP BY 1",
        type -> type.setDigits(type.getKind() == Type.Kind.TEXT));
  }

  @Test
  void aTypeThatMakesDistinctKeysEqualRejectsNobody() {
    acceptsAll(
        "SELECT length(host(src_ip)) * 0.01, count(*) FROM flows GROUP BY 1",
        type -> type.setScale(0));
  }

  /** Otherwise one member could count as ten of the sites that have seen an address. */
  @Test
  void noClaimAboutAnAddressExcusesARepeatOfIt() {
    Query.Builder forged = Queries.of(SPREAD).toBuilder();
    forged.getPlanBuilder().getExchangesBuilder(0).getTypesBuilder(0).setScale(1);

    assertThatThrownBy(() -> PlanChecker.check(forged.getPlan()))
        .isInstanceOf(InvalidPlanException.class);
    rejects(forged.build(), ScreeningTest::twice);
  }

  private static Bundle twice(Bundle honest) {
    Batch once = honest.getBatches(0);
    Batch.Builder batch =
        once.toBuilder().setData(once.getData().concat(once.getData())).setRows(2 * SOURCES);
    return honest.toBuilder().setBatches(0, batch).build();
  }

  /** The asker misdeclares the types that the sites send, in a way that passes the plan's check. */
  private void acceptsAll(String sql, Consumer<Type.Builder> misdeclare) {
    Query.Builder forged = Queries.of(sql).toBuilder();
    forged.getPlanBuilder().getExchangesBuilder(0).getTypesBuilderList().forEach(misdeclare);
    Query query = forged.build();
    assertThat(query).isNotEqualTo(Queries.of(sql));
    PlanChecker.check(query.getPlan());
    assertThat(pact.merge(query, submissions(query)).rejected()).isEmpty();
  }

  private static void everyCount(Rows rows, long value) {
    rows.vectors().stream()
        .filter(vector -> vector.value(0) == 1 && vector.isConstant())
        .forEach(vector -> vector.values()[0] = value);
  }

  private void rejectsRows(String sql, Consumer<Rows> edit) {
    Query query = Queries.of(sql).toBuilder().setSql(sql).build();
    rejects(query, honest -> ForgedRows.edit(query.getPlan(), honest, edit));
  }

  private void rejects(Query query, UnaryOperator<Bundle> lie) {
    List<Submission> others = new ArrayList<>(submissions(query));
    assertThat(pact.merge(query, others).rejected()).as(query.getSql()).isEmpty();

    Merged merged = pact.merge(query, withLie(others, lie));
    assertThat(merged.rejected()).as(query.getSql()).containsOnlyKeys(others.remove(LIAR).site());
    assertThat(merged.rows()).as(query.getSql()).isEqualTo(pact.merge(query, others).rows());
  }

  private List<Submission> submissions(Query query) {
    return IntStream.range(0, SITES).mapToObj(site -> pact.submission(site, query)).toList();
  }

  private static List<Submission> withLie(List<Submission> honest, UnaryOperator<Bundle> lie) {
    List<Submission> all = new ArrayList<>(honest);
    Submission own = all.get(LIAR);
    all.set(LIAR, new Submission(own.site(), own.kind(), own.region(), lie.apply(own.rows())));
    return all;
  }

  private static Bundle withBatch(Bundle bundle, UnaryOperator<Batch.Builder> change) {
    return bundle.toBuilder().setBatches(0, change.apply(bundle.getBatches(0).toBuilder())).build();
  }
}
