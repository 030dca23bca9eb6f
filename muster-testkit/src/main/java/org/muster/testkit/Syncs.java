package org.muster.testkit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;

/**
 * Shows what would outlast a loss of power, by listing the files and folders that some code syncs.
 * The JVM's flight recorder sees each sync.
 */
public final class Syncs {
  /** The code to watch. */
  public interface Action {
    void run() throws IOException;
  }

  private Syncs() {}

  /** Runs the action, and returns what it synced under that folder, in order. */
  public static List<Path> under(Path folder, Action action) throws IOException {
    Path events = Files.createTempFile("syncs", ".jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
      recording.start();
      action.run();
      recording.stop();
      recording.dump(events);
      return RecordingFile.readAllEvents(events).stream()
          .sorted(Comparator.comparing(RecordedEvent::getStartTime))
          .map(event -> event.getString("path"))
          .filter(Objects::nonNull)
          .map(Path::of)
          .filter(path -> path.startsWith(folder))
          .toList();
    } finally {
      Files.delete(events);
    }
  }
}
