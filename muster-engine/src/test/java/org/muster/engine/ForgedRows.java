package org.muster.engine;

import java.util.List;
import java.util.function.Consumer;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Plan;
import org.muster.core.query.Bundle;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.packing.Batches;
import org.muster.engine.rows.packing.OutputBudget;
import org.muster.engine.rows.packing.Packer;
import org.muster.engine.rows.packing.Spools;

/** Alters a contribution as a dishonest site would. */
public final class ForgedRows {
  private ForgedRows() {}

  /** Unpacks the rows of the first exchange, has them edited, and packs them properly again. */
  public static Bundle edit(Plan plan, Bundle honest, Consumer<Rows> edit) {
    Exchange exchange = plan.getExchanges(0);
    List<Field> fields = Field.of(exchange.getTypesList());
    Rows rows = Rows.empty(fields);
    Batches.of(0, fields, List.of(honest)).read().forEachRemaining(rows::append);
    edit.accept(rows);
    Packer packer = new Packer(0, exchange, false, new OutputBudget(Spools.TEMPORARY));
    packer.accept(rows);
    return honest.toBuilder().setBatches(0, packer.finish()).build();
  }

  /** Gives the last field of every row this value. */
  public static Consumer<Rows> lastField(long value) {
    return rows -> {
      for (int row = 0; row < rows.size(); row++) {
        rows.vectors().getLast().values()[row] = value;
      }
    };
  }

  /** Sends the last row twice. */
  public static Consumer<Rows> repeatedRow() {
    return rows -> rows.append(rows.pick(new int[] {rows.size() - 1}, 1));
  }

  /** Replaces every text in the first field. */
  public static Consumer<Rows> firstText(String text) {
    return rows -> {
      for (int row = 0; row < rows.size(); row++) {
        rows.vector(0).values()[row] = rows.vector(0).intern(text);
      }
    };
  }
}
