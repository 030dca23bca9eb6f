package org.muster.core.plan.checks;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * What the values of one column must satisfy at any site, whatever its logs hold. The bounds may be
 * looser than the truth, but are never tighter.
 *
 * @param least for a whole number, or for a time in the unit of its literals. Of a fractional
 *     number only the sign is followed, so this is 0 or unbounded. Other types are unbounded.
 * @param texts if not null, each value is one of these
 */
public record ColumnBounds(
    boolean nullable, BigInteger least, BigInteger greatest, @Nullable ImmutableSet<Text> texts) {
  /** Stands for infinity. It is beyond every type's range. */
  static final BigInteger UNBOUNDED = BigInteger.ONE.shiftLeft(130);

  /** A longer list is not kept. */
  private static final int MOST_TEXTS = 32;

  static final ColumnBounds ANYTHING = new ColumnBounds(true, UNBOUNDED.negate(), UNBOUNDED, null);

  /** A column that is always NULL. Its range is empty. */
  static final ColumnBounds NULL =
      new ColumnBounds(true, UNBOUNDED, UNBOUNDED.negate(), ImmutableSet.of());

  /** What a text may be, as far as that is known without reading the logs. */
  public sealed interface Text {}

  /** A literal. */
  public record Fixed(String text) implements Text {}

  /** Any number that is written in plain digits. */
  public record AnyNumber() implements Text {}

  /** A fact about the contributing site, which the roster holds too. */
  public enum OfSite implements Text {
    NAME,
    KIND,
    REGION
  }

  public ColumnBounds {
    least = clamp(least);
    greatest = clamp(greatest);
    texts = texts == null || texts.size() > MOST_TEXTS ? null : texts;
  }

  static ColumnBounds between(long least, long greatest) {
    return between(BigInteger.valueOf(least), BigInteger.valueOf(greatest));
  }

  static ColumnBounds between(BigInteger least, BigInteger greatest) {
    return new ColumnBounds(false, least, greatest, null);
  }

  static ColumnBounds oneOf(Iterable<? extends Text> texts) {
    return new ColumnBounds(false, UNBOUNDED.negate(), UNBOUNDED, ImmutableSet.copyOf(texts));
  }

  ColumnBounds withNulls(boolean mayBeNull) {
    return new ColumnBounds(mayBeNull, least, greatest, texts);
  }

  /** The bounds of a value that comes from this column or the other. */
  ColumnBounds or(ColumnBounds other) {
    return new ColumnBounds(
        nullable || other.nullable,
        least.min(other.least),
        greatest.max(other.greatest),
        texts == null || other.texts == null
            ? null
            : Sets.union(texts, other.texts).immutableCopy());
  }

  /** Forgets all but that the values are not negative, if they are not. */
  ColumnBounds signOnly() {
    return between(least.signum() >= 0 ? BigInteger.ZERO : UNBOUNDED.negate(), UNBOUNDED)
        .withNulls(nullable);
  }

  /** The most different values that one site can have here, not counting NULL. */
  BigInteger distinctValues() {
    return texts != null && !texts.contains(new AnyNumber())
        ? BigInteger.valueOf(texts.size())
        : greatest.subtract(least).add(BigInteger.ONE).max(BigInteger.ZERO);
  }

  /** The same, with NULL counted as a value, as it is in grouping. */
  BigInteger distinctKeys() {
    return distinctValues().add(nullable ? BigInteger.ONE : BigInteger.ZERO);
  }

  private static BigInteger clamp(BigInteger bound) {
    return bound.min(UNBOUNDED).max(UNBOUNDED.negate());
  }
}
