package org.muster.engine.memory;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Vector;

/**
 * The distinct texts of one column of a site's recent rows. A text's code is given as it arrives.
 *
 * <p>What a dictionary shows never changes. One that grows out of it writes on in the same array,
 * so only one thread at a time may encode, and only with the largest dictionary that anyone still
 * reads.
 */
final class TextDictionary {
  /** A dictionary that has all of some texts, and the code of each. */
  record Encoded(TextDictionary dictionary, Vector codes) {}

  private static final int BYTES_PER_TEXT = 64;

  /** It may also name texts of a larger dictionary that was given up. */
  private final Object2IntOpenHashMap<String> codes;

  private final String[] texts;
  private final int size;
  private final long bytes;

  TextDictionary() {
    this(new Object2IntOpenHashMap<>(), new String[1], 0, 0);
  }

  private TextDictionary(
      Object2IntOpenHashMap<String> codes, String[] texts, int size, long bytes) {
    this.codes = codes;
    this.texts = texts;
    this.size = size;
    this.bytes = bytes;
  }

  /** By their codes. */
  List<String> texts() {
    return Arrays.asList(texts).subList(0, size);
  }

  /** The same for dictionaries that have grown out of one another, and so share their memory. */
  Object identity() {
    return codes;
  }

  long bytes() {
    return bytes;
  }

  Encoded encode(Vector column) {
    forgetLater();
    String[] longer = texts;
    int count = size;
    long moreBytes = bytes;
    for (String text : column.dictionary()) {
      if (!codes.containsKey(text)) {
        longer = count == longer.length ? Arrays.copyOf(longer, 2 * count) : longer;
        longer[count] = text;
        codes.put(text, count++);
        moreBytes += BYTES_PER_TEXT + text.length();
      }
    }
    Vector coded = new Vector(Field.INTEGER);
    coded.grow(column.size());
    System.arraycopy(column.placesIn(codes::getInt), 0, coded.values(), 0, column.size());
    boolean[] nulls = column.nulls();
    if (nulls != null) {
      System.arraycopy(nulls, 0, coded.allNulls(), 0, column.size());
    }
    return new Encoded(new TextDictionary(codes, longer, count, moreBytes), coded);
  }

  /** Frees the texts of dictionaries that grew out of this one, and were given up. */
  private void forgetLater() {
    if (codes.size() > size) {
      codes.values().removeIf((int code) -> code >= size);
      codes.trim();
      Arrays.fill(texts, size, texts.length, "");
    }
  }

  /** A dictionary of only the texts that have these codes, in that order. */
  TextDictionary keepingOnly(int[] used) {
    Vector kept = new Vector(Field.VARCHAR);
    for (int code : used) {
      if (code < size) {
        kept.intern(texts[code]);
      }
    }
    return new TextDictionary().encode(kept).dictionary;
  }
}
