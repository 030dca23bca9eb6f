package org.muster.engine.memory;

import java.util.Iterator;
import java.util.Optional;
import org.muster.engine.memory.expressions.Page;

/** The rows of a pipeline's source that meet its conditions. They can be read more than once. */
sealed interface Pages permits RunPages, StoredPages {
  /** Throws {@link org.muster.engine.rows.Fallback} if the rows are not in memory. */
  static Pages of(Pipeline pipeline, Resources resources) {
    return switch (pipeline.source()) {
      case Pipeline.Computed computed ->
          new RunPages(computed.types(), computed::runs, pipeline.conditions(), resources);
      case Pipeline.Streamed streamed ->
          new RunPages(streamed.types(), streamed.rows(), pipeline.conditions(), resources);
      case Pipeline.Encoded encoded -> new RunPages(encoded, pipeline.conditions(), resources);
      case Pipeline.Stored stored -> new StoredPages(stored, pipeline.conditions(), resources);
    };
  }

  /** Present if the source is a {@link CodedSource}. */
  Optional<CodedRows> coded();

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
