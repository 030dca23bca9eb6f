package org.muster.ingest;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/** Cuts a batch by the weight of its records, which a sender's count of lines does not bound. */
public final class Parts {
  private Parts() {}

  /** Returns views, in order. Only a part of a single record weighs more than the limit. */
  public static <T> List<List<T>> of(List<T> records, ToIntFunction<T> weigher, int mostWeight) {
    List<List<T>> parts = new ArrayList<>();
    int start = 0;
    long weight = 0;
    for (int end = 0; end < records.size(); end++) {
      int next = weigher.applyAsInt(records.get(end));
      if (end > start && weight + next > mostWeight) {
        parts.add(records.subList(start, end));
        start = end;
        weight = 0;
      }
      weight += next;
    }
    if (start < records.size()) {
      parts.add(records.subList(start, records.size()));
    }
    return parts;
  }
}
