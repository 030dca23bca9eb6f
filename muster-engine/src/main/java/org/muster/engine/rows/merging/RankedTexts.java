package org.muster.engine.rows.merging;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Heap;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.packing.Batches;

/**
 * Puts numbers in the place of a merge's texts, where those are few, as the names of sites and
 * rules are. A number is its text's rank among all in the batches, so the rows sort as before.
 * Otherwise every range would look up and sort the same texts again.
 */
final class RankedTexts {
  /** Enough for the names of all sites. */
  private static final int MOST_TEXTS = 4_096;

  private static final int MOST_CHARACTERS = 64 * MOST_TEXTS;
  private static final int BYTES_OF_A_TEXT = 150;

  /** With fewer rows, reading the texts twice would cost more than it saves. */
  private static final int LEAST_ROWS = 4_096;

  private static final class Column implements Predicate<String> {
    final int field;
    final Map<String, Integer> ranks = new HashMap<>();
    ImmutableList<String> texts = ImmutableList.of();
    int characters;

    Column(int field) {
      this.field = field;
    }

    /** Takes in a text, and says whether there are still few. */
    @Override
    public boolean test(String text) {
      characters += ranks.putIfAbsent(text, 0) == null ? text.length() : 0;
      return ranks.size() <= MOST_TEXTS && characters <= MOST_CHARACTERS;
    }

    void rank() {
      texts = ImmutableList.sortedCopyOf(ranks.keySet());
      for (int rank = 0; rank < texts.size(); rank++) {
        ranks.put(texts.get(rank), rank);
      }
    }
  }

  private final List<Field> fields;
  private final List<Column> columns = new ArrayList<>();

  /** Ranks the texts in those fields, or in none if one has too many. */
  RankedTexts(Batches batches, int[] wanted, Heap heap) {
    fields = new ArrayList<>(batches.fields());
    List<Predicate<String>> listeners = new ArrayList<>();
    for (int field = 0; field < fields.size(); field++) {
      if (fields.get(field) == Field.VARCHAR && Ints.contains(wanted, field)) {
        columns.add(new Column(field));
        listeners.add(columns.getLast());
      } else {
        listeners.add(_ -> true);
      }
    }
    if (!columns.isEmpty() && (batches.count() < LEAST_ROWS || !batches.findTexts(listeners))) {
      columns.clear();
    }
    for (Column column : columns) {
      heap.requireHeap((long) BYTES_OF_A_TEXT * column.ranks.size() + 2L * column.characters, 1);
      column.rank();
      fields.set(column.field, Field.BIGINT);
    }
  }

  /** Those of the rows that have numbers for texts. */
  List<Field> fields() {
    return fields;
  }

  /** The pages of one of the batches, with numbers for texts. Each overwrites the one before. */
  Iterator<Rows> numbered(Iterator<Rows> pages) {
    if (columns.isEmpty()) {
      return pages;
    }
    Rows room = Rows.empty(fields);
    return Iterators.transform(
        pages,
        page -> {
          List<Vector> vectors = new ArrayList<>(page.vectors());
          for (Column column : columns) {
            Vector ranks = room.vector(column.field);
            ranks.clear();
            ranks.appendPlaces(page.vector(column.field), column.ranks::get);
            vectors.set(column.field, ranks);
          }
          return new Rows(vectors);
        });
  }

  /** A view of such rows with their texts. See {@link Vector#asTexts}. */
  Rows withTexts(Rows numbered) {
    List<Vector> vectors = new ArrayList<>(numbered.vectors());
    for (Column column : columns) {
      vectors.set(column.field, numbered.vector(column.field).asTexts(column.texts));
    }
    return new Rows(vectors);
  }
}
