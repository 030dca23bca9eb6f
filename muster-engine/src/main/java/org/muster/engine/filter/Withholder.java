package org.muster.engine.filter;

import java.util.ArrayList;
import java.util.List;
import org.muster.core.plan.BucketSet;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Withholding;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.RowSink;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/** Takes the rows of rare addresses out of what a site sends for one query. */
public final class Withholder {
  /** For a site that holds no lease. It sends every row, and vouches for none. */
  public static final Withholder NONE = new Withholder(Verdicts.NONE, List.of());

  private final Verdicts verdicts;
  private final BucketSet amendments;
  private final boolean isAmended;

  Withholder(Verdicts verdicts, List<Integer> amendments) {
    this.verdicts = verdicts;
    this.amendments = BucketSet.of(amendments);
    isAmended = !amendments.isEmpty();
  }

  /** A sink that passes on to the next one what the exchange must carry. */
  public RowSink before(RowSink next, Exchange exchange) {
    if (!exchange.hasWithholding()) {
      return next;
    }
    Withholding withholding = exchange.getWithholding();
    int address = firstField(exchange, withholding.getAddress());
    int vouch = withholding.hasVouch() ? firstField(exchange, withholding.getVouch()) : -1;
    return run -> {
      Rows sent = sent(run, address, vouch);
      if (sent.size() > 0) {
        next.accept(sent);
      }
    };
  }

  private static int firstField(Exchange exchange, int column) {
    return Field.positions(exchange.getTypesList(), List.of(column))[0];
  }

  private Rows sent(Rows run, int address, int vouch) {
    Vector families = run.vector(address);
    Vector highs = run.vector(address + 1);
    Vector lows = run.vector(address + 2);
    SortedAddresses.Cursor cursor = verdicts.addresses().new Cursor();
    int[] picks = new int[run.size()];
    boolean[] isCommon = new boolean[picks.length];
    int count = 0;
    for (int row = 0; row < picks.length; row++) {
      byte verdict =
          families.isNull(row)
              ? Verdicts.COMMON
              : verdict(cursor, families.value(row), highs.value(row), lows.value(row));
      if (verdict != Verdicts.RARE) {
        isCommon[count] = verdict == Verdicts.COMMON;
        picks[count++] = row;
      }
    }
    List<Vector> sent = new ArrayList<>(run.pick(picks, count).vectors());
    if (vouch >= 0) {
      sent.set(vouch, vouches(isCommon, count));
    }
    return new Rows(sent);
  }

  private byte verdict(SortedAddresses.Cursor cursor, long family, long high, long low) {
    int place = cursor.find(family, high, low);
    if (isAmended
        && amendments.contains(
            place >= 0 ? verdicts.buckets()[place] : SortedAddresses.bucketOf(family, high, low))) {
      return Verdicts.COMMON;
    }
    return place >= 0 ? verdicts.ofAddress()[place] : Verdicts.UNKNOWN;
  }

  private static Vector vouches(boolean[] isCommon, int count) {
    Vector vouches = new Vector(Field.BIGINT);
    vouches.grow(count);
    long[] values = vouches.values();
    for (int row = 0; row < count; row++) {
      values[row] = isCommon[row] ? 1 : 0;
    }
    return vouches;
  }
}
