package org.muster.ingest.sources;

import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.Disk;
import org.muster.ingest.progress.FileRecord;
import org.muster.store.SiteStore;
import org.muster.store.batches.Gap;
import org.muster.store.batches.Origin;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a source's senders on disk, so that one that dies while the peer is down is missed. It
 * shows each of their gaps in manifests while that lasts, and stores it when it ends.
 */
final class ExporterFile implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(ExporterFile.class);
  private static final Duration SAVE_EVERY = Duration.ofSeconds(10);
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

  private final Disk disk;
  private final String name;
  private final Exporters exporters;
  private final SiteStore store;
  private final Origin origin;
  private final Runnable stopShowing;
  private @Nullable Poller saving;
  private long saveAtNanos = System.nanoTime();
  private SavedExporters saved = SavedExporters.getDefaultInstance();

  /** Call it before the listener listens. */
  ExporterFile(Disk disk, SourceStatus listener, SiteStore store) {
    this(disk, fileOf(listener.name()), listener, store);
    saving =
        new Poller(
            new SourceStatus("exporters of " + listener.name()), LOOK_EVERY, this::saveIfDue);
  }

  /** For a source that follows files, whose own thread calls {@link #saveIfDue}. */
  static ExporterFile ofWriters(Disk disk, SourceStatus source, SiteStore store) {
    source.exporters().watchAnyNumber();
    // A path may be too long for a file's name.
    String name = "writers-" + Long.toHexString(FileRecord.hash(source.name()));
    return new ExporterFile(disk, name, source, store);
  }

  private ExporterFile(Disk disk, String name, SourceStatus listener, SiteStore store) {
    this.disk = disk;
    this.store = store;
    origin = Origin.source(listener.name());
    this.name = name;
    exporters = listener.exporters();
    try {
      saved = SavedExporters.parseFrom(disk.read(name).orElse(ByteString.EMPTY));
    } catch (IOException unreadable) {
      LOG.warn("{} learns its exporters anew: {}", listener.name(), unreadable.toString());
    }
    exporters.restore(saved);
    stopShowing = store.unstoredGaps().show(exporters::gaps);
  }

  static boolean remembersAny(Disk disk, String source) {
    try {
      return disk.read(fileOf(source)).filter(bytes -> !bytes.isEmpty()).isPresent();
    } catch (IOException unreadable) {
      return false;
    }
  }

  private static String fileOf(String source) {
    return source.replaceAll("\\W", "-");
  }

  boolean saveIfDue() throws IOException {
    if (exporters.hasNews() || System.nanoTime() - saveAtNanos >= 0) {
      saveAtNanos = System.nanoTime() + SAVE_EVERY.toNanos();
      save();
    }
    return false;
  }

  /** The file says that a gap has ended only after the store has it. */
  private synchronized void save() throws IOException {
    SavedExporters present = exporters.save();
    List<Gap> ended = exporters.endedGaps();
    if (!ended.isEmpty()) {
      store.transact(null, transaction -> transaction.appendGaps(Exporters.joined(ended), origin));
      exporters.stored(ended);
    }
    if (!present.equals(saved)) {
      disk.write(name, present.toByteString());
      saved = present;
    }
  }

  @Override
  public void close() throws IOException {
    if (saving != null) {
      saving.close();
    }
    try {
      save();
    } finally {
      stopShowing.run();
    }
  }
}
