package org.muster.engine.rows;

import java.util.ArrayList;
import java.util.List;
import org.muster.engine.kernels.KeyWords;

/** Some rows in memory, as one vector for each field. There is always at least one field. */
public final class Rows {
  private final List<Vector> vectors;

  /** The same. Lists are of many classes, and the quick compiler makes each call on one slow. */
  private final Object[] byPosition;

  public Rows(List<Vector> vectors) {
    this.vectors = vectors;
    byPosition = vectors.toArray();
  }

  public List<Vector> vectors() {
    return vectors;
  }

  public static Rows empty(List<Field> fields) {
    List<Vector> vectors = new ArrayList<>(fields.size());
    for (int i = 0, count = fields.size(); i < count; i++) {
      vectors.add(new Vector(fields.get(i)));
    }
    return new Rows(vectors);
  }

  /** The numbers from {@code first} to just before {@code end}. */
  public static int[] numbers(int first, int end) {
    int[] numbers = new int[end - first];
    KeyWords.number(first, numbers.length, numbers);
    return numbers;
  }

  public Vector vector(int position) {
    return (Vector) byPosition[position];
  }

  /** Some of the vectors, without copying them. */
  public Rows only(int[] positions) {
    List<Vector> some = new ArrayList<>(positions.length);
    for (int position : positions) {
      some.add(vector(position));
    }
    return new Rows(some);
  }

  public List<Field> fields() {
    List<Field> fields = new ArrayList<>(byPosition.length);
    for (int i = 0; i < byPosition.length; i++) {
      fields.add(vector(i).field());
    }
    return fields;
  }

  public int size() {
    return vector(0).size();
  }

  public long bytes() {
    long bytes = 0;
    for (int i = 0; i < byPosition.length; i++) {
      bytes += vector(i).bytes();
    }
    return bytes;
  }

  /** What the rows would take with no spare room, if each had its own copy of every number. */
  public long usedBytes() {
    return (long) size() * byPosition.length * Long.BYTES + textBytes();
  }

  public long textBytes() {
    long bytes = 0;
    for (int i = 0; i < byPosition.length; i++) {
      bytes += vector(i).textBytes();
    }
    return bytes;
  }

  public void clear() {
    for (int i = 0; i < byPosition.length; i++) {
      vector(i).clear();
    }
  }

  /** A copy of the first {@code count} rows named. */
  public Rows pick(int[] picks, int count) {
    Rows picked = empty(fields());
    for (int i = 0; i < byPosition.length; i++) {
      Vector source = vector(i);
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
    for (int i = 0; i < byPosition.length; i++) {
      vector(i).append(source.vector(i), from, to);
    }
  }

  /** Appends the rows of {@code source} that {@code picks[from..to)} name. */
  public void append(Rows source, int[] picks, int from, int to) {
    for (int i = 0; i < byPosition.length; i++) {
      vector(i).append(source.vector(i), picks, from, to);
    }
  }
}
