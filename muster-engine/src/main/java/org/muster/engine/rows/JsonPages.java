package org.muster.engine.rows;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.muster.core.plan.Type;
import org.muster.core.runtime.Interruption;

/** Writes any number of rows as JSON arrays, none of which is larger than an answer may be. */
public final class JsonPages implements RowSink {
  /** The pages of one question may take this much of the disk. */
  public static final long MOST_BYTES = 2L << 30;

  /** Moves bytes from the heap to the disk. */
  public interface Shelf {
    ByteString put(ByteString bytes) throws IOException;
  }

  /** One JSON array of rows. It may be on the disk, so read it through {@code SpilledBytes}. */
  public record Page(int rows, ByteString json) {}

  private final List<Type> types;
  private final Shelf shelf;
  private final List<Page> pages = new ArrayList<>();
  private JsonRows open;
  private int rows;
  private long bytes;

  public JsonPages(List<Type> types, Shelf shelf) {
    this.types = types;
    this.shelf = shelf;
    this.open = new JsonRows(types);
  }

  @Override
  public void accept(Rows run) {
    for (int row = 0; row < run.size(); row++) {
      if (open.isFull()) {
        turnPage();
      }
      open.accept(run, row, row + 1);
      rows++;
    }
  }

  /** There is always a page. If it is the only one, it has not touched the disk. */
  public List<Page> finish() {
    if (pages.isEmpty()) {
      return List.of(new Page(rows, open.finish()));
    }
    turnPage();
    return List.copyOf(pages);
  }

  private void turnPage() {
    Interruption.check();
    ByteString json = open.finish();
    bytes += json.size();
    if (bytes > MOST_BYTES) {
      throw new QueryException(
          "the rows take more than %d GB; ask for a shorter window at a time"
              .formatted(MOST_BYTES >> 30));
    }
    try {
      pages.add(new Page(rows, shelf.put(json)));
    } catch (IOException full) {
      throw new QueryException("the pages cannot be kept: " + full.getMessage());
    }
    open = new JsonRows(types);
    rows = 0;
  }
}
