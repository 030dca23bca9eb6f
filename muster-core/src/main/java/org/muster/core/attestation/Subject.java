package org.muster.core.attestation;

import java.util.HexFormat;
import java.util.List;
import org.muster.core.plan.ListReference;
import org.muster.core.query.Audience;
import org.muster.core.query.Query;

/**
 * The fields that identify a question in its answer. Every signature covers them, so that it cannot
 * be reused for another question.
 *
 * @param format of the answer's text. It is signed, so that an answer cannot pass for an earlier
 *     release's, of which less was
 */
public record Subject(
    long key,
    String askingSite,
    long asOfMillis,
    String sql,
    List<UsedList> lists,
    Audience audience,
    int format) {
  /** Up to release 0.4.0 nobody signed the columns, the warnings or a site's late records. */
  public static final int PARTLY_SIGNED = 1;

  private static final int WHOLLY_SIGNED = 2;

  /** An attached list that the question read. */
  public record UsedList(String name, int rows, String sha256) {
    public static UsedList of(ListReference list) {
      return new UsedList(
          list.getName(), list.getRows(), HexFormat.of().formatHex(list.getDigest().toByteArray()));
    }
  }

  public static Subject of(Query query) {
    return of(query, WHOLLY_SIGNED);
  }

  public static Subject of(Query query, int format) {
    List<ListReference> lists = query.getPlan().getListsList();
    return new Subject(
        query.getKey(),
        query.getAskingSite(),
        query.getAsOfMillis(),
        query.getSql(),
        lists.isEmpty() ? List.of() : lists.stream().map(UsedList::of).toList(),
        Audience.of(query),
        format);
  }

  public boolean isWhollySigned() {
    return format >= WHOLLY_SIGNED;
  }
}
