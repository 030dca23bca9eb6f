package org.muster.peer.standing;

import com.google.protobuf.ByteString;
import java.util.Map;
import org.muster.core.query.CoveredSite;
import org.muster.peer.standing.Account.Mark;

/**
 * A snapshot of which a local question has read these times, with its lists as they were. If it
 * reads them again, what that snapshot gives is no news, whatever keys and dates it remembers.
 */
record Checkpoint(long batch, String snapshot, Map<String, Mark> lists, Spans times) {
  CoveredSite covered() {
    return CoveredSite.newBuilder()
        .setSequence(batch)
        .setSnapshot(ByteString.fromHex(snapshot))
        .build();
  }

  /** The last version of the list whose entries had all been sought. */
  long swept(String list, Mark now) {
    Mark then = lists.get(list);
    return then != null && then.lineage() == now.lineage() && then.swept() <= now.swept()
        ? then.swept()
        : 0;
  }

  /** How far the span has been read without a break from its start. */
  long reach(Spans.Span span) {
    return times.within(span.from(), span.until()).stream()
        .filter(read -> read.from() == span.from())
        .mapToLong(Spans.Span::until)
        .findFirst()
        .orElse(Spans.DAWN);
  }
}
