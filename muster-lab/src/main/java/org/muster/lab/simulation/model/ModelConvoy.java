package org.muster.lab.simulation.model;

import java.util.List;
import org.muster.core.query.Batch;
import org.muster.core.query.Cargo;
import org.muster.core.query.Difference;

/** Lightens parcels by as much as {@code ConvoyBenchmark} found for the attack's questions. */
final class ModelConvoy {
  /** To shrink, and again to restore. */
  static final double MILLIS_PER_ROW = 80e-6;

  /** So many contributions together weigh as much as their number to this power would alone. */
  private static final double GROWTH = 0.45;

  private ModelConvoy() {}

  static List<Cargo> shrink(List<Cargo> cargoes) {
    long contributions =
        cargoes.stream().filter(cargo -> cargo.getBatch().getExchange() == 0).count();
    double share = StrictMath.pow((double) Math.max(1, contributions), GROWTH - 1);
    return cargoes.stream()
        .map(
            cargo -> {
              long bytes = Parcel.decode(cargo.getBatch().getData()).bytes();
              // The model has no edits to send, so their number holds the weight to go back to.
              return cargo.toBuilder()
                  .setBatch(weighing(cargo.getBatch(), (long) (bytes * share)))
                  .setDifference(
                      Difference.newBuilder().setEdits(Batch.newBuilder().setRows(bytes)))
                  .build();
            })
        .toList();
  }

  static List<Batch> restore(List<Cargo> cargoes) {
    return cargoes.stream()
        .map(cargo -> weighing(cargo.getBatch(), cargo.getDifference().getEdits().getRows()))
        .toList();
  }

  private static Batch weighing(Batch batch, long bytes) {
    Parcel was = Parcel.decode(batch.getData());
    return new Parcel(bytes, was.order(), was.provenance(), was.volume(), was.destination())
        .toBatch(batch.getExchange(), 0)
        .build();
  }
}
