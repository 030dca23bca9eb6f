package org.muster.protocol.query.checker;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.collect.HashMultiset;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Relation;
import org.muster.core.plan.RelationTrees;
import org.muster.core.query.Bundle;
import org.muster.core.runtime.SpilledBytes;

/** Compares two results of a last stage, which are JSON arrays of rows. */
final class AnswerRows {
  private static final JsonFactory JSON = new JsonFactory();

  private AnswerRows() {}

  /** The text that these blocks hold. They may have been spilled. */
  static ByteString of(List<Bundle> blocks) {
    return ByteString.copyFrom(
        blocks.stream()
            .flatMap(block -> block.getBatchesList().stream())
            .map(
                batch ->
                    batch.getSpilled()
                        ? UnsafeByteOperations.unsafeWrap(SpilledBytes.toArray(batch.getData()))
                        : batch.getData())
            .toList());
  }

  /**
   * Whether the other text has this peer's own rows. Their order counts only if the plan sorts
   * them. The other text may come from a hostile member.
   */
  static boolean areSame(Plan plan, ByteString own, ByteString other) {
    if (own.equals(other)) {
      return true;
    }
    return !isSorted(plan, plan.getResult())
        && own.size() == other.size()
        && isPermutation(own, other);
  }

  private static boolean isSorted(Plan plan, Relation relation) {
    if (relation.hasShared()) {
      return isSorted(plan, plan.getStagesList().getLast().getShared(relation.getShared()));
    }
    return relation.getSort().getKeysCount() > 0
        || ((relation.hasProject() || relation.hasFilter() || relation.hasSort())
            && isSorted(plan, RelationTrees.inputs(relation).getFirst()));
  }

  private static boolean isPermutation(ByteString own, ByteString other) {
    try {
      List<ByteString> rows = rowsOf(own, Integer.MAX_VALUE);
      return HashMultiset.create(rows).equals(HashMultiset.create(rowsOf(other, rows.size())));
    } catch (IOException malformed) {
      return false;
    }
  }

  private static List<ByteString> rowsOf(ByteString text, int most) throws IOException {
    List<ByteString> rows = new ArrayList<>();
    try (JsonParser parser = JSON.createParser(text.newInput())) {
      boolean isArray = parser.nextToken() == JsonToken.START_ARRAY;
      while (isArray && parser.nextToken() == JsonToken.START_ARRAY && rows.size() <= most) {
        int start = (int) parser.currentTokenLocation().getByteOffset();
        parser.skipChildren();
        int end = (int) parser.currentLocation().getByteOffset();
        // The parser gives no offsets of bytes for a text that it takes for UTF-16.
        if (start < 0) {
          throw new IOException("The rows are not in UTF-8.");
        }
        rows.add(text.substring(start, end));
      }
      if (!isArray || parser.currentToken() != JsonToken.END_ARRAY || parser.nextToken() != null) {
        throw new IOException("That is not an array of rows.");
      }
    }
    return rows;
  }
}
