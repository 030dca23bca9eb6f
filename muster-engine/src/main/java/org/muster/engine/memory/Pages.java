package org.muster.engine.memory;

import java.util.Iterator;
import org.muster.engine.memory.expressions.Page;

/** The rows of a pipeline's source that meet its conditions. They can be read more than once. */
sealed interface Pages permits RunPages, StoredPages {
  /** Throws {@link org.muster.engine.rows.Fallback} if the rows are not in memory. */
  static Pages of(Pipeline pipeline, Resources resources) {
    return switch (pipeline.source()) {
      case Pipeline.Held held ->
          new RunPages(held.types(), held.rows(), pipeline.conditions(), resources);
      case Pipeline.Streamed streamed ->
          new RunPages(streamed.types(), streamed.rows(), pipeline.conditions(), resources);
      case Pairs pairs ->
          new RunPages(pairs.types(), pairs::read, pipeline.conditions(), resources);
      case Pipeline.Stored stored -> new StoredPages(stored, pipeline.conditions(), resources);
    };
  }

  /** No page is empty, and each is overwritten by the next. */
  Iterator<Page> read();
}
