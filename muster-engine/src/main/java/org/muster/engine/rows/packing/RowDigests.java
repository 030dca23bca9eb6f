package org.muster.engine.rows.packing;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.security.SecureRandom;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.muster.core.plan.Plan;
import org.muster.core.query.Bundle;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/**
 * Compares blocks by digests that depend neither on the order of their rows nor on their packing.
 *
 * <p>A digest is the sum of the rows' hashes, so it needs no sorting and no memory. Anyone who knew
 * the hash function could find other rows with the same sum. So it is SipHash under a key that is
 * drawn for one comparison, when both sides are already fixed, and that never leaves this class.
 */
public final class RowDigests {
  private static final SecureRandom RANDOM = new SecureRandom();

  private final HashFunction hash = Hashing.sipHash24(RANDOM.nextLong(), RANDOM.nextLong());

  private RowDigests() {}

  /** Whether each block has the same rows, each as often, as the other block at its place. */
  public static boolean areEqual(Plan plan, List<Bundle> blocks, List<Bundle> others) {
    RowDigests digests = new RowDigests();
    return blocks.size() == others.size()
        && IntStream.range(0, blocks.size())
            .allMatch(place -> digests.areEqual(plan, blocks.get(place), others.get(place)));
  }

  private boolean areEqual(Plan plan, Bundle block, Bundle other) {
    for (int exchange = 0; exchange < plan.getExchangesCount(); exchange++) {
      List<Field> fields = Field.of(plan.getExchanges(exchange).getTypesList());
      Batches rows = Batches.of(exchange, fields, List.of(block));
      Batches otherRows = Batches.of(exchange, fields, List.of(other));
      if (rows.count() != otherRows.count() || digestOf(rows) != digestOf(otherRows)) {
        return false;
      }
    }
    return true;
  }

  private long digestOf(Batches batches) {
    long sum = 0;
    for (Iterator<Rows> pages = batches.read(); pages.hasNext(); ) {
      Rows page = pages.next();
      for (int row = 0; row < page.size(); row++) {
        sum += hashOf(page, row);
      }
    }
    return sum;
  }

  private long hashOf(Rows page, int row) {
    Hasher hasher = hash.newHasher();
    for (Vector vector : page.vectors()) {
      // Later steps read the carries even of NULLs and texts, which only a liar would give any.
      hasher.putBoolean(vector.isNull(row)).putLong(vector.carry(row));
      if (vector.isNull(row)) {
        continue;
      }
      if (vector.field() == Field.VARCHAR) {
        hasher.putInt(vector.text(row).length()).putUnencodedChars(vector.text(row));
      } else if (vector.field() == Field.DOUBLE) {
        // Adding 0 makes 0 of -0. They are equal, and either may stand for both.
        hasher.putDouble(Double.longBitsToDouble(vector.value(row)) + 0.0);
      } else {
        hasher.putLong(vector.value(row));
      }
    }
    return hasher.hash().asLong();
  }
}
