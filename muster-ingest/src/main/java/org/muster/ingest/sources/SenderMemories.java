package org.muster.ingest.sources;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.Disk;
import org.muster.ingest.lines.SenderMemory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps what each shipper's and syslog source's lines have shown, also across restarts. */
final class SenderMemories implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(SenderMemories.class);
  private static final Duration SAVE_EVERY = Duration.ofSeconds(1);

  private final Disk disk;
  private final Map<String, Saved> bySender = new ConcurrentHashMap<>();
  private @Nullable Poller saving;

  SenderMemories(Disk disk) {
    this.disk = disk;
  }

  SenderMemory of(String sender) {
    return savedOf(sender).memory;
  }

  /** Returns once all that is known of a sender is on the disk. */
  void saveNow(String sender) throws IOException {
    savedOf(sender).write();
  }

  private synchronized Saved savedOf(String sender) {
    if (saving == null) {
      saving = new Poller(new SourceStatus("open connections"), SAVE_EVERY, this::save);
    }
    return bySender.computeIfAbsent(sender, Saved::new);
  }

  private boolean save() throws IOException {
    for (Saved each : bySender.values()) {
      each.write();
    }
    return false;
  }

  @Override
  public synchronized void close() throws IOException {
    if (saving != null) {
      saving.close();
      save();
    }
  }

  /** One memory, as a file of the whole and one of the changes since. */
  private final class Saved {
    final SenderMemory memory = new SenderMemory();
    private final String file;
    private final String fileOfChanges;
    private ByteString changes = ByteString.EMPTY;

    /** Changes may cost so many more bytes, before it is cheaper to write the whole anew. */
    private long allowance;

    private boolean hasFailed;

    Saved(String sender) {
      file = "sender-" + Hashing.farmHashFingerprint64().hashString(sender, UTF_8);
      fileOfChanges = file + "-changes";
      try {
        disk.read(file).ifPresent(memory::restore);
        changes = disk.read(fileOfChanges).orElse(ByteString.EMPTY);
        memory.restore(changes);
      } catch (IOException unreadable) {
        LOG.warn("A sender's open connections are forgotten: {}", unreadable.toString());
      }
      var _ = memory.takeChanges();
    }

    synchronized void write() throws IOException {
      ByteString more = memory.takeChanges().filter(_ -> !hasFailed).orElse(null);
      if (more != null && more.isEmpty()) {
        return;
      }
      hasFailed = true;
      if (more != null && changes.size() + more.size() <= allowance) {
        changes = changes.concat(more);
        allowance -= changes.size();
        disk.write(fileOfChanges, changes);
      } else {
        ByteString whole = memory.save();
        disk.write(file, whole);
        allowance = whole.size();
        if (!changes.isEmpty()) {
          disk.write(fileOfChanges, ByteString.EMPTY);
          changes = ByteString.EMPTY;
        }
      }
      hasFailed = false;
    }
  }
}
