package org.muster.sql.lists;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.muster.core.masking.Pseudonyms;
import org.muster.core.plan.ListEncoding;
import org.muster.core.plan.ListEncoding.ListColumn;
import org.muster.core.plan.ListReference;
import org.muster.core.runtime.Interruption;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.IpNetwork;
import org.muster.sql.syntax.Rejection;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.ValueText;

/**
 * A table that the asker supplies, in the form in which it travels.
 *
 * @param pseudonymous the positions of the columns that hold a masked host's pseudonym
 * @param objection why this question may not read it, which only binding the SQL shows that it does
 */
public record AttachedList(
    ListReference reference,
    ByteString content,
    List<String> columnNames,
    List<SqlType> columnTypes,
    Set<Integer> pseudonymous,
    Optional<String> objection) {
  public static final int MOST_COLUMNS = 100;

  /** A column as a client describes it. Its type is named as in PostgreSQL. */
  public record Column(String name, String type) {}

  /**
   * Reads each value from its text, as a cast would.
   *
   * @throws IllegalArgumentException with a sentence for the analyst, if the list is unusable
   */
  public static AttachedList of(
      String name, List<Column> columns, List<List<@Nullable String>> rows) {
    checkArgument(
        AnswerReferences.idOfList(name).isEmpty(),
        "\"%s\" is kept for the stored answer with that ID. Give the list another name.",
        name);
    checkArgument(
        Set.copyOf(Lists.transform(columns, Column::name)).size() == columns.size(),
        "Two columns of \"%s\" have the same name.",
        name);
    return named(name, columns, rows);
  }

  /** Stands for a list of which only the name is known, while a statement's types are sought. */
  public static AttachedList unknown(String name) {
    ListReference reference = ListReference.newBuilder().setName(name).build();
    return new AttachedList(
        reference, ByteString.EMPTY, List.of(), List.of(), Set.of(), Optional.empty());
  }

  /** The same bytes under finer types. An interval or an array is held as its text. */
  public AttachedList readAs(List<SqlType> types) {
    return new AttachedList(reference, content, columnNames, types, pseudonymous, objection);
  }

  /** The rows of a stored answer, under a name that no other list may have. */
  public static AttachedList ofAnswer(
      String id, List<Column> columns, List<List<@Nullable String>> rows) {
    return named(AnswerReferences.listName(id), columns, rows);
  }

  private static AttachedList named(
      String name, List<Column> columns, List<List<@Nullable String>> rows) {
    checkShape(name, columns, rows);
    ListReference.Builder reference = ListReference.newBuilder().setName(name).setRows(rows.size());
    List<SqlType> types = new ArrayList<>();
    List<ListColumn> encoded = new ArrayList<>();
    Set<Integer> pseudonymous = new HashSet<>();
    for (int position = 0; position < columns.size(); position++) {
      Column column = columns.get(position);
      SqlType declared = typeNamed(column.type());
      List<Constant> values = new ArrayList<>();
      try {
        for (List<@Nullable String> row : rows) {
          Interruption.check();
          values.add(parse(row.get(position), declared));
        }
      } catch (Rejection invalid) {
        throw new IllegalArgumentException(
            "In row %d of \"%s\", column \"%s\": %s."
                .formatted(values.size() + 1, name, column.name(), invalid.getMessage()),
            invalid);
      }
      if (values.stream().anyMatch(value -> Pseudonyms.occurIn(value.value()))) {
        pseudonymous.add(position);
      }
      SqlType type = typeOf(values, declared);
      checkArgument(
          fitOneColumn(
              Lists.transform(
                  values,
                  each -> each.value() instanceof BigDecimal number ? number : BigDecimal.ZERO)),
          "In \"%s\", column \"%s\" needs over 38 digits. Give it the type double precision.",
          name,
          column.name());
      types.add(type);
      reference.addTypes(type.toPlan(values.stream().anyMatch(Constant::isNull)));
      encoded.add(
          new ListColumn(
              column.name(),
              reference.getTypes(position),
              Lists.transform(values, value -> widened(value, type).toPlan())));
    }
    ByteString content = ListEncoding.write(encoded);
    reference.setDigest(ListEncoding.digestOf(content)).setBytes(content.size());
    return new AttachedList(
        reference.build(),
        content,
        columns.stream().map(Column::name).toList(),
        List.copyOf(types),
        Set.copyOf(pseudonymous),
        Optional.empty());
  }

  /** The list without its rows, which a question is rejected for reading. */
  public AttachedList barred(String why) {
    return new AttachedList(
        reference, ByteString.EMPTY, columnNames, columnTypes, pseudonymous, Optional.of(why));
  }

  /** Whether all the numbers are exact numerics at the largest of their scales. */
  public static boolean fitOneColumn(Iterable<BigDecimal> numbers) {
    long whole = 0;
    int scale = 0;
    for (BigDecimal number : numbers) {
      whole = Math.max(whole, (long) number.precision() - number.scale());
      scale = Math.max(scale, number.scale());
    }
    return scale <= SqlType.MAX_SCALE && whole + scale <= SqlType.MAX_DIGITS;
  }

  String name() {
    return reference.getName();
  }

  private static void checkShape(
      String name, List<Column> columns, List<List<@Nullable String>> rows) {
    checkArgument(
        !columns.isEmpty() && columns.size() <= MOST_COLUMNS,
        "\"%s\" must have from 1 to %s columns.",
        name,
        MOST_COLUMNS);
    checkArgument(
        rows.size() <= ListEncoding.MOST_ROWS,
        "\"%s\" has %s rows, and a list may have 100,000 at most.",
        name,
        rows.size());
    checkArgument(
        (long) rows.size() * columns.size() <= ListEncoding.MOST_VALUES,
        "\"%s\" has more than 2,000,000 values. Leave out some columns.",
        name);
    for (int row = 0; row < rows.size(); row++) {
      if (rows.get(row).size() != columns.size()) {
        throw new IllegalArgumentException(
            "Row %d of \"%s\" does not have one value for each column.".formatted(row + 1, name));
      }
    }
  }

  /** Throws {@link IllegalArgumentException} if no list can have that type. */
  public static SqlType typeNamed(String name) {
    return switch (name.toLowerCase(Locale.ROOT)) {
      case "inet" -> SqlType.INET;
      case "cidr" -> SqlType.CIDR;
      case "text", "varchar" -> SqlType.TEXT;
      case "integer", "int", "int4", "smallint", "int2" -> SqlType.INTEGER;
      case "bigint", "int8" -> SqlType.BIGINT;
      case "numeric" -> SqlType.WHOLE;
      case "double precision" -> SqlType.DOUBLE;
      case "boolean" -> SqlType.BOOLEAN;
      case "timestamp" -> SqlType.TIMESTAMP;
      case "timestamptz" -> SqlType.TIMESTAMPTZ;
      case "date" -> SqlType.DATE;
      default ->
          throw new IllegalArgumentException(
              "A list cannot have the type \""
                  + name
                  + "\". Use inet, cidr, text, integer, bigint, numeric, double precision, boolean, timestamp or date.");
    };
  }

  private static Constant parse(@Nullable String text, SqlType type) {
    if (text == null) {
      return Constant.nullOf(type);
    }
    if (text.indexOf('\0') >= 0) {
      throw new Rejection("a value cannot hold a zero byte");
    }
    Constant value =
        type.equals(SqlType.TIMESTAMP)
            ? ValueText.zonedTimestamp(text)
            : ValueText.parse(text, type);
    if (value.type().equals(SqlType.QUOTIENT)) {
      throw new Rejection("a numeric may have 18 digits after the point");
    }
    return value;
  }

  /** An inet column may turn out to hold networks too, and a numeric one to need a larger scale. */
  private static SqlType wider(SqlType one, SqlType other) {
    return other.equals(SqlType.PREFIXED) || other.scale() > one.scale() ? other : one;
  }

  private static SqlType typeOf(List<Constant> values, SqlType declared) {
    SqlType type = values.stream().map(Constant::type).reduce(declared, AttachedList::wider);
    return values.stream().allMatch(value -> value.isNull() || value.type().scale() == type.scale())
        ? type
        : type.withVaryingScale();
  }

  private static Constant widened(Constant value, SqlType type) {
    return switch (value.value()) {
      case IpAddress address when type.equals(SqlType.PREFIXED) ->
          new Constant(type, new IpNetwork(address, address.width()));
      case BigDecimal number -> new Constant(type, number.setScale(type.scale()));
      case null, default -> value;
    };
  }
}
