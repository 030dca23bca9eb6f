package org.muster.engine.rows;

import com.google.common.collect.ImmutableList;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.muster.engine.kernels.ValueCopies;
import org.muster.engine.kernels.Widening;

/**
 * One field of many rows. Every value is a number, so that sorting, hashing and packing are written
 * once: a double is its bits, and a text is its place in the vector's dictionary.
 *
 * <p>Many fields hold one number throughout: an address's family, the high half of IPv4 addresses,
 * a site's count of 1. Such a vector only notes the number, until its {@link #values} are asked
 * for. So even reading may change a vector, and one that threads share must have been asked for
 * them.
 */
public final class Vector {
  private static final long[] NONE = {};
  private static final int FEW_TEXTS = 32;
  private static final int MOST_REMEMBERED = 4096;

  private final Field field;
  private final List<String> dictionary;
  private final Map<String, Integer> places;
  private long[] values = NONE;
  private long @Nullable [] carries;
  private boolean @Nullable [] nulls;

  /** The marks from before it was last emptied. New ones would miss the cache for every page. */
  private boolean @Nullable [] spareNulls;

  private int size;
  private long textBytes;

  // Only while it is plain.
  private boolean repeats;
  private long repeated;

  /** Whether the dictionary never changes, so that its translations stay true. */
  private final boolean hasFixedTexts;

  // The fixed dictionary that texts were last taken from, and their places in this one.
  private @Nullable List<String> translated;
  private long[] translations = NONE;

  private Vector(Vector places, ImmutableList<String> texts) {
    field = Field.VARCHAR;
    dictionary = texts;
    this.places = Map.of();
    hasFixedTexts = true;
    values = places.values();
    nulls = places.nulls;
    size = places.size;
  }

  public Vector(Field field) {
    hasFixedTexts = false;
    this.field = field;
    dictionary = field == Field.VARCHAR ? new ArrayList<>() : List.of();
    places = field == Field.VARCHAR ? new HashMap<>() : Map.of();
  }

  /**
   * A view of these numbers as places among some texts, until this vector changes. It may only be
   * read and appended to others, which then look each text up once, however often it comes.
   */
  public Vector asTexts(ImmutableList<String> texts) {
    return new Vector(this, texts);
  }

  public Field field() {
    return field;
  }

  public int size() {
    return size;
  }

  /** May be longer than the vector. A NULL holds zero. */
  public long[] values() {
    spellOut();
    return values;
  }

  /** The same, for code that computes in 64 bits. Throws {@link Fallback} if a value needs more. */
  public long[] narrowValues() {
    for (int row = 0; carries != null && row < size; row++) {
      Fallback.unless(carries[row] == 0, Fallback.Reason.UNUSUAL_VALUE);
    }
    return values();
  }

  /** For each row of text, the number that a function gives its text. A NULL has zero. */
  public long[] placesIn(ToIntFunction<String> otherDictionary) {
    int[] translated = new int[Math.max(1, dictionary.size())];
    for (int place = 0; place < dictionary.size(); place++) {
      translated[place] = otherDictionary.applyAsInt(dictionary.get(place));
    }
    long[] result = new long[size];
    ValueCopies.lookUp(values, size, translated, result);
    boolean[] marks = nulls;
    for (int row = 0; marks != null && row < result.length; row++) {
      result[row] &= marks[row] ? 0 : -1;
    }
    return result;
  }

  /** Appends those numbers for some texts, and keeps their NULLs. */
  public void appendPlaces(Vector texts, ToIntFunction<String> otherDictionary) {
    if (texts.nulls == null && texts.dictionary.size() == 1) {
      repeat(otherDictionary.applyAsInt(texts.dictionary.getFirst()), texts.size);
      return;
    }
    int first = grow(texts.size);
    System.arraycopy(texts.placesIn(otherDictionary), 0, values, first, texts.size);
    if (texts.nulls != null) {
      System.arraycopy(texts.nulls, 0, allNulls(), first, texts.size);
    }
  }

  public long value(int row) {
    return repeats ? repeated : values[row];
  }

  /** Whether the vector is known to hold one number, without looking at its rows. */
  public boolean repeats() {
    return repeats;
  }

  /** Whether its numbers alone say what its values are. */
  public boolean isPlain() {
    return nulls == null && carries == null && field != Field.VARCHAR;
  }

  /** Gives each row its own value. */
  private void spellOut() {
    if (repeats) {
      repeats = false;
      values = values.length < size ? new long[size] : values;
      ValueCopies.fill(values, 0, size, repeated);
    }
  }

  /** Adds rows that all hold this value. */
  public void repeat(long value, int rows) {
    if (rows > 0 && isPlain() && (size == 0 || (repeats && repeated == value))) {
      repeats = true;
      repeated = value;
      size += rows;
    } else if (rows > 0) {
      int first = grow(rows);
      ValueCopies.fill(values, first, size, value);
    }
  }

  /** A HUGEINT is its signed value plus its carry times 2^64. Absent while all carries are zero. */
  public long @Nullable [] carries() {
    return carries;
  }

  /** May be absent if there is no NULL. */
  public boolean @Nullable [] nulls() {
    return nulls;
  }

  public boolean isNull(int row) {
    return nulls != null && nulls[row];
  }

  public long carry(int row) {
    return carries == null ? 0 : carries[row];
  }

  public String text(int row) {
    return dictionary.get((int) values[row]);
  }

  public List<String> dictionary() {
    return dictionary;
  }

  public BigInteger wholeNumber(int row) {
    return BigInteger.valueOf(carry(row)).shiftLeft(Long.SIZE).add(BigInteger.valueOf(value(row)));
  }

  /** About how much of the heap the values take. */
  public long bytes() {
    return (long) Math.max(size, values.length) * Long.BYTES + textBytes;
  }

  /** The part of {@link #bytes} that the dictionary takes. */
  public long textBytes() {
    return textBytes;
  }

  /** Adds rows that hold zero, and gives the first of them. */
  public int grow(int rows) {
    spellOut();
    int first = size;
    size += rows;
    if (size > values.length) {
      reserve(Math.max(size, 2 * values.length));
    }
    return first;
  }

  public void reserve(int capacity) {
    values = Arrays.copyOf(values, capacity);
    carries = carries == null ? null : Arrays.copyOf(carries, capacity);
    nulls = nulls == null ? null : Arrays.copyOf(nulls, capacity);
  }

  public void setNull(int row) {
    allNulls()[row] = true;
    values[row] = 0;
    setCarry(row, 0);
  }

  /**
   * Makes NULL each row, from one on, that holds this value. A filter often leaves none, and a
   * vector without marks is quicker in every later loop.
   */
  public void makeNull(long value, int firstRow) {
    int first = Widening.find(values(), value, firstRow, size);
    if (first < size) {
      Widening.markNulls(values, value, allNulls(), first, size);
    }
  }

  public void setCarry(int row, long carry) {
    if (carry != 0 || carries != null) {
      allCarries()[row] = carry;
    }
  }

  /** The value that stands for this text. */
  public int intern(String text) {
    Integer known = places.putIfAbsent(text, dictionary.size());
    if (known != null) {
      return known;
    }
    dictionary.add(text);
    textBytes += 100 + text.length();
    return dictionary.size() - 1;
  }

  /** The value that stands for this text, or -1 if none does. */
  public int placeOf(String text) {
    return places.getOrDefault(text, -1);
  }

  /** Empties the vector and keeps its room. The next rows must all be given values. */
  public void clear() {
    size = 0;
    repeats = false;
    carries = null;
    spareNulls = nulls == null ? spareNulls : nulls;
    nulls = null;
    if (field == Field.VARCHAR) {
      dictionary.clear();
      places.clear();
      translated = null;
      textBytes = 0;
    }
  }

  /** As {@link #clear}, but lets go of the room too. */
  public void free() {
    clear();
    reserve(0);
  }

  /** Forgets the room for NULLs or carries if there are none, as after picking the other rows. */
  public void dropUnusedMarks() {
    boolean anyNull =
        nulls != null
            && size > 0
            && (nulls[0] || Arrays.mismatch(nulls, 0, size - 1, nulls, 1, size) >= 0);
    long anyCarry = 0;
    for (int row = 0; carries != null && row < size; row++) {
      anyCarry |= carries[row];
    }
    if (nulls != null && !anyNull) {
      spareNulls = nulls;
      nulls = null;
    }
    carries = anyCarry != 0 ? carries : null;
  }

  /** Whether all the numbers in {@link #values} are one. The JDK compares arrays very fast. */
  public boolean isConstant() {
    return repeats || size < 2 || Arrays.mismatch(values, 0, size - 1, values, 1, size) < 0;
  }

  public void append(Vector source, int from, int to) {
    if (source.repeats) {
      repeat(source.repeated, to - from);
      return;
    }
    int first = grow(to - from);
    System.arraycopy(source.values, from, values, first, to - from);
    if (source.carries != null) {
      System.arraycopy(source.carries, from, allCarries(), first, to - from);
    }
    if (source.nulls != null) {
      System.arraycopy(source.nulls, from, allNulls(), first, to - from);
    }

    if (field == Field.VARCHAR) {
      takeTexts(source, first);
    }
  }

  /** The same, but a stretch of one plain number is found and kept as that number. */
  public void appendCompactly(Vector source, int from, int to) {
    boolean mayRepeat = (size == 0 || repeats) && from < to && !source.repeats && source.isPlain();
    if (mayRepeat
        && Arrays.mismatch(source.values, from, to - 1, source.values, from + 1, to) < 0) {
      repeat(source.values[from], to - from);
    } else {
      append(source, from, to);
    }
  }

  /** Appends the rows of {@code source} that {@code picks[from..to)} name. */
  public void append(Vector source, int[] picks, int from, int to) {
    if (source.repeats) {
      repeat(source.repeated, to - from);
      return;
    }
    int offset = grow(to - from) - from;
    ValueCopies.pick(source.values, picks, from, to, values, offset + from);
    if (source.carries != null) {
      for (int i = from; i < to; i++) {
        setCarry(offset + i, source.carries[picks[i]]);
      }
    }
    if (source.nulls != null) {
      ValueCopies.pick(source.nulls, picks, from, to, allNulls(), offset + from);
    }
    if (field == Field.VARCHAR) {
      takeTexts(source, offset + from);
    }
  }

  /** Appends the first of some small numbers. */
  public void append(int[] numbers, int count) {
    int first = grow(count);
    ValueCopies.widen(numbers, count, values, first);
  }

  private long[] allCarries() {
    if (carries == null) {
      carries = new long[values().length];
    }
    return carries;
  }

  public boolean[] allNulls() {
    if (nulls == null && spareNulls != null && spareNulls.length == values().length) {
      nulls = spareNulls;
      ValueCopies.fill(nulls, 0, nulls.length, false);
    } else if (nulls == null) {
      nulls = new boolean[values().length];
    }
    return nulls;
  }

  /** Appends the texts at some places in a dictionary. A place may be NULL. */
  public void appendTexts(Vector theirPlaces, List<String> theirDictionary) {
    int first = grow(theirPlaces.size);
    System.arraycopy(theirPlaces.values(), 0, values, first, theirPlaces.size);
    if (theirPlaces.nulls != null) {
      System.arraycopy(theirPlaces.nulls, 0, allNulls(), first, theirPlaces.size);
    }
    adoptTexts(theirDictionary, first);
  }

  /**
   * As {@link #translateTexts}, but an empty dictionary may take all of a small one, unused texts
   * too.
   */
  public void adoptTexts(List<String> theirDictionary, int firstRow) {
    if (dictionary.isEmpty() && theirDictionary.size() <= FEW_TEXTS) {
      theirDictionary.forEach(this::intern);
    } else {
      translateTexts(theirDictionary, firstRow);
    }
  }

  /**
   * Turns places in another dictionary into places in this one, from a row on. Most columns of text
   * have few values, so a few translations are remembered.
   */
  public void translateTexts(List<String> theirDictionary, int firstRow) {
    int texts = Math.clamp(Math.min(theirDictionary.size(), size - firstRow), 1, MOST_REMEMBERED);
    translate(theirDictionary, firstRow, memoFor(texts));
  }

  private void takeTexts(Vector source, int firstRow) {
    List<String> theirs = source.dictionary;
    if (!source.hasFixedTexts) {
      translateTexts(theirs, firstRow);
      return;
    }
    @SuppressWarnings("ReferenceEquality") // Comparing the texts would take as long as this saves.
    boolean isKnown = theirs == translated;
    if (!isKnown) {
      translated = theirs;
      translations = memoFor(Math.clamp(theirs.size(), 1, MOST_REMEMBERED));
    }
    translate(theirs, firstRow, translations);
  }

  private static long[] memoFor(int texts) {
    return new long[Integer.highestOneBit(2 * texts - 1)];
  }

  private void translate(List<String> theirDictionary, int firstRow, long[] memo) {
    int row = firstRow;
    // The only text, as a site's name is, often has the same place here.
    if (theirDictionary.size() == 1
        && nulls == null
        && row < size
        && intern(theirDictionary.getFirst()) == 0) {
      return;
    }
    while ((row = ValueCopies.translate(values, nulls, row, size, memo)) < size) {
      int place = (int) values[row];
      memo[place & (memo.length - 1)] =
          (place + 1L) << Integer.SIZE | intern(theirDictionary.get(place));
    }
  }
}
