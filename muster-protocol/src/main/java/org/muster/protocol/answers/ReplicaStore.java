package org.muster.protocol.answers;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Disk;
import org.muster.core.runtime.Loop;
import org.muster.core.runtime.MemoryBudget;
import org.muster.core.runtime.Scope;
import org.muster.protocol.answers.CopyFiles.Found;
import org.muster.protocol.answers.wire.Copy;
import org.muster.protocol.answers.wire.ListRequest;
import org.muster.protocol.answers.wire.Listing;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The copies on this peer's disk. A copy that fails its checksum no longer counts as held, which is
 * all that repair needs to replace it. Nor does one that cannot be read, until it can again.
 */
final class ReplicaStore {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaStore.class);
  private static final int MOST_WRITES = 4;
  private static final long LEAST_FILE_BYTES = 4_096;

  /** Larger files are read only as there is room for them. */
  private static final int SMALL_FILE_BYTES = 1 << 20;

  private static final long READING_BYTES = 16 << 20;

  private static final long READ_AGAIN_MILLIS = 2_000;
  private static final int MOST_READ_AGAIN = 256;
  private static final long RECOUNT_AGAIN_MILLIS = 250;

  private record Waiting(Copy copy, long since, Consumer<Boolean> added) {}

  private record Written(boolean isNew, Optional<IOException> trouble) {}

  private final Loop loop;
  private final Disk disk;
  private final AnswerLimits limits;
  private final CopyFiles files;
  private final MemoryBudget reading;
  private final Inventory inventory = new Inventory();
  private final Map<String, List<Consumer<Boolean>>> writing = new HashMap<>();

  /** Those of {@link #writing} that have not been handed to the disk yet. */
  private final SequencedMap<String, Waiting> waiting = new LinkedHashMap<>();

  /**
   * The ranges that are being recounted, and that have not been written to since the count began.
   */
  private final Set<Integer> undisturbed = new HashSet<>();

  private final Set<Integer> recounting = new HashSet<>();
  private final Set<String> deleting = new HashSet<>();

  /** The copies that count as damaged only because the disk failed, in the order of their turns. */
  private final SequencedSet<String> unreadable = new LinkedHashSet<>();

  private boolean isReadingAgain;

  /**
   * The space that the files take on the disk. The threads that write and delete them update it.
   */
  private final AtomicLong bytes = new AtomicLong();

  /** What the disk's spare inodes would hold, as of the last look, in copies of the usual size. */
  private volatile long roomInInodes = Long.MAX_VALUE;

  private volatile long usualBytes = LEAST_FILE_BYTES;

  private boolean failing;
  private boolean hasFilesTooNew;

  ReplicaStore(Loop loop, Disk disk, AnswerLimits limits) {
    this.loop = loop;
    this.disk = disk;
    this.limits = limits;
    this.files = new CopyFiles(disk);
    this.reading = new MemoryBudget(loop, MemoryAccount.alone(READING_BYTES));
    try {
      files.forEach(
          "",
          locator -> {
            inventory.add(locator);
            bytes.addAndGet(files.bytesOnDisk(locator));
          });
    } catch (IOException trouble) {
      throw new UncheckedIOException(trouble);
    }
    noteUsualSize();
    var _ = room();
  }

  private void noteUsualSize() {
    usualBytes = Math.max(LEAST_FILE_BYTES, bytes() / Math.max(1, size()));
  }

  long bytes() {
    return bytes.get();
  }

  /** How many more bytes the copies may take while the disk has that much free. */
  long room(long freeBytes) {
    return Math.min(roomInInodes, limits.room(freeBytes, bytes()));
  }

  /** How many more bytes the copies may take now. It blocks, so call it off the loop. */
  long room() {
    roomInInodes = LongMath.saturatedMultiply(disk.spareFiles(), usualBytes);
    return room(disk.freeBytes());
  }

  /** Whether there is room for copies that count against no site's share. It blocks. */
  boolean hasRoomForRepair() {
    return AnswerLimits.hasRoomForRepair(bytes(), room());
  }

  /** Whether a file of a later format has been found since the start. */
  boolean hasFilesTooNew() {
    return hasFilesTooNew;
  }

  /** Whether there are copies that may be sound, but are in no digest or listing for now. */
  boolean hasUnreadableCopies() {
    return !unreadable.isEmpty();
  }

  /** See {@link Inventory#losses}. */
  long losses() {
    return inventory.losses();
  }

  /** Returns whether the copy's file exists. It blocks, so call it off the loop. */
  boolean hasFile(String locator) {
    return files.has(locator);
  }

  int size() {
    return inventory.copies();
  }

  /** Returns false if the copy is certainly not here. Otherwise only the disk can tell. */
  boolean mayHold(String locator) {
    return digests().containsKey(Placement.rangeOf(locator));
  }

  /**
   * Returns a digest for each range that is not empty. Two peers' digests are equal if they hold
   * the same copies of that range.
   */
  NavigableMap<Integer, Long> digests() {
    return inventory.digests();
  }

  /** Lists one page of the copies in the requested ranges, in the order of their locators. */
  void list(ListRequest request, int pageSize, Consumer<Listing> done) {
    String after = request.getAfter();
    int firstRange = AnswerCodec.isLocator(after) ? Placement.rangeOf(after) : 0;
    List<Integer> filled =
        request.getRangesList().stream()
            .filter(digests().tailMap(firstRange, true)::containsKey)
            .distinct()
            .sorted()
            .toList();
    loop.offload(
        () -> listFiles(filled, after, pageSize),
        page ->
            done.accept(
                page.toBuilder()
                    .setPartial(page.getPartial() || hasUnreadableCopiesIn(request.getRangesList()))
                    .clearLocators()
                    .addAllLocators(withoutDamaged(page.getLocatorsList()))
                    .build()));
  }

  /** The site that asks may have been offered a digest that still counted those. */
  private boolean hasUnreadableCopiesIn(List<Integer> ranges) {
    return unreadable.stream().map(Placement::rangeOf).anyMatch(new HashSet<>(ranges)::contains);
  }

  /** It blocks. */
  private Listing listFiles(List<Integer> ranges, String after, int pageSize) {
    Listing.Builder page = Listing.newBuilder();
    for (int range : ranges) {
      Optional<List<String>> locators = files.locators(range);
      page.setPartial(page.getPartial() || locators.isEmpty());
      for (String locator : locators.orElse(List.of())) {
        if (locator.compareTo(after) > 0
            && page.addLocators(locator).getLocatorsCount() == pageSize) {
          return page.setResumeAfter(locator).build();
        }
      }
    }
    return page.build();
  }

  /** Finds which of these copies are absent or damaged here. */
  void findLacking(List<String> locators, Consumer<List<String>> done) {
    loop.offload(
        () -> locators.stream().filter(files::has).collect(toSet()),
        present ->
            done.accept(
                locators.stream()
                    .filter(locator -> !present.contains(locator) || inventory.isDamaged(locator))
                    .toList()));
  }

  /**
   * Lists one range, and corrects its digest if something outside this peer has added or removed
   * files.
   */
  void recount(int range, Consumer<List<String>> done) {
    tryToRecount(range, (_, locators) -> done.accept(locators));
  }

  /** The same, but it tries again while the range is being written to, or cannot be listed. */
  void recountSurely(int range, Consumer<List<String>> done) {
    tryToRecount(
        range,
        (counted, locators) -> {
          if (counted) {
            done.accept(locators);
          } else {
            loop.schedule(RECOUNT_AGAIN_MILLIS, () -> recountSurely(range, done));
          }
        });
  }

  private void tryToRecount(int range, BiConsumer<Boolean, List<String>> done) {
    boolean isOnlyCount = recounting.add(range);
    if (isOnlyCount) {
      undisturbed.add(range);
    }
    loop.offload(
        () -> files.locators(range),
        found -> {
          boolean isStill =
              isOnlyCount
                  && recounting.remove(range)
                  && undisturbed.remove(range)
                  && Sets.union(writing.keySet(), deleting).stream()
                      .noneMatch(copy -> Placement.rangeOf(copy) == range);
          if (isStill && found.isPresent()) {
            inventory.recount(range, found.get());
          }
          done.accept(isStill && found.isPresent(), withoutDamaged(found.orElse(List.of())));
        });
  }

  /** How long the first of the copies that wait for the disk has waited. */
  long backlogMillis() {
    return waiting.isEmpty() ? 0 : loop.now() - waiting.firstEntry().getValue().since();
  }

  /**
   * Writes a copy, and reports true once it is on disk, or false if there is no room for it. A copy
   * that is there already is never replaced. A write that was cancelled in time is skipped, so that
   * a slow disk can catch up.
   */
  Cancellable write(Copy copy, Consumer<Boolean> done) {
    return write(copy, _ -> {}, done);
  }

  /**
   * The same, for a copy that somebody pays for.
   *
   * @param added told once whether this very call has added a file, even if it is cancelled
   */
  Cancellable write(Copy copy, Consumer<Boolean> added, Consumer<Boolean> done) {
    String locator = copy.getLocator();
    boolean isNew = !writing.containsKey(locator);
    List<Consumer<Boolean>> waiters = writing.computeIfAbsent(locator, _ -> new ArrayList<>());
    waiters.add(done);
    if (isNew) {
      waiting.put(locator, new Waiting(copy, loop.now(), added));
      writeNext();
    } else {
      added.accept(false);
    }
    return () -> {
      if (waiters.remove(done) && waiters.isEmpty() && waiting.containsKey(locator)) {
        writing.remove(locator);
        Objects.requireNonNull(waiting.remove(locator)).added().accept(false);
      }
    };
  }

  void read(String locator, Consumer<Optional<Copy>> done) {
    read(locator, Integer.MAX_VALUE, done);
  }

  /**
   * Reads a copy. Of one whose file is longer than that, it gives only the locator and the length.
   */
  void read(String locator, int mostBytes, Consumer<Optional<Copy>> done) {
    if (!isReadable(locator)) {
      done.accept(Optional.empty());
      return;
    }
    record Peek(int length, Optional<Found> found) {}
    loop.offload(
        () -> {
          int length = Ints.saturatedCast(files.length(locator));
          boolean isSmall = length <= Math.min(mostBytes, SMALL_FILE_BYTES);
          return new Peek(length, isSmall ? Optional.of(files.read(locator)) : Optional.empty());
        },
        peek -> {
          if (peek.found().isPresent()) {
            done.accept(copyIn(locator, peek.found().get()));
          } else if (peek.length() > mostBytes) {
            done.accept(
                Optional.of(
                    Copy.newBuilder().setLocator(locator).setFileBytes(peek.length()).build()));
          } else {
            readLarge(locator, peek.length(), found -> done.accept(copyIn(locator, found)));
          }
        });
  }

  /** Reads a part of a copy's file, for a site that will check the whole. */
  void readPart(String locator, int offset, int length, Consumer<ByteString> done) {
    if (isReadable(locator)) {
      loop.offload(
          () -> files.readPart(locator, offset, length),
          part -> {
            if (part.isEmpty()) {
              markUnreadable(locator);
            }
            done.accept(part.orElse(ByteString.EMPTY));
          });
    } else {
      done.accept(ByteString.EMPTY);
    }
  }

  /** Reads the copies one after another, and gives the digests of those that are intact. */
  void digestsOf(List<String> locators, Consumer<Map<String, ByteString>> done) {
    digestsOf(locators.iterator(), new LinkedHashMap<>(), done);
  }

  /** Deletes copies, and reports how many files were deleted. */
  void delete(List<String> locators, IntConsumer done) {
    deleting.addAll(locators);
    loop.offload(
        () -> locators.stream().filter(this::deleteFile).toList(),
        deleted -> {
          locators.forEach(deleting::remove);
          for (String locator : deleted) {
            undisturbed.remove(Placement.rangeOf(locator));
            inventory.remove(locator);
            unreadable.remove(locator);
          }
          done.accept(deleted.size());
        });
  }

  private void digestsOf(
      Iterator<String> locators,
      Map<String, ByteString> digests,
      Consumer<Map<String, ByteString>> done) {
    if (!locators.hasNext()) {
      done.accept(digests);
      return;
    }
    String locator = locators.next();
    read(
        locator,
        found ->
            loop.offload(
                () -> found.map(Copies::digest),
                digest -> {
                  // A file that is still being written or deleted might not outlast a loss of
                  // power.
                  if (!writing.containsKey(locator) && !deleting.contains(locator)) {
                    digest.ifPresent(hash -> digests.put(locator, hash));
                  }
                  digestsOf(locators, digests, done);
                }));
  }

  private boolean isReadable(String locator) {
    return AnswerCodec.isLocator(locator) && !inventory.isDamaged(locator);
  }

  private void readLarge(String locator, int length, Consumer<Found> done) {
    Scope room = new Scope();
    Consumer<Found> release =
        found -> {
          room.cancel();
          done.accept(found);
        };
    room.add(reading.reserve(length, 0, () -> loop.offload(() -> files.read(locator), release)));
  }

  private Optional<Copy> copyIn(String locator, Found found) {
    switch (found) {
      case Found.Sound(Copy copy) -> {
        return Optional.of(copy);
      }
      case Found.Damaged() -> {
        // A copy that is being written has not been counted yet.
        if (!writing.containsKey(locator) && inventory.markDamaged(locator)) {
          LOG.warn("The copy of answer {} is damaged, and will be fetched again", locator);
        }
      }
      case Found.Unreadable() -> markUnreadable(locator);
      case Found.TooNew(int format) -> {
        if (!hasFilesTooNew) {
          LOG.warn(
              "The copy of answer {} is in format {}, which is too new for this version of Muster."
                  + " It and any others like it are left alone. Upgrade this peer to serve them.",
              locator,
              format);
        }
        hasFilesTooNew = true;
      }
      case Found.Absent() -> {}
    }
    return Optional.empty();
  }

  private void markUnreadable(String locator) {
    if (!writing.containsKey(locator) && inventory.markDamaged(locator)) {
      LOG.warn("The copy of answer {} cannot be read, and will be tried or fetched again", locator);
      unreadable.add(locator);
      if (!isReadingAgain) {
        isReadingAgain = true;
        readAgainLater();
      }
    }
  }

  private void readAgainLater() {
    loop.schedule(READ_AGAIN_MILLIS, () -> readAgain(Math.min(unreadable.size(), MOST_READ_AGAIN)));
  }

  private void readAgain(int count) {
    if (unreadable.isEmpty()) {
      isReadingAgain = false;
    } else if (count == 0) {
      readAgainLater();
    } else {
      String locator = unreadable.getFirst();
      unreadable.addLast(locator);
      Consumer<Found> settle =
          found -> {
            boolean isKnown = !(found instanceof Found.Unreadable) && !writing.containsKey(locator);
            if (isKnown && found instanceof Found.Absent) {
              forgetUnreadable(locator, () -> readAgain(count - 1));
              return;
            }
            if (isKnown && unreadable.remove(locator) && found instanceof Found.Sound) {
              undisturbed.remove(Placement.rangeOf(locator));
              inventory.add(locator);
            }
            readAgain(count - 1);
          };
      loop.offload(
          () -> Ints.saturatedCast(files.length(locator)),
          length -> readLarge(locator, length, settle));
    }
  }

  /** The copy may never have been here, and then its mark has left the range's digest wrong. */
  private void forgetUnreadable(String locator, Runnable done) {
    tryToRecount(
        Placement.rangeOf(locator),
        (counted, _) -> {
          if (counted) {
            unreadable.remove(locator);
          }
          done.run();
        });
  }

  private boolean deleteFile(String locator) {
    long size = files.bytesOnDisk(locator);
    try {
      boolean wasThere = disk.delete(locator);
      bytes.addAndGet(-size);
      return wasThere;
    } catch (IOException trouble) {
      LOG.warn("The copy of answer {} cannot be deleted: {}", locator, trouble.getMessage());
      return false;
    }
  }

  private List<String> withoutDamaged(List<String> locators) {
    return locators.stream().filter(locator -> !inventory.isDamaged(locator)).toList();
  }

  private void writeNext() {
    if (!waiting.isEmpty() && writing.size() - waiting.size() < MOST_WRITES) {
      Map.Entry<String, Waiting> next = waiting.pollFirstEntry();
      String locator = next.getKey();
      Copy copy = next.getValue().copy();
      Consumer<Boolean> added = next.getValue().added();
      boolean replacing = inventory.isDamaged(locator);
      loop.offload(
          () -> writeFile(copy, replacing),
          outcome -> {
            added.accept(outcome.isNew());
            written(locator, outcome);
          });
    }
  }

  private Written writeFile(Copy copy, boolean replacing) {
    String locator = copy.getLocator();
    if (!replacing && files.has(locator)) {
      return new Written(false, Optional.empty());
    }
    long growth = CopyFiles.bytesOnDisk(copy) - (replacing ? files.bytesOnDisk(locator) : 0);
    if (growth > AnswerLimits.largestCopy(room())) {
      return new Written(
          false, Optional.of(new IOException("the rest of the disk is reserved for logs")));
    }
    try {
      files.write(copy);
      bytes.addAndGet(growth);
      return new Written(true, Optional.empty());
    } catch (IOException trouble) {
      return new Written(!replacing && files.has(locator), Optional.of(trouble));
    }
  }

  private void written(String locator, Written outcome) {
    Optional<IOException> trouble = outcome.trouble();
    undisturbed.remove(Placement.rangeOf(locator));
    if (outcome.isNew()) {
      inventory.add(locator);
      unreadable.remove(locator);
      noteUsualSize();
    }
    if (outcome.isNew() && trouble.isPresent()) {
      // The file may exist, but its directory entry might not survive a loss of power.
      inventory.markDamaged(locator);
    }
    if (trouble.isPresent() && !failing) {
      LOG.warn("Answers cannot be stored here: {}", trouble.get().getMessage());
    }
    failing = trouble.isPresent();
    List<Consumer<Boolean>> waiters = List.copyOf(Objects.requireNonNull(writing.remove(locator)));
    writeNext();
    waiters.forEach(waiter -> waiter.accept(trouble.isEmpty()));
  }
}
