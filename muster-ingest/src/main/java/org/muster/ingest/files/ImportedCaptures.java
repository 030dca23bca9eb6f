package org.muster.ingest.files;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.muster.ingest.progress.CaptureRun;
import org.muster.ingest.progress.CaptureRuns;

/** Notes each exporter's first and last message in a file, so that the site can find holes. */
final class ImportedCaptures {
  private final Map<Long, CaptureRun.Builder> ofFile = new HashMap<>();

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
        (exporter, run) ->
            all.add(CaptureRuns.newBuilder().setExporter(exporter).addRuns(run).build()));
    ofFile.clear();
    return all;
  }
}
