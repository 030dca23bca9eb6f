package org.muster.engine.rows.screening;

import static org.muster.engine.rows.screening.BatchCheck.require;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Set;
import org.muster.core.execution.Submission;
import org.muster.core.plan.Type;
import org.muster.core.plan.checks.ColumnBounds;
import org.muster.engine.kernels.ValueChecks;
import org.muster.engine.kernels.ValueCopies;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Numerics;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/**
 * Checks that one column holds only values of its type, within its bounds. Each value must also be
 * in its one canonical form, or two forms of it could pass as different keys.
 *
 * <p>A type's {@code nullable} and {@code digits} are ignored. They are only the asker's claims,
 * and a false one would have honest sites rejected.
 */
final class ColumnCheck {
  private static final String OUT_OF_RANGE = "a value is out of its range";

  private final Type type;
  private final ColumnBounds bounds;
  private final int firstField;
  private final int fields;
  private final long least;
  private final long greatest;
  private final long[][] spelledOut;

  ColumnCheck(Type type, ColumnBounds bounds, int firstField) {
    this.type = type;
    this.bounds = bounds;
    this.firstField = firstField;
    List<Field> parts = Field.of(type);
    fields = parts.size();
    spelledOut = new long[fields][0];
    boolean narrow = parts.getFirst() == Field.INTEGER || parts.getFirst() == Field.DATE;
    least = within(bounds.least(), narrow ? Integer.MAX_VALUE : Long.MAX_VALUE);
    greatest = within(bounds.greatest(), narrow ? Integer.MAX_VALUE : Long.MAX_VALUE);
  }

  void check(Rows page, Submission sender) {
    Vector first = page.vector(firstField);
    require(first.nulls() == null || bounds.nullable(), "a NULL where there can be none");
    for (int field = firstField; field < firstField + fields; field++) {
      Vector part = page.vector(field);
      require(part.carries() == null || part.field() == Field.HUGEINT, OUT_OF_RANGE);
      if (field > firstField && (first.nulls() != null || part.nulls() != null)) {
        checkNullsAgree(first, part);
      }
    }
    switch (type.getKind()) {
      case INET, CIDR -> checkAddresses(page);
      case TEXT -> checkTexts(first, sender);
      case DECIMAL -> first.dictionary().forEach(this::checkDecimal);
      case DOUBLE -> checkDoubles(first);
      default -> checkWholeNumbers(first);
    }
  }

  private static void checkNullsAgree(Vector one, Vector other) {
    for (int row = 0; row < one.size(); row++) {
      require(one.isNull(row) == other.isNull(row), "an address is partly NULL");
    }
  }

  private void checkWholeNumbers(Vector numbers) {
    if (numbers.repeats()) {
      require(numbers.value(0) >= least && numbers.value(0) <= greatest, OUT_OF_RANGE);
      return;
    }
    long[] values = numbers.values();
    if (numbers.carries() == null
        && ValueChecks.areWithin(values, numbers.size(), least, greatest)) {
      return;
    }
    for (int row = 0, size = numbers.size(); row < size; row++) {
      if (!numbers.isNull(row) && numbers.carry(row) == 0) {
        require(values[row] >= least && values[row] <= greatest, OUT_OF_RANGE);
      } else if (numbers.isNull(row)) {
        require(numbers.carry(row) == 0, OUT_OF_RANGE);
      } else {
        BigInteger value = numbers.wholeNumber(row);
        require(
            value.compareTo(bounds.least()) >= 0 && value.compareTo(bounds.greatest()) <= 0,
            OUT_OF_RANGE);
      }
    }
  }

  private void checkDoubles(Vector numbers) {
    for (int row = 0; bounds.least().signum() >= 0 && row < numbers.size(); row++) {
      double value = Double.longBitsToDouble(numbers.value(row));
      require(value >= 0 && Double.isFinite(value), OUT_OF_RANGE);
    }
  }

  private void checkDecimal(String text) {
    BigDecimal value = Numerics.parse(text);
    require(
        value.scale() == type.getScale()
            && value.precision() <= Numerics.MAX_SCALE
            && value.toPlainString().equals(text),
        "a number is not written as its type asks");
    require(value.signum() >= 0 || bounds.least().signum() < 0, OUT_OF_RANGE);
  }

  private void checkTexts(Vector texts, Submission sender) {
    Set<ColumnBounds.Text> allowed = bounds.texts();
    for (String text : texts.dictionary()) {
      require(
          allowed == null || allowed.stream().anyMatch(each -> matches(each, text, sender)),
          "a text is not one that this site can have");
    }
  }

  private static boolean matches(ColumnBounds.Text allowed, String text, Submission sender) {
    return switch (allowed) {
      case ColumnBounds.Fixed(String fixed) -> text.equals(fixed);
      case ColumnBounds.AnyNumber _ -> Numerics.isPlain(text);
      case ColumnBounds.OfSite.NAME -> text.equals(sender.site());
      case ColumnBounds.OfSite.KIND -> text.equals(sender.kind());
      case ColumnBounds.OfSite.REGION -> text.equals(sender.region());
    };
  }

  private void checkAddresses(Rows page) {
    if (type.getKind() == Type.Kind.INET && isAll(page, 0, 4) && isAll(page, 1, 0)) {
      require(
          ValueChecks.areWithin(valuesOf(page, 2), page.size(), 0, 0xffff_ffffL),
          "an address is malformed");
      return;
    }
    long[] families = valuesOf(page, 0);
    long[] highs = valuesOf(page, 1);
    long[] lows = valuesOf(page, 2);
    boolean[] nulls = page.vector(firstField).nulls();
    require(
        ValueChecks.areAddresses(families, highs, lows, nulls, page.size()),
        "an address is malformed");
    require(
        type.getKind() != Type.Kind.CIDR
            || ValueChecks.areNetworks(families, highs, lows, valuesOf(page, 3), page.size()),
        "a network is malformed");
  }

  private boolean isAll(Rows page, int part, long value) {
    Vector vector = page.vector(firstField + part);
    return vector.repeats() && vector.value(0) == value;
  }

  /** Leaves a vector of one number as it is, since the merge is then quicker. */
  private long[] valuesOf(Rows page, int part) {
    Vector vector = page.vector(firstField + part);
    if (!vector.repeats()) {
      return vector.values();
    }
    if (spelledOut[part].length < page.size()) {
      spelledOut[part] = new long[page.size()];
    }
    if (spelledOut[part][0] != vector.value(0)) {
      ValueCopies.fill(spelledOut[part], 0, spelledOut[part].length, vector.value(0));
    }
    return spelledOut[part];
  }

  /** The bound, brought into the range of a signed type whose greatest value is {@code most}. */
  private static long within(BigInteger bound, long most) {
    return bound.min(BigInteger.valueOf(most)).max(BigInteger.valueOf(~most)).longValueExact();
  }
}
