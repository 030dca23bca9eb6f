package org.muster.peer.postgres.statement;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import org.muster.client.Answer;
import org.muster.peer.api.LocalAnswer;

/** All the pages of a local answer as one table. Only one page is in memory at a time. */
final class PagedRows implements JsonTable {
  private final LocalAnswer pages;
  private final int count;
  private final long bytes;
  private PackedRows page;
  private int firstOfPage;

  PagedRows(LocalAnswer pages) {
    this.pages = pages;
    this.count = Math.toIntExact(pages.rowsBefore(pages.pageCount()));
    this.page = read(pages, 0);
    this.bytes = page.bytes();
  }

  @Override
  public Answer answer() {
    return page.answer();
  }

  @Override
  public int count() {
    return count;
  }

  @Override
  public long bytes() {
    return bytes;
  }

  @Override
  public JsonNode row(int index) {
    if (index < firstOfPage || index >= firstOfPage + page.count()) {
      Objects.checkIndex(index, count);
      int number = 0;
      while (pages.rowsBefore(number + 1) <= index) {
        number++;
      }
      page = read(pages, number);
      firstOfPage = (int) pages.rowsBefore(number);
    }
    return page.row(index - firstOfPage);
  }

  private static PackedRows read(LocalAnswer pages, int number) {
    try {
      return PackedRows.parse(pages.read(number));
    } catch (IOException malformed) {
      throw new UncheckedIOException(malformed);
    }
  }
}
