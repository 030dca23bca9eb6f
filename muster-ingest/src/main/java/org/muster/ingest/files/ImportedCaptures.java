package org.muster.ingest.files;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.muster.ingest.progress.CaptureRun;
import org.muster.ingest.progress.CaptureRuns;

/** Notes each exporter's first and last message in a file, so that the site can find holes. */
final class ImportedCaptures {
  private final Map<Long, CaptureRun.Builder> ofFile = new HashMap<>();
  private final Set<Long> withoutRate = new HashSet<>();

  void noteWithoutRate(long exporter) {
    withoutRate.add(exporter);
  }

  void add(long exporter, int number, int count, long millis) {
    CaptureRun.Builder run =
        ofFile.computeIfAbsent(
            exporter,
            _ ->
                CaptureRun.newBuilder()
                    .setFirst(number)
                    .setFirstCount(count)
                    .setFirstMillis(millis)
                    .setLast(number));
    if (millis > run.getLastMillis() || number - run.getLast() >= 0) {
      run.setLast(number).setLastCount(count).setLastMillis(millis);
    }
  }

  List<CaptureRuns> endFile() {
    List<CaptureRuns> all = new ArrayList<>();
    ofFile.forEach(
        (exporter, run) -> {
          CaptureRuns.Builder runs = CaptureRuns.newBuilder().setExporter(exporter).addRuns(run);
          all.add((withoutRate.contains(exporter) ? runs.setWithoutRate(run) : runs).build());
        });
    withoutRate.clear();
    ofFile.clear();
    return all;
  }
}
