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
  /** How a field is made of a vector as it is held. */
  enum Form {
    AS_HELD,
    PART_OF_ADDRESS,
    TEXT,
    IDENTITY
  }

  /** Where a field is read from. The part counts among the fields of its column. */
  record Origin(Form form, int column, int vector, int part) {}

  private final List<Type> columns;
  private final List<Type> withCodes;
  private final List<Integer> addresses = new ArrayList<>();
  private final List<Integer> texts = new ArrayList<>();
  private final int[] vectors;
  private final List<Origin> origins = new ArrayList<>();

  /** By the column: the field of its codes if it is an address, and otherwise zero. */
  private final int[] codeFields;

  CodedLayout(List<Type> columns, boolean codesTexts) {
    this.columns = columns;
    vectors = new int[columns.size()];
    codeFields = new int[vectors.length];
    for (int column = 0, vector = 0; column < vectors.length; column++) {
      Type type = columns.get(column);
      vectors[column] = vector;
      int parts = Field.of(type).size();
      if (type.getKind() == Type.Kind.INET) {
        addresses.add(column);
        for (int part = 0; part < parts; part++) {
          origins.add(new Origin(Form.PART_OF_ADDRESS, column, vector, part));
        }
        vector++;
      } else if (type.getKind() == Type.Kind.TEXT && codesTexts) {
        texts.add(column);
        origins.add(new Origin(Form.TEXT, column, vector++, 0));
      } else {
        for (int part = 0; part < parts; part++) {
          origins.add(new Origin(Form.AS_HELD, column, vector++, part));
        }
      }
    }
    for (int i = 0; i < addresses.size(); i++) {
      codeFields[addresses.get(i)] = origins.size() + i;
    }
    addOrigins(Form.AS_HELD, addresses);
    addOrigins(Form.AS_HELD, texts);
    addOrigins(Form.IDENTITY, addresses);
    List<Type> all = new ArrayList<>(columns);
    all.addAll(Collections.nCopies(2 * addresses.size() + texts.size(), CodedSource.CODE));
    withCodes = List.copyOf(all);
  }

  private void addOrigins(Form form, List<Integer> coded) {
    for (int column : coded) {
      origins.add(new Origin(form, column, vectors[column], 0));
    }
  }

  /** Of each field but the results of searches. The caller must not change the list. */
  List<Origin> origins() {
    return origins;
  }

  boolean isAddress(int column) {
    return column >= 0 && column < codeFields.length && codeFields[column] > 0;
  }

  /** The field that has the codes of a column of addresses. */
  int codeFieldOf(int column) {
    return codeFields[column];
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
