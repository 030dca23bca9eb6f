package org.muster.core.schema;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Column;
import org.muster.core.plan.Type;

/**
 * One column of a table.
 *
 * @param choices all the words that it can hold; empty if it is not a column of fixed words
 */
public record ColumnDefinition(
    String name, Role role, boolean isNullable, ImmutableSet<String> choices) {

  public ColumnDefinition {
    checkArgument(name.matches("[a-z][a-z0-9_]*"), "%s is no name for a column", name);
    for (Role other : Role.values()) {
      checkArgument(
          other.columnName().map(its -> its.equals(name) == (other == role)).orElse(true),
          "%s cannot be the name of a column in the role %s",
          name,
          role);
    }
  }

  /** For a role that fixes its column's name. */
  static ColumnDefinition required(Role role) {
    ImmutableSet<String> choices =
        role == Role.DIRECTION
            ? Stream.of(Direction.values())
                .map(Direction::toString)
                .collect(ImmutableSet.toImmutableSet())
            : ImmutableSet.of();
    return new ColumnDefinition(role.columnName().orElseThrow(), role, false, choices);
  }

  static ColumnDefinition nullable(Role role) {
    ColumnDefinition column = required(role);
    return new ColumnDefinition(column.name, role, true, column.choices);
  }

  static ColumnDefinition nullable(String name, Role role) {
    return new ColumnDefinition(name, role, true, ImmutableSet.of());
  }

  static ColumnDefinition choice(String name, Set<String> words) {
    return new ColumnDefinition(name, Role.CHOICE, false, ImmutableSet.copyOf(words));
  }

  /** As a plan describes it. */
  Column toColumn() {
    return Column.newBuilder()
        .setName(name)
        .setTypeName(Ascii.toLowerCase(role.kind().name()))
        .setType(Type.newBuilder().setKind(role.kind()).setNullable(isNullable))
        .build();
  }

  /** Throws, in words for whoever sent the value, if the column cannot hold it. */
  void check(@Nullable Object value) {
    if (value == null) {
      checkArgument(isNullable, "%s: must not be empty", name);
      return;
    }
    checkArgument(javaType().isInstance(value), "%s: must be a %s", name, javaType());
    switch (value) {
      case Long millis when role.kind() == Type.Kind.TIMESTAMP ->
          ValueChecks.checkTime(name, millis);
      case Number number -> role.check(number.longValue());
      case String word when role == Role.CHOICE -> ValueChecks.checkChoice(name, word, choices);
      case String text -> ValueChecks.checkText(name, text);
      default -> {}
    }
  }

  private Class<?> javaType() {
    return switch (role.kind()) {
      case INTEGER -> Integer.class;
      case BIGINT, TIMESTAMP -> Long.class;
      case BOOLEAN -> Boolean.class;
      case INET -> IpAddress.class;
      case CIDR -> IpNetwork.class;
      default -> role == Role.DIRECTION ? Direction.class : String.class;
    };
  }
}
