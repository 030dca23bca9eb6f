package org.muster.ingest.sources;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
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
  private final Map<String, SenderMemory> byFile = new ConcurrentHashMap<>();
  private final Map<String, ByteString> saved = new HashMap<>();
  private @Nullable Poller saving;

  SenderMemories(Disk disk) {
    this.disk = disk;
  }

  synchronized SenderMemory of(String sender) {
    if (saving == null) {
      saving = new Poller(new SourceStatus("open connections"), SAVE_EVERY, this::save);
    }
    return byFile.computeIfAbsent(fileOf(sender), this::read);
  }

  /** Returns once all that is known of a sender is on the disk. */
  void saveNow(String sender) throws IOException {
    write(fileOf(sender), of(sender));
  }

  private static String fileOf(String sender) {
    return "sender-" + Hashing.farmHashFingerprint64().hashString(sender, UTF_8);
  }

  private SenderMemory read(String file) {
    SenderMemory memory = new SenderMemory();
    try {
      disk.read(file).ifPresent(memory::restore);
    } catch (IOException unreadable) {
      LOG.warn("A sender's open connections are forgotten: {}", unreadable.toString());
    }
    return memory;
  }

  private boolean save() throws IOException {
    for (Map.Entry<String, SenderMemory> each : byFile.entrySet()) {
      write(each.getKey(), each.getValue());
    }
    return false;
  }

  private void write(String file, SenderMemory memory) throws IOException {
    synchronized (saved) {
      ByteString present = memory.save();
      if (!present.equals(saved.getOrDefault(file, ByteString.EMPTY))) {
        disk.write(file, present);
        saved.put(file, present);
      }
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (saving != null) {
      saving.close();
      save();
    }
  }
}
