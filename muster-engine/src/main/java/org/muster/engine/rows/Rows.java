package org.muster.engine.rows;

import java.util.ArrayList;
import java.util.List;

/** Some rows in memory, as one vector for each field. There is always at least one field. */
public record Rows(List<Vector> vectors) {
  public static Rows empty(List<Field> fields) {
    List<Vector> vectors = new ArrayList<>(fields.size());
    fields.forEach(field -> vectors.add(new Vector(field)));
    return new Rows(vectors);
  }

  /** The numbers from {@code first} to just before {@code end}. */
  public static int[] numbers(int first, int end) {
    int[] numbers = new int[end - first];
    for (int i = 0; i < numbers.length; i++) {
      numbers[i] = first + i;
    }
    return numbers;
  }

  public Vector vector(int position) {
    return vectors.get(position);
  }

  public List<Field> fields() {
    return vectors.stream().map(Vector::field).toList();
  }

  public int size() {
    return vectors.getFirst().size();
  }

  public long bytes() {
    long bytes = 0;
    for (Vector vector : vectors) {
      bytes += vector.bytes();
    }
    return bytes;
  }

  /** What the rows would take with no spare room, if each had its own copy of every number. */
  public long usedBytes() {
    long bytes = (long) size() * vectors.size() * Long.BYTES;
    for (int i = 0; i < vectors.size(); i++) {
      bytes += vectors.get(i).textBytes();
    }
    return bytes;
  }

  public void clear() {
    vectors.forEach(Vector::clear);
  }

  /** A copy of the first {@code count} rows named. */
  public Rows pick(int[] picks, int count) {
    Rows picked = empty(fields());
    for (int i = 0; i < vectors.size(); i++) {
      Vector source = vectors.get(i);
      if (count > 0 && source.isPlain() && source.isConstant()) {
        picked.vector(i).repeat(source.value(0), count);
      } else {
        picked.vector(i).append(source, picks, 0, count);
      }
    }
    return picked;
  }

  public void append(Rows source) {
    append(source, 0, source.size());
  }

  public void append(Rows source, int from, int to) {
    for (int i = 0; i < vectors.size(); i++) {
      vectors.get(i).append(source.vector(i), from, to);
    }
  }

  /** Appends the rows of {@code source} that {@code picks[from..to)} name. */
  public void append(Rows source, int[] picks, int from, int to) {
    for (int i = 0; i < vectors.size(); i++) {
      vectors.get(i).append(source.vector(i), picks, from, to);
    }
  }
}
