package org.muster.engine.run;

import com.google.common.math.LongMath;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.muster.core.masking.MaskedBlocklist;
import org.muster.core.masking.Pseudonyms;
import org.muster.core.plan.Column;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Scan;
import org.muster.core.plan.Table;
import org.muster.core.plan.Type;
import org.muster.core.query.LookUps;
import org.muster.core.schema.Schema;
import org.muster.engine.memory.TableCopy;
import org.muster.engine.physical.Inputs;
import org.muster.engine.physical.Target;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.RowSink;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.operators.Masking;
import org.muster.store.reading.HeldBatch;
import org.muster.store.segments.Period;

/**
 * Reads one table of a site's snapshot, for the copy in memory. The rows are masked here, once, so
 * the queries that read the copy pay nothing for it and cannot get round it.
 */
record SnapshotReader(SiteData site, Table table, Plan plan) implements TableCopy.Reader {
  @Override
  public void overtaken() {
    if (site.mayMoveOn()) {
      throw new Overtaken();
    }
  }

  @Override
  public boolean isLookUp() {
    return LookUps.isLookUp(plan);
  }

  @Override
  public void readSpan(long fromMicros, long untilMicros, RowSink sink) throws SQLException {
    if (site.snapshot().head().sequence() > 0) {
      read(new Period(fromMicros, untilMicros), 0, masked(sink));
    }
  }

  /** A statement costs milliseconds however few rows it gives, and more as the history grows. */
  @Override
  public void readBatchesAfter(long sequence, long fromMicros, RowSink sink) throws SQLException {
    Optional<List<HeldBatch>> held = site.snapshot().batchesAfter(table, sequence);
    if (held.isEmpty()) {
      read(new Period(fromMicros, Long.MAX_VALUE), sequence, masked(sink));
      return;
    }
    long retainedFromMillis = site.snapshot().head().retainedFromMillis();
    int time = Schema.definition(table).storedTime().orElseThrow();
    int timeField = Field.positions(types(), List.of(time))[0];
    Rows rows = Rows.empty(Field.of(types()));
    for (HeldBatch batch : held.get()) {

      append(batch, rows);
    }
    long[] times = rows.vector(timeField).values();
    long earliest = Math.max(fromMicros, LongMath.saturatedMultiply(retainedFromMillis, 1000));
    int[] picks = new int[rows.size()];
    int kept = 0;
    for (int row = 0; row < picks.length; row++) {
      picks[kept] = row;
      kept += times[row] >= earliest ? 1 : 0;
    }
    if (kept > 0) {
      masked(sink).accept(kept == picks.length ? rows : rows.pick(picks, kept));
    }
  }

  @Override
  public boolean reachesBefore(long micros) throws SQLException {
    boolean[] reaches = {false};
    site.snapshot()
        .read(
            reader ->
                reaches[0] = reader.oldestMillis(table).orElse(Long.MAX_VALUE) < micros / 1000);
    return reaches[0];
  }

  /** For the blocklist, whose first column is its network. */
  MaskedBlocklist blocklist() throws SQLException {
    MaskedBlocklist blocklist = new MaskedBlocklist(site.pseudonyms());
    if (site.snapshot().head().blocklistSequence() > 0) {
      read(
          Period.ALWAYS,
          0,
          run ->
              IntStream.range(0, run.size())
                  .forEach(row -> blocklist.add(Masking.networkAt(run.vectors(), row))));
    }
    return blocklist;
  }

  private static void append(HeldBatch batch, Rows rows) {
    int first = rows.size();
    rows.vectors().forEach(vector -> vector.grow(batch.rows()));
    batch.copy(rows.vectors().stream().map(Vector::values).toArray(long[][]::new), first);
    for (int field = 0; field < rows.vectors().size(); field++) {
      Vector target = rows.vector(field);
      batch.forEachNull(field, row -> target.setNull(first + row));
      if (target.field() == Field.VARCHAR) {
        target.translateTexts(batch.texts(), first);
      }
    }
  }

  private void read(Period period, long afterBatch, RowSink sink) throws SQLException {
    List<Type> types = types();
    Scan.Builder scan = Scan.newBuilder().setTable(table);
    IntStream.rangeClosed(1, types.size()).forEach(scan::addColumns);
    List<Target> targets =
        List.of(new Target(Relation.newBuilder().setScan(scan).build(), types, sink));
    site.snapshot()
        .read(
            reader ->
                new StoreStatement(reader, new Inputs(), period, afterBatch)
                    .run(site, Pseudonyms.NONE, List.of(), targets));
  }

  private RowSink masked(RowSink sink) {
    return Masking.before(sink, Schema.ingestedColumns(table), site.pseudonyms());
  }

  private List<Type> types() {
    return Schema.ingestedColumns(table).stream().map(Column::getType).toList();
  }
}
