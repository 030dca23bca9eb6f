package org.muster.engine.duckdb.sql;

import com.google.common.collect.ImmutableList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Join;
import org.muster.core.plan.Type;
import org.muster.engine.rows.QueryException;

/**
 * Renders one join so that DuckDB hashes it whenever it has an equality or an IP_IN.
 *
 * <p>DuckDB is shown no other condition than an equality. It would test an inequality within the
 * join, where it cannot be interrupted until a pair passes. A hidden one becomes a filter of the
 * pairs.
 *
 * <p>That serves only an inner join. So if one of another kind has such a condition, an inner join
 * first finds the matches of each distinct value that the conditions read from the preserved side.
 * That side is then joined to the matches by equality, so a row counts once however many networks
 * hold its address.
 */
final class Joins {
  private static final Type BOOLEAN = Value.typeOf(Type.Kind.BOOLEAN);

  private final Names names;
  private final Leaves leaves;
  private final JoinConditions conditions;

  Joins(Names names, Leaves leaves, JoinConditions conditions) {
    this.names = names;
    this.leaves = leaves;
    this.conditions = conditions;
  }

  Select render(Join.Kind kind, Select left, Select right) {
    if (kind == Join.Kind.INNER) {
      return inner(left, right);
    }
    if (conditions.onlyEquateSides()) {
      Select first = names.close(left);
      Select second = searched(kind, right);
      return join(kind, first, second, on(conditions.all(), first, second));
    }
    if (kind == Join.Kind.FULL) {
      return full(names.share(left), names.share(right));
    }
    if (kind == Join.Kind.RIGHT) {
      return swap(
          preserve(Join.Kind.LEFT, false, names.share(right), left), right.columns().size());
    }
    return preserve(kind, true, names.share(left), right);
  }

  private Select inner(Select left, Select right) {
    Optional<Expression> containment = conditions.containment();
    List<JoinConditions> alternatives =
        containment.isEmpty() ? conditions.alternatives() : List.of();
    if (!alternatives.isEmpty()) {
      Supplier<Select> lefts = names.share(left);
      Supplier<Select> rights = names.share(right);
      return names.union(
          alternatives.stream()
              .map(each -> new Joins(names, leaves, each).inner(lefts.get(), rights.get()))
              .toList());
    }
    Select first = names.close(left);
    Select second = names.close(right);
    if (containment.isEmpty()) {
      return join(Join.Kind.INNER, first, second, on(conditions.all(), first, second));
    }
    List<Expression> operands = containment.get().getCall().getArgumentsList();
    List<Value> values =
        Operators.render(operands, concat(first.columns(), second.columns()), leaves);
    boolean addressIsLeft = conditions.isOnLeft(operands.getFirst());
    Supplier<Select> networks = names.share(append(addressIsLeft ? second : first, values.get(1)));
    Select candidates = candidates(addressIsLeft ? first : second, values.get(0), networks.get());
    Select listed = networks.get();

    first = dropLast(addressIsLeft ? candidates : listed);
    second = dropLast(addressIsLeft ? listed : candidates);
    List<Expression> others = new ArrayList<>(conditions.all());
    others.remove(containment.get());
    Value network = AddressSql.convert(listed.columns().getLast(), Value.typeOf(Type.Kind.CIDR));
    String equal = Operators.partwise(candidates.columns().getLast(), "=", network);
    return join(Join.Kind.INNER, first, second, equal + " AND " + on(others, first, second));
  }

  /** Each row once for every length that some network has, with its address's network that long. */
  private Select candidates(Select rows, Value address, Select networks) {
    Value network = networks.columns().getLast();
    Type cidr = Value.typeOf(Type.Kind.CIDR);
    String family = network.part(0);
    String bits = AddressSql.length(network);
    List<String> mask =
        List.of(family, AddressSql.highMask(bits), AddressSql.lowMask(family, bits), bits);
    Select masks =
        names.close(
            networks.with(List.of(new Value(cidr, mask))), " GROUP BY " + family + ", " + bits);
    Value each = masks.column(0);
    String on = address.part(0) + " = " + each.part(0);
    if (address.kind() == Type.Kind.CIDR) {
      on += " AND " + address.part(3) + " >= " + each.part(3);
    }
    Value masked =
        new Value(
            cidr,
            List.of(
                address.part(0),
                "(" + address.part(1) + " & " + each.part(1) + ")",
                "(" + address.part(2) + " & " + each.part(2) + ")",
                each.part(3)));
    return names.close(append(join(Join.Kind.INNER, rows, masks, on).with(rows.columns()), masked));
  }

  /** Gives the preserved side's columns first, whichever side of the plan's join it is. */
  private Select preserve(
      Join.Kind kind, boolean isLeft, Supplier<Select> preserved, Select other) {
    List<Integer> read = conditions.columnsRead(isLeft);
    Select all = preserved.get();
    Select keys = names.distinct(all.with(all.columns(read)));
    List<Value> inPlace = new ArrayList<>();
    for (int column = 0; column < all.columns().size(); column++) {
      inPlace.add(
          read.contains(column)
              ? keys.column(read.indexOf(column))
              : Literals.nullOf(all.column(column).type()));
    }
    Select pairs =
        isLeft
            ? inner(keys.with(inPlace), other)
            : swap(inner(other, keys.with(inPlace)), other.columns().size());
    List<Value> otherColumns =
        kind == Join.Kind.LEFT
            ? pairs.columns().subList(inPlace.size(), pairs.columns().size())
            : List.of();
    Select found = pairs.with(concat(pairs.columns(read), otherColumns));
    Select matches = searched(kind, kind == Join.Kind.LEFT ? found : names.distinct(found));

    Select rows = preserved.get();
    List<String> same = new ArrayList<>(List.of("true"));
    for (int i = 0; i < read.size(); i++) {
      same.add(
          Operators.partwise(rows.column(read.get(i)), "IS NOT DISTINCT FROM", matches.column(i)));
    }
    List<Value> added = matches.columns().subList(read.size(), matches.columns().size());
    return join(kind, rows, matches.with(added), String.join(" AND ", same));
  }

  private Select full(Supplier<Select> left, Supplier<Select> right) {
    Select withLeft = preserve(Join.Kind.LEFT, true, left, right.get());
    Select unmatched = preserve(Join.Kind.ANTI, false, right, left.get());
    List<Value> nulls = Names.typesOf(left.get().columns()).stream().map(Literals::nullOf).toList();
    Select withoutLeft = unmatched.with(concat(nulls, unmatched.columns()));
    return names.union(List.of(withLeft, withoutLeft));
  }

  /** A MARK becomes an EXISTS, which DuckDB cannot flatten if it has a semi join inside it. */
  private Select searched(Join.Kind kind, Select rows) {
    return kind == Join.Kind.MARK ? names.share(rows).get() : names.close(rows);
  }

  /** Both sides must be closed blocks. */
  private static Select join(Join.Kind kind, Select left, Select right, String on) {
    String from = left.from() + " " + kind + " JOIN " + right.from() + " ON " + on;
    return switch (kind) {
      case INNER, LEFT, RIGHT, FULL -> new Select(from, concat(left.columns(), right.columns()));
      case SEMI, ANTI -> new Select(from, left.columns());
      case MARK -> append(left, new Value(BOOLEAN, "(EXISTS (" + right.where(on).text("1") + "))"));
      case UNRECOGNIZED -> throw QueryException.invalidPlan("an unknown kind of join");
    };
  }

  private String on(List<Expression> expressions, Select left, Select right) {
    List<Value> columns = concat(left.columns(), right.columns());
    List<String> equalities = new ArrayList<>();
    List<String> others = new ArrayList<>();
    for (Expression condition : expressions) {
      String sql = Operators.render(condition, columns, leaves).sql();
      (conditions.equatesSides(condition) ? equalities : others).add(sql);
    }
    return StatementSize.allOf(equalities, others);
  }

  private static Select append(Select select, Value column) {
    return select.with(concat(select.columns(), List.of(column)));
  }

  private static Select dropLast(Select select) {
    return select.with(select.columns().subList(0, select.columns().size() - 1));
  }

  /** Moves the first {@code count} columns to the end. */
  private static Select swap(Select select, int count) {
    List<Value> columns = select.columns();
    return select.with(concat(columns.subList(count, columns.size()), columns.subList(0, count)));
  }

  static List<Value> concat(List<Value> first, List<Value> second) {
    return ImmutableList.<Value>builder().addAll(first).addAll(second).build();
  }
}
