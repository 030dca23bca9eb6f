package org.muster.engine.rows.operators;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.muster.core.masking.Pseudonyms;
import org.muster.core.plan.Column;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.IpNetwork;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.RowSink;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/** Applies a site's {@link Pseudonyms} to rows. The vectors that it is given may be overwritten. */
public final class Masking {
  private Masking() {}

  /** A sink for stored rows with these columns, which passes them on as queries may see them. */
  public static RowSink before(RowSink sink, List<Column> columns, Pseudonyms pseudonyms) {
    if (!pseudonyms.masks()) {
      return sink;
    }
    return run -> {
      List<Vector> shown = new ArrayList<>();
      for (Column column : columns) {
        int first = shown.size();
        List<Vector> parts =
            run.vectors().subList(first, first + Field.of(column.getType()).size());
        shown.addAll(Pseudonyms.appliesTo(column) ? show(parts, pseudonyms) : parts);
      }
      sink.accept(new Rows(shown));
    };
  }

  /** Masks one column, given as its fields: one for a text, three for an address, or four. */
  public static List<Vector> show(List<Vector> parts, Pseudonyms pseudonyms) {
    if (parts.size() == 1) {
      return List.of(showTexts(parts.getFirst(), pseudonyms));
    }
    long[] families = parts.get(0).values();
    long[] highs = parts.get(1).values();
    long[] lows = parts.get(2).values();
    long[] lengths = parts.size() > 3 ? parts.get(3).values() : null;
    for (int row = 0, rows = parts.getFirst().size(); row < rows; row++) {
      // A network can be changed only if its first address would be.
      IpAddress shown = pseudonyms.replacement((int) families[row], highs[row], lows[row]);
      if (shown == null) {
        continue;
      }
      if (lengths != null) {
        IpNetwork network = pseudonyms.show(networkAt(parts, row));
        shown = network.address();
        lengths[row] = network.bits();
      }
      families[row] = shown.family();
      highs[row] = shown.high();
      lows[row] = shown.low();
    }
    return parts;
  }

  /** Changes each network in a column. */
  public static List<Vector> replace(
      List<Vector> parts, Function<IpNetwork, @Nullable IpNetwork> change) {
    for (int row = 0, rows = parts.getFirst().size(); row < rows; row++) {
      IpNetwork network = parts.getFirst().isNull(row) ? null : change.apply(networkAt(parts, row));
      if (network == null) {
        for (Vector part : parts) {
          part.setNull(row);
        }
      } else {
        parts.get(0).values()[row] = network.address().family();
        parts.get(1).values()[row] = network.address().high();
        parts.get(2).values()[row] = network.address().low();
        parts.get(3).values()[row] = network.bits();
      }
    }
    return parts;
  }

  public static IpNetwork networkAt(List<Vector> parts, int row) {
    IpAddress first =
        new IpAddress(
            (int) parts.get(0).value(row), parts.get(1).value(row), parts.get(2).value(row));
    return new IpNetwork(first, (int) parts.get(3).value(row));
  }

  private static Vector showTexts(Vector stored, Pseudonyms pseudonyms) {
    Vector shown = new Vector(Field.VARCHAR);
    int[] places =
        stored.dictionary().stream().map(pseudonyms::show).mapToInt(shown::intern).toArray();
    shown.grow(stored.size());
    for (int row = 0; row < stored.size(); row++) {
      if (stored.isNull(row)) {
        shown.setNull(row);
      } else {
        shown.values()[row] = places[(int) stored.value(row)];
      }
    }
    return shown;
  }
}
