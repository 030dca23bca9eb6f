package org.muster.engine.memory.expressions;

import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Pattern;
import org.muster.core.schema.IpAddress;
import org.muster.engine.rows.Fallback;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Numerics;
import org.muster.engine.rows.Vector;
import org.muster.engine.text.CompiledPatterns;
import org.muster.engine.text.TextFunction;

/** The arguments of one of the {@link RowKernels}, in the row that it has come to. */
final class RowOperands implements TextFunction.Operands {
  /** At three bytes a character, this is within every limit that DuckDB's functions have. */
  private static final int MOST_CHARACTERS = 30_000;

  private static final Pattern PLAIN_NUMBER = Pattern.compile("-?[0-9]+(\\.[0-9]+)?");

  private final CompiledPatterns patterns = new CompiledPatterns();
  private List<List<Vector>> arguments = List.of();
  private int row;

  void turnTo(List<List<Vector>> others, int otherRow) {
    arguments = others;
    row = otherRow;
  }

  @Override
  public String text(int position) {
    return bounded(first(position).text(row));
  }

  @Override
  public long number(int position) {
    Fallback.unless(first(position).carry(row) == 0, Fallback.Reason.UNUSUAL_VALUE);
    return first(position).value(row);
  }

  @Override
  public CompiledPatterns patterns() {
    return patterns;
  }

  double floating(int position) {
    return Double.longBitsToDouble(number(position));
  }

  /** A whole number, a decimal, or a text of digits. */
  BigDecimal exact(int position) {
    Vector vector = first(position);
    if (vector.field() == Field.VARCHAR) {
      return Numerics.parse(vector.text(row));
    }
    return vector.carry(row) == 0
        ? BigDecimal.valueOf(vector.value(row))
        : new BigDecimal(vector.wholeNumber(row));
  }

  /** The only argument, if it is spelled so plainly that a cast is sure to take it. */
  String digits() {
    Fallback.unless(PLAIN_NUMBER.matcher(text(0)).matches(), Fallback.Reason.UNUSUAL_VALUE);
    return text(0);
  }

  IpAddress address() {
    List<Vector> fields = arguments.getFirst();
    return new IpAddress((int) number(0), fields.get(1).value(row), fields.get(2).value(row));
  }

  String network() {
    List<Vector> fields = arguments.getFirst();
    return address() + "/" + (fields.size() > 3 ? fields.get(3).value(row) : address().width());
  }

  String joined() {
    String all = "";
    for (int position = 0; position < arguments.size(); position++) {
      all = bounded(all.concat(text(position)));
    }
    return all;
  }

  boolean hasNull() {
    for (int position = 0; position < arguments.size(); position++) {
      if (first(position).isNull(row)) {
        return true;
      }
    }
    return false;
  }

  /** Whether the row before this one, which has no NULL, has the same arguments. */
  boolean repeat() {
    for (int position = 0; row > 0 && position < arguments.size(); position++) {
      List<Vector> fields = arguments.get(position);
      for (int field = fields.size() - 1; field >= 0; field--) {
        Vector vector = fields.get(field);
        if (vector.value(row) != vector.value(row - 1)
            || vector.carry(row) != vector.carry(row - 1)
            || vector.isNull(row - 1)) {
          return false;
        }
      }
    }
    return row > 0;
  }

  private Vector first(int position) {
    return arguments.get(position).get(0);
  }

  private static String bounded(String text) {
    Fallback.unless(text.length() <= MOST_CHARACTERS, Fallback.Reason.TOO_MUCH_TEXT);
    return text;
  }
}
