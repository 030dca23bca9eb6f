package org.muster.engine.rows.packing;

import com.google.common.collect.Iterators;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.RowSink;
import org.muster.engine.rows.RowSource;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.RunRoom;

/** All that some bundles hold of one exchange. Rows are unpacked only as they are read. */
public final class Batches implements RowSource {
  /** Sees the pages of each batch on their way to the reader, and may stop it by throwing. */
  public interface Inspector {
    Inspector NONE = (_, pages) -> pages;

    Iterator<Rows> inspect(Batch batch, Iterator<Rows> pages);
  }

  private final List<Field> fields;
  private final List<Batch> batches;
  private final Inspector inspector;

  public Batches(List<Field> fields, List<Batch> batches) {
    this(fields, batches, Inspector.NONE);
  }

  private Batches(List<Field> fields, List<Batch> batches, Inspector inspector) {
    this.inspector = inspector;
    this.fields = fields;
    this.batches = batches;
  }

  public static Batches of(int exchange, List<Field> fields, List<Bundle> bundles) {
    return new Batches(
        fields,
        bundles.stream()
            .flatMap(bundle -> bundle.getBatchesList().stream())
            .filter(batch -> batch.getExchange() == exchange)
            .toList());
  }

  public static Bundle bundle(List<Batch> batches) {
    return Bundle.newBuilder().addAllBatches(batches).build();
  }

  public Batches inspectedBy(Inspector other) {
    return new Batches(fields, batches, other);
  }

  @Override
  public long count() {
    return batches.stream().mapToLong(Batch::getRows).sum();
  }

  @Override
  public Iterator<Rows> read() {
    Rows page = Rows.empty(fields);
    NumberPacking packing = new NumberPacking();
    return Iterators.concat(
        Iterators.transform(batches.iterator(), batch -> pages(batch, page, packing)));
  }

  /** Whether a {@link HashPartitioner} has dealt all the rows into buckets. */
  public boolean areInBuckets() {
    return batches.stream().allMatch(Batch::hasBucket);
  }

  public List<Batch> list() {
    return batches;
  }

  public List<Field> fields() {
    return fields;
  }

  /** The pages of each batch, for reading them side by side. */
  public List<Iterator<Rows>> readEach() {
    NumberPacking packing = new NumberPacking();
    return batches.stream().map(batch -> pages(batch, Rows.empty(fields), packing)).toList();
  }

  /**
   * Tells each field's listener of the texts in every page, without unpacking any rows.
   *
   * @return false as soon as a listener refuses a text
   */
  public boolean findTexts(List<? extends Predicate<String>> ofFields) {
    Rows page = Rows.empty(fields);
    NumberPacking packing = new NumberPacking();
    return batches.stream()
        .allMatch(batch -> new BatchReader(page, packing, batch).findTexts(ofFields));
  }

  /** Hands over the rows in runs of about this many bytes. */
  public void copyTo(RowSink sink, long runBytes) {
    long rowBytes = (long) Long.BYTES * fields.size();
    long wanted = Math.clamp(count(), 0, runBytes / rowBytes + BatchWriter.PAGE_ROWS);
    try (RunRoom room = new RunRoom()) {
      int capacity = (int) (room.fit(wanted * rowBytes) / rowBytes);
      for (Iterator<Rows> pages = read(); pages.hasNext(); ) {
        Rows run = Rows.empty(fields);
        run.vectors().forEach(vector -> vector.reserve(capacity));
        do {
          run.append(pages.next());
        } while (pages.hasNext() && run.size() + BatchWriter.PAGE_ROWS <= capacity);
        sink.accept(run);
      }
    }
  }

  private Iterator<Rows> pages(Batch batch, Rows page, NumberPacking packing) {
    return inspector.inspect(batch, new BatchReader(page, packing, batch));
  }
}
