package org.muster.engine.memory;

import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.muster.engine.memory.expressions.Interpreter;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.rows.Bounds;
import org.muster.engine.rows.Heap;

/** The rows of a pipeline's source that meet its conditions. They can be read more than once. */
sealed interface Pages extends RangeReader permits RunPages, StoredPages {
  /** Throws {@link org.muster.engine.rows.Fallback} if the rows are not in memory. */
  static Pages of(Pipeline pipeline, Resources resources) {
    return of(pipeline, List.of(), resources);
  }

  /**
   * The same, for a reader that gains if they are {@link #sortedBy} any of some of the source's
   * columns of addresses. They may still come in another order.
   */
  static Pages of(Pipeline pipeline, List<Integer> wanted, Resources resources) {
    return switch (pipeline.source()) {
      case Pipeline.Computed computed ->
          new RunPages(
              computed.types(), computed::runs, computed::count, pipeline.conditions(), resources);
      case Pipeline.Streamed streamed ->
          new RunPages(streamed.types(), streamed.rows(), pipeline.conditions(), resources);
      case Pipeline.Encoded encoded ->
          new RunPages(encoded.inOrderOfAny(wanted), pipeline.conditions(), resources);
      case Pipeline.Stored stored ->
          new StoredPages(stored, pipeline.conditions(), wanted, resources);
    };
  }

  /** Present if the source is a {@link CodedSource}. */
  Optional<CodedRows> coded();

  /** For expressions over the source of the pipeline whose pages these are. */
  default Interpreter interpreter(Pipeline pipeline, Heap heap) {
    return coded()
        .map(CodedRows::interpreter)
        .orElseGet(() -> new Interpreter(pipeline.source().types(), heap));
  }

  /** An upper bound on the number of rows. */
  long mostRows();

  /** The column of addresses by whose codes the rows can be read in ranges. */
  Optional<Integer> sortedBy();

  /** Whether a reading for a sieve costs little more than a scan. */
  default boolean canSift() {
    return true;
  }

  /** The rows that the sieve wants, and perhaps others. */
  default Iterator<Page> readAtLeast(CodeSieve wanted) {
    return read();
  }

  /** For a column of whole numbers, if they are known without reading it. */
  default Optional<Bounds> boundsOf(int column) {
    return Optional.empty();
  }

  /** No page is empty, and each is overwritten by the next. */
  Iterator<Page> read();

  /**
   * The same, from the newest if so asked and if the rows have an age. Leaders by time then come
   * early.
   */
  default Iterator<Page> read(boolean newestFirst) {
    return read();
  }
}
