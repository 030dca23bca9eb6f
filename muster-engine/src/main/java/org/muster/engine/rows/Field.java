package org.muster.engine.rows;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.muster.core.plan.Type;

/**
 * A physical type, named as in DuckDB. A column of a plan is one field, or several if an address.
 */
public enum Field {
  BOOLEAN,
  UTINYINT,
  INTEGER,
  DATE,
  BIGINT,
  UBIGINT,
  TIMESTAMP,
  DOUBLE,
  HUGEINT,
  VARCHAR;

  /** By the number of the kind. Every step of a query asks many times. */
  private static final Field[][] OF_KINDS =
      IntStream.iterate(0, number -> number + 1)
          .mapToObj(Type.Kind::forNumber)
          .takeWhile(Objects::nonNull)
          .map(kind -> of(kind).toArray(Field[]::new))
          .toArray(Field[][]::new);

  /** An address is its family and two halves. A network adds its length. */
  public static List<Field> of(Type type) {
    return of(type.getKind());
  }

  private static Field[] arrayOf(Type type) {
    int kind = type.getKindValue();
    QueryException.checkPlan(kind >= 0 && kind < OF_KINDS.length, "unknown type");
    return OF_KINDS[kind];
  }

  private static List<Field> of(Type.Kind kind) {
    return switch (kind) {
      case BOOLEAN -> List.of(BOOLEAN);
      case INTEGER -> List.of(INTEGER);
      case BIGINT, INTERVAL -> List.of(BIGINT);
      case HUGEINT -> List.of(HUGEINT);
      case DOUBLE -> List.of(DOUBLE);
      // Decimals are rare, and as text one field serves every scale.
      case TEXT, DECIMAL -> List.of(VARCHAR);
      case TIMESTAMP -> List.of(TIMESTAMP);
      case DATE -> List.of(DATE);
      case INET -> List.of(UTINYINT, UBIGINT, UBIGINT);
      case CIDR -> List.of(UTINYINT, UBIGINT, UBIGINT, UTINYINT);
      case UNRECOGNIZED -> throw QueryException.invalidPlan("unknown type");
    };
  }

  public static List<Field> of(List<Type> types) {
    // Lists are of many classes, and the quick compiler makes each call on one slow.
    Object[] all = types.toArray();
    List<Field> fields = new ArrayList<>(2 * all.length + 2);
    for (Object type : all) {
      for (Field field : arrayOf((Type) type)) {
        fields.add(field);
      }
    }
    return fields;
  }

  /**
   * Whether the types differ only in their nullability, and so have their values in the same form.
   */
  public static boolean areAlike(List<Type> some, List<Type> others) {
    boolean alike = some.size() == others.size();
    for (int column = 0; alike && column < some.size(); column++) {
      Type one = some.get(column);
      Type other = others.get(column);
      alike =
          one.getKindValue() == other.getKindValue()
              && one.getScale() == other.getScale()
              && one.getDigits() == other.getDigits()
              && one.hasElement() == other.hasElement()
              && one.getElementValue() == other.getElementValue();
    }
    return alike;
  }

  /** Where each column's fields begin among the fields of all, and then where the last end. */
  public static int[] firsts(List<Type> types) {
    Object[] all = types.toArray();
    int[] firsts = new int[all.length + 1];
    for (int column = 0; column < all.length; column++) {
      firsts[column + 1] = firsts[column] + arrayOf((Type) all[column]).length;
    }
    return firsts;
  }

  /** Where the fields of the given columns are among the fields of all. */
  public static int[] positions(List<Type> types, List<Integer> columns) {
    int[] firsts = firsts(types);
    int count = firsts.length - 1;
    IntArrayList positions = new IntArrayList(firsts[count]);
    for (int i = 0, wanted = columns.size(); i < wanted; i++) {
      int column = columns.get(i);
      QueryException.checkPlan(column >= 0 && column < count, "no such key");
      for (int position = firsts[column]; position < firsts[column + 1]; position++) {
        positions.add(position);
      }
    }
    return positions.toIntArray();
  }
}
