package org.muster.protocol.answers;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Disk;
import org.muster.core.runtime.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The copies on this peer's disk, one file for each: a version, a checksum and the ciphertext. A
 * copy that fails its checksum is forgotten, which is all that repair needs to replace it.
 */
final class Shelves {
  private static final Logger LOG = LoggerFactory.getLogger(Shelves.class);
  private static final ByteString VERSION = ByteString.copyFromUtf8("muster-answer-1\n");
  private static final int HEADER_BYTES = VERSION.size() + Integer.BYTES;

  private static final int MOST_WRITES = 4;

  private record Waiting(ByteString ciphertext, long since) {}

  private final Loop loop;
  private final Disk disk;
  private final NavigableSet<String> locators = new TreeSet<>();
  private final SortedMap<Integer, Long> digests = new TreeMap<>();
  private final Map<String, List<Consumer<Boolean>>> writing = new HashMap<>();

  /** Those of {@link #writing} that have not been handed to the disk yet. */
  private final SequencedMap<String, Waiting> waiting = new LinkedHashMap<>();

  private String lastScrubbed = "";
  private boolean failing;

  Shelves(Loop loop, Disk disk) {
    this.loop = loop;
    this.disk = disk;
    try {
      disk.names().stream().filter(AnswerCodec::isLocator).forEach(this::toggle);
    } catch (IOException unreadable) {
      throw new UncheckedIOException(unreadable);
    }
  }

  int size() {
    return locators.size();
  }

  boolean holds(String locator) {
    return locators.contains(locator);
  }

  /**
   * Equal at two peers when they hold the same copies of that shelf. Empty shelves are left out.
   */
  SortedMap<Integer, Long> digests() {
    return digests;
  }

  NavigableSet<String> locators(int shelf) {
    String prefix = "%03x".formatted(shelf);
    return locators.subSet(prefix, true, prefix + "g", false);
  }

  /** How long the first of the copies that wait for the disk has waited. */
  long backlogMillis() {
    return waiting.isEmpty() ? 0 : loop.now() - waiting.firstEntry().getValue().since();
  }

  /**
   * Says true only once the copy is on disk. A copy that is there already is never replaced. One
   * that nobody wants any more is not written, or a slow disk would never catch up.
   */
  Cancellable write(String locator, ByteString ciphertext, Consumer<Boolean> done) {
    if (holds(locator)) {
      done.accept(true);
      return Cancellable.NOTHING;
    }
    boolean isNew = !writing.containsKey(locator);
    List<Consumer<Boolean>> waiters = writing.computeIfAbsent(locator, _ -> new ArrayList<>());
    waiters.add(done);
    if (isNew) {
      waiting.put(locator, new Waiting(ciphertext, loop.now()));
      writeNext();
    }
    return () -> {
      if (waiters.remove(done) && waiters.isEmpty() && waiting.remove(locator) != null) {
        writing.remove(locator);
      }
    };
  }

  void read(String locator, Consumer<Optional<ByteString>> done) {
    if (!holds(locator)) {
      done.accept(Optional.empty());
      return;
    }
    loop.offload(
        () -> readFile(locator),
        ciphertext -> {
          if (ciphertext.isEmpty() && holds(locator)) {
            LOG.warn("The copy of answer {} is damaged, and will be fetched again", locator);
            toggle(locator);
          }
          done.accept(ciphertext);
        });
  }

  /** Reads the next few copies in turn, so that damage is found before the copy is needed. */
  void scrub(int count) {
    if (count > 0 && !locators.isEmpty()) {
      String next = locators.higher(lastScrubbed);
      lastScrubbed = next == null ? locators.first() : next;
      read(lastScrubbed, _ -> scrub(Math.min(count, locators.size()) - 1));
    }
  }

  private void writeNext() {
    if (!waiting.isEmpty() && writing.size() - waiting.size() < MOST_WRITES) {
      Map.Entry<String, Waiting> next = waiting.pollFirstEntry();
      String locator = next.getKey();
      ByteString ciphertext = next.getValue().ciphertext();
      loop.offload(() -> writeFile(locator, ciphertext), trouble -> written(locator, trouble));
    }
  }

  private void written(String locator, Optional<IOException> trouble) {
    if (trouble.isEmpty()) {
      toggle(locator);
    } else if (!failing) {
      LOG.warn("Answers cannot be stored here: {}", trouble.get().getMessage());
    }
    failing = trouble.isPresent();
    List<Consumer<Boolean>> waiters = List.copyOf(Objects.requireNonNull(writing.remove(locator)));
    writeNext();
    waiters.forEach(waiter -> waiter.accept(trouble.isEmpty()));
  }

  /** Notes a copy that was not held, or forgets one that was. */
  private void toggle(String locator) {
    if (!locators.add(locator)) {
      locators.remove(locator);
    }
    long hash = Long.parseUnsignedLong(locator, locator.length() - 16, locator.length(), 16);
    digests.merge(
        Keepers.shelfOf(locator),
        hash,
        (before, change) -> before.equals(change) ? null : before ^ change);
  }

  private Optional<IOException> writeFile(String locator, ByteString ciphertext) {
    try {
      disk.write(locator, header(ciphertext).concat(ciphertext));
      return Optional.empty();
    } catch (IOException trouble) {
      return Optional.of(trouble);
    }
  }

  private Optional<ByteString> readFile(String locator) {
    try {
      return disk.read(locator)
          .filter(
              file ->
                  file.size() > HEADER_BYTES
                      && file.startsWith(header(file.substring(HEADER_BYTES))))
          .map(file -> file.substring(HEADER_BYTES));
    } catch (IOException unreadable) {
      return Optional.empty();
    }
  }

  private static ByteString header(ByteString ciphertext) {
    return VERSION.concat(
        ByteString.copyFrom(
            Hashing.crc32c().hashBytes(ciphertext.asReadOnlyByteBuffer()).asBytes()));
  }
}
