package org.muster.ingest.files;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.muster.ingest.progress.CopiedBatch;

/** Learns from a dry run which batches have the files' records with other values. */
final class DifferingBatches {
  private final Map<Long, CopiedBatch> ofFile = new HashMap<>();
  private final Set<Long> differing = new TreeSet<>();
  private final Set<Long> covered = new TreeSet<>();

  void add(List<CopiedBatch> batches) {
    for (CopiedBatch batch : batches) {
      ofFile.merge(
          batch.getSequence(),
          batch,
          (one, other) ->
              one.toBuilder()
                  .setCopiedRecords(one.getCopiedRecords() + other.getCopiedRecords())
                  .setDiffers(one.getDiffers() || other.getDiffers())
                  .build());
    }
  }

  /** Two files may have the same records, so one alone must cover a batch. */
  void finishFile() {
    for (CopiedBatch batch : ofFile.values()) {
      if (batch.getDiffers()) {
        differing.add(batch.getSequence());
      }
      if (batch.getCopiedRecords() == batch.getRecords() && !batch.getAltered()) {
        covered.add(batch.getSequence());
      }
    }
    ofFile.clear();
  }

  /** Throws if withdrawing the batches would lose records that the files do not give again. */
  List<Long> batches() throws IOException {
    for (long batch : differing) {
      if (!covered.contains(batch)) {
        throw new IOException(
            ("Nothing was replaced, since batch %d also has records that these files do not give,"
                    + " or ones that have since been erased, dropped or released after being held."
                    + " Import the whole file, or first undo the old import: see muster imports list.")
                .formatted(batch));
      }
    }
    return List.copyOf(differing);
  }
}
