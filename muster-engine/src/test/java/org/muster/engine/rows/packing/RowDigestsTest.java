package org.muster.engine.rows.packing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Type;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

class RowDigestsTest {
  private static final List<Type> TYPES =
      Stream.of(Type.Kind.BIGINT, Type.Kind.TEXT)
          .map(kind -> Type.newBuilder().setKind(kind).setNullable(true).build())
          .toList();
  private static final Plan PLAN =
      Plan.newBuilder().addExchanges(Exchange.newBuilder().addAllTypes(TYPES)).build();

  /**
   * Batches are parted by "|", and rows by spaces. A row is a digit, or "-" for NULL, and a text.
   */
  @ParameterizedTest
  @CsvSource({
    "1a 2b 2b -c, -c 2b|1a|2b, true",
    "1a 2b, 1b 2a, false",
    "1a 1a 2b, 1a 2b 2b, false",
    "1a 1a 2b 2b, 3c 3c 2b 2b, false",
    "1a 2b, 1a, false",
    "0a, -a, false"
  })
  void onlyTheRowsAndHowOftenEachOccursCount(String one, String other, boolean areEqual) {
    assertThat(RowDigests.areEqual(PLAN, List.of(block(one)), List.of(block(other))))
        .isEqualTo(areEqual);
  }

  @Test
  void aRowInAnotherPartitionIsADifference() {
    assertThat(
            RowDigests.areEqual(
                PLAN, List.of(block("1a"), block("2b")), List.of(block("2b"), block("1a"))))
        .isFalse();
  }

  /** Later steps sort, group and add by carries, also where no honest peer writes one. */
  @ParameterizedTest
  @CsvSource({"TEXT, false", "DOUBLE, false", "BIGINT, false", "HUGEINT, false", "HUGEINT, true"})
  void aCarryIsADifferenceWhereverItStands(Type.Kind kind, boolean isNull) {
    assertThat(
            goesUnnoticed(
                kind,
                vector -> {
                  if (isNull) {
                    vector.setNull(0);
                  } else if (kind == Type.Kind.TEXT) {
                    vector.values()[0] = vector.intern("a");
                  }
                },
                vector -> vector.setCarry(0, 1)))
        .isFalse();
  }

  /** Whether a block of one value still equals itself after the change. */
  private static boolean goesUnnoticed(
      Type.Kind kind, Consumer<Vector> filling, Consumer<Vector> change) {
    Type type = Type.newBuilder().setKind(kind).setNullable(true).build();
    Plan plan = Plan.newBuilder().addExchanges(Exchange.newBuilder().addTypes(type)).build();
    Rows rows = Rows.empty(Field.of(type));
    var _ = rows.vector(0).grow(1);
    filling.accept(rows.vector(0));
    Bundle honest = Batches.bundle(List.of(BatchWriter.pack(rows)));
    change.accept(rows.vector(0));
    Bundle forged = Batches.bundle(List.of(BatchWriter.pack(rows)));
    return RowDigests.areEqual(plan, List.of(honest), List.of(forged));
  }

  private static Bundle block(String batches) {
    return Batches.bundle(
        Splitter.on('|').splitToStream(batches).map(RowDigestsTest::batch).toList());
  }

  private static Batch batch(String text) {
    Rows rows = Rows.empty(Field.of(TYPES));
    for (String row : Splitter.on(' ').split(text)) {
      int place = rows.vector(0).grow(1);
      rows.vector(0).values()[place] = Character.digit(row.charAt(0), 10);
      if (row.startsWith("-")) {
        rows.vector(0).setNull(place);
      }
      rows.vector(1).repeat(rows.vector(1).intern(row.substring(1)), 1);
    }
    return BatchWriter.pack(rows);
  }
}
