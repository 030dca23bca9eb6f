package org.muster.protocol.membership;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.muster.core.roster.Bucket;
import org.muster.core.roster.Directory;
import org.muster.core.roster.InvalidRecordException;
import org.muster.core.roster.RecordSet;
import org.muster.core.roster.Roster;
import org.muster.core.runtime.Disk;
import org.muster.core.runtime.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The roster on disk: a file for each bucket that has records, so a change rewrites a sixty-fourth.
 * Each file is a checksum, a version and a message. A damaged one is passed over, as if lost.
 */
final class RosterFiles {
  private static final Logger LOG = LoggerFactory.getLogger(RosterFiles.class);
  private static final int VERSION = 1;
  private static final String BUCKET = "roster-";
  private static final String STANDING = "standing";

  private final Loop loop;
  private final Disk disk;
  private final Directory directory;
  private final Rounds<Consumer<Boolean>> saves = new Rounds<>(this::save);
  private final long[] storedDigests = new long[Bucket.COUNT];
  private Standing storedStanding = Standing.getDefaultInstance();
  private Standing standing = storedStanding;
  private boolean failing;

  RosterFiles(Loop loop, Disk disk, Directory directory) {
    this.loop = loop;
    this.disk = disk;
    this.directory = directory;
  }

  /** Blocks. */
  void load() throws IOException {
    List<String> names = disk.names();
    for (int index = 0; index < Bucket.COUNT; index++) {
      if (names.contains(BUCKET + index)) {
        loadBucket(index);
      }
    }
    storedStanding = Standing.parseFrom(read(STANDING).orElse(ByteString.EMPTY));
    standing = storedStanding;
  }

  Standing standing() {
    return standing;
  }

  void keep(Standing newStanding) {
    standing = newStanding;
    flush(_ -> {});
  }

  /** Says whether all that the directory holds now is on disk. May say so at once. */
  void flush(Consumer<Boolean> done) {
    saves.join(done);
  }

  private void loadBucket(int index) throws IOException {
    ByteString content = read(BUCKET + index).orElse(ByteString.EMPTY);
    try {
      directory.recall(RecordSet.parseFrom(content).getSitesList());
    } catch (InvalidRecordException e) {
      throw new IOException(
          "The stored roster does not fit the charter (%s): give each pact a state folder of its own."
              .formatted(e.getMessage()),
          e);
    }
    Bucket bucket = directory.get().buckets().get(index);
    storedDigests[index] = bucket.encoded().equals(content) ? bucket.digest() : 0;
  }

  private void save(List<Consumer<Boolean>> waiting, Runnable finished) {
    Roster roster = directory.get();
    Standing newStanding = standing;
    boolean standingChanged = !newStanding.equals(storedStanding);
    List<Integer> changed = new ArrayList<>();
    for (int index = 0; index < Bucket.COUNT; index++) {
      if (roster.buckets().get(index).digest() != storedDigests[index]) {
        changed.add(index);
      }
    }
    Consumer<Boolean> report =
        stored -> {
          if (stored) {
            changed.forEach(index -> storedDigests[index] = roster.buckets().get(index).digest());
            storedStanding = newStanding;
          }
          waiting.forEach(waiter -> waiter.accept(stored));
          finished.run();
        };
    if (changed.isEmpty() && !standingChanged) {
      report.accept(true);
      return;
    }
    loop.offload(
        () -> {
          try {
            for (int index : changed) {
              write(BUCKET + index, roster.buckets().get(index).encoded());
            }
            if (standingChanged) {
              write(STANDING, newStanding.toByteString());
            }
            return Optional.<IOException>empty();
          } catch (IOException e) {
            return Optional.of(e);
          }
        },
        failure -> {
          if (failure.isPresent() && !failing) {
            LOG.warn("{} cannot store the roster: {}", directory.site(), failure.get().toString());
          }
          failing = failure.isPresent();
          report.accept(!failing);
        });
  }

  private void write(String name, ByteString message) throws IOException {
    ByteString checked = encode(VERSION).concat(message);
    disk.write(name, checksum(checked).concat(checked));
  }

  private Optional<ByteString> read(String name) throws IOException {
    Optional<ByteString> file = disk.read(name);
    if (file.isEmpty()) {
      return file;
    }
    ByteString content = file.get();
    if (content.size() < 2 * Integer.BYTES
        || !content.startsWith(checksum(content.substring(Integer.BYTES)))) {
      LOG.warn("{}: the file {} is damaged; other members will refill it", directory.site(), name);
      return Optional.empty();
    }
    int version = content.substring(Integer.BYTES).asReadOnlyByteBuffer().getInt();
    if (version != VERSION) {
      throw new IOException(
          "The stored roster has format %d, and this Muster reads format %d: run the release that wrote it."
              .formatted(version, VERSION));
    }
    return Optional.of(content.substring(2 * Integer.BYTES));
  }

  private static ByteString checksum(ByteString content) {
    CRC32C checksum = new CRC32C();
    content.asReadOnlyByteBufferList().forEach(checksum::update);
    return encode((int) checksum.getValue());
  }

  private static ByteString encode(int number) {
    return ByteString.copyFrom(ByteBuffer.allocate(Integer.BYTES).putInt(number).array());
  }
}
