package org.muster.engine.run;

import com.google.common.collect.ImmutableList;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Type;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.HeldRows;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.packing.Batches;
import org.muster.engine.rows.packing.OutputBudget;
import org.muster.engine.rows.packing.Packer;

/** Makes up what sites might send. */
final class RandomExchanges {
  private final Random random = new Random(1);
  private final int rowsOfASite;

  RandomExchanges(int rowsOfASite) {
    this.rowsOfASite = rowsOfASite;
  }

  static Bundle packed(Plan plan, List<HeldRows> site, int runs) {
    List<Batch> batches = new ArrayList<>();
    for (int number = 0; number < site.size(); number++) {
      Packer packer = new Packer(number, plan.getExchanges(number), false, new OutputBudget(null));
      for (Rows rows : ImmutableList.copyOf(site.get(number).read())) {
        for (int run = 0; run < runs; run++) {
          Rows part = Rows.empty(rows.fields());
          part.append(rows, rows.size() * run / runs, rows.size() * (run + 1) / runs);
          packer.accept(part);
        }
      }
      batches.add(packer.finish());
    }
    return Batches.bundle(batches);
  }

  /** Only the exchanges of stage 0 that pass the test have rows. */
  List<HeldRows> ofASite(Plan plan, Predicate<Exchange> hasRows) {
    List<HeldRows> exchanges = new ArrayList<>();
    for (Exchange exchange : plan.getExchangesList()) {
      boolean isSent = exchange.getStage() == 0 && hasRows.test(exchange);
      exchanges.add(
          isSent
              ? HeldRows.of(
                  new Rows(exchange.getTypesList().stream().flatMap(this::column).toList()))
              : new HeldRows());
    }
    return exchanges;
  }

  /**
   * Addresses and networks crowd a few thousand prefixes of each family, so a cut inside a prefix
   * would part some that match.
   */
  private Stream<Vector> column(Type type) {
    List<Vector> fields = Rows.empty(Field.of(type)).vectors();
    fields.forEach(field -> field.grow(rowsOfASite));
    Vector first = fields.getFirst();
    for (int row = 0; row < rowsOfASite; row++) {
      if (fields.size() > 1) {
        boolean isIpv4 = random.nextBoolean();
        boolean isNetwork = type.getKind() == Type.Kind.CIDR;
        long prefix = random.nextInt(isNetwork ? 1900 : 2000);
        long host = isNetwork ? 0 : random.nextInt(100);
        first.values()[row] = isIpv4 ? 4 : 6;
        fields.get(1).values()[row] = isIpv4 ? 0 : (prefix - 1000) << 16 | host;
        fields.get(2).values()[row] = isIpv4 ? prefix << 12 | host : 0;
        if (isNetwork) {
          fields.get(3).values()[row] = isIpv4 ? 20 : 48;
        }
      } else if (type.getNullable() && random.nextInt(20) == 0) {
        first.setNull(row);
      } else {
        first.values()[row] =
            switch (first.field()) {
              case VARCHAR -> first.intern("t" + random.nextInt(12));
              case BOOLEAN -> random.nextInt(2);
              case DOUBLE -> Double.doubleToRawLongBits(Math.exp(4 * random.nextGaussian()));
              default -> 1 + random.nextInt(30_000);
            };
      }
    }
    return fields.stream();
  }
}
