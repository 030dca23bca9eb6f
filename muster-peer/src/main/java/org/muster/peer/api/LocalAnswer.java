package org.muster.peer.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import org.muster.core.query.Query;
import org.muster.core.runtime.SpilledBytes;
import org.muster.engine.OwnRows;
import org.muster.engine.rows.JsonPages;
import org.muster.protocol.answers.AnswerJson;

/** The rows of a local question, in pages. They are of one snapshot, and are stored nowhere. */
public record LocalAnswer(Query query, OwnRows rows) {
  public int pageCount() {
    return rows.pages().size();
  }

  /** How many rows the pages before this one have. */
  public long rowsBefore(int page) {
    return rows.pages().stream().limit(page).mapToLong(JsonPages.Page::rows).sum();
  }

  /** One page, in the form of an answer without an ID. It may wait for the disk. */
  public ByteString read(int page) {
    byte[] json = SpilledBytes.toArray(rows.pages().get(page).json());
    String head = "{\"local\":true,\"total_rows\":" + rowsBefore(pageCount()) + ",";
    return ByteString.copyFromUtf8(head)
        .concat(
            AnswerJson.writeUnsigned(query, rows.snapshot(), UnsafeByteOperations.unsafeWrap(json))
                .substring(1));
  }

  long bytes() {
    return rows.pages().stream().mapToLong(page -> page.json().size()).sum();
  }
}
