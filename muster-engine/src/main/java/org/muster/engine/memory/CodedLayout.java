package org.muster.engine.memory;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.muster.core.plan.Type;
import org.muster.engine.rows.Field;

/**
 * Where the columns of a {@link CodedSource} are. Every step of a query asks, so it is worked out
 * once.
 */
final class CodedLayout {
  private final List<Type> columns;
  private final List<Type> withCodes;
  private final List<Integer> addresses = new ArrayList<>();
  private final List<Integer> texts = new ArrayList<>();
  private final int[] vectors;

  CodedLayout(List<Type> columns, boolean codesTexts) {
    this.columns = columns;
    vectors = new int[columns.size()];
    for (int column = 0, vector = 0; column < vectors.length; column++) {
      Type type = columns.get(column);
      vectors[column] = vector;
      vector += type.getKind() == Type.Kind.INET ? 1 : Field.of(type).size();
      if (type.getKind() == Type.Kind.INET) {
        addresses.add(column);
      } else if (type.getKind() == Type.Kind.TEXT && codesTexts) {
        texts.add(column);
      }
    }
    List<Type> all = new ArrayList<>(columns);
    all.addAll(Collections.nCopies(2 * addresses.size() + texts.size(), CodedSource.CODE));
    withCodes = List.copyOf(all);
  }

  List<Type> columns() {
    return columns;
  }

  /** The types of all the columns but the results of searches. */
  List<Type> withCodes() {
    return withCodes;
  }

  /** The columns of addresses. The caller must not change the list. */
  List<Integer> addresses() {
    return addresses;
  }

  /** The same for the texts that are held as codes in a {@link TextDictionary}. */
  List<Integer> texts() {
    return texts;
  }

  int vectorOf(int column) {
    return vectors[column];
  }
}
