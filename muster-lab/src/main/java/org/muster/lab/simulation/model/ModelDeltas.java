package org.muster.lab.simulation.model;

import java.util.ArrayList;
import java.util.List;
import org.muster.core.execution.BatchCodec;
import org.muster.core.query.Batch;
import org.muster.core.query.TypedBatch;

/** Lightens parcels by as much as delta encoding was measured to for the attack's questions. */
final class ModelDeltas {
  /** To encode, and again to decode. */
  static final double MILLIS_PER_ROW = 80e-6;

  /** So many contributions together weigh as much as their number to this power would alone. */
  private static final double GROWTH = 0.45;

  private ModelDeltas() {}

  static List<TypedBatch> encode(List<TypedBatch> batches) {
    List<TypedBatch> encoded = new ArrayList<>();
    int contributions = 0;
    long total = 0;
    for (int place = 0; place < batches.size() && total < BatchCodec.MOST_DELTA_BYTES; place++) {
      Batch batch = batches.get(place).getBatch();
      contributions += (batch.getExchange() == 0 || place == 0) ? 1 : 0;
      double share =
          StrictMath.pow(contributions, GROWTH) - StrictMath.pow(contributions - 1, GROWTH);
      long bytes = Parcel.decode(batch.getData()).bytes();
      long lighter = (long) (bytes * share);
      TypedBatch.Builder delta =
          batches.get(place).toBuilder().setBatch(weighing(batch, lighter, 0));
      // The model has no edits to send, so two of their counts hold the sizes to go back to.
      delta.getDeltaBuilder().getEditsBuilder().setRows(bytes);
      delta.getDeltaBuilder().getInsertedBuilder().setRows(batch.getData().size());
      encoded.add(delta.build());
      total += lighter;
    }
    return encoded;
  }

  static List<Batch> decode(List<TypedBatch> batches) {
    return batches.stream()
        .map(
            typed ->
                weighing(
                    typed.getBatch(),
                    typed.getDelta().getEdits().getRows(),
                    (int) typed.getDelta().getInserted().getRows()))
        .toList();
  }

  private static Batch weighing(Batch batch, long bytes, int bytesInMemory) {
    Parcel was = Parcel.decode(batch.getData());
    Parcel now = new Parcel(bytes, was.order(), was.provenance(), was.volume(), was.destination());
    return batch.toBuilder().setData(now.toBatch(0, bytesInMemory).getData()).build();
  }
}
