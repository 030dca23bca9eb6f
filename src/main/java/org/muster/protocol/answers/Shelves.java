package org.muster.protocol.answers;

import static java.util.stream.Collectors.toSet;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Disk;
import org.muster.core.runtime.Loop;
import org.muster.protocol.answers.wire.ListRequest;
import org.muster.protocol.answers.wire.Listing;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The copies on this peer's disk. A copy that fails its checksum no longer counts as held, which is
 * all that repair needs to replace it.
 */
final class Shelves {
  private static final Logger LOG = LoggerFactory.getLogger(Shelves.class);
  private static final int MOST_WRITES = 4;

  private record Waiting(ByteString ciphertext, long since) {}

  private record Written(boolean isNew, Optional<IOException> trouble) {}

  private final Loop loop;
  private final CopyFiles files;
  private final Inventory inventory = new Inventory();
  private final Map<String, List<Consumer<Boolean>>> writing = new HashMap<>();

  /** Those of {@link #writing} that have not been handed to the disk yet. */
  private final SequencedMap<String, Waiting> waiting = new LinkedHashMap<>();

  /** Shelves that are being counted, and have not been written to meanwhile. */
  private final Set<Integer> undisturbed = new HashSet<>();

  private boolean failing;

  Shelves(Loop loop, Disk disk) {
    this.loop = loop;
    this.files = new CopyFiles(disk);
    try {
      files.forEach("", inventory::add);
    } catch (IOException unreadable) {
      throw new UncheckedIOException(unreadable);
    }
  }

  int size() {
    return inventory.copies();
  }

  /** Only the disk knows for sure. */
  boolean mayHold(String locator) {
    return digests().containsKey(Keepers.shelfOf(locator));
  }

  /**
   * Equal at two peers when they hold the same copies of that shelf. Empty shelves are left out.
   */
  NavigableMap<Integer, Long> digests() {
    return inventory.digests();
  }

  /** Lists one page of the copies on the requested shelves, in the order of their locators. */
  void list(ListRequest request, int pageSize, Consumer<Listing> done) {
    String after = request.getAfter();
    int firstShelf = AnswerCodec.isLocator(after) ? Keepers.shelfOf(after) : 0;
    List<Integer> filled =
        request.getShelvesList().stream()
            .filter(digests().tailMap(firstShelf)::containsKey)
            .distinct()
            .sorted()
            .toList();
    loop.offload(
        () ->
            filled.stream()
                .flatMap(shelf -> files.locators(shelf).orElse(List.of()).stream())
                .filter(locator -> locator.compareTo(after) > 0)
                .limit(pageSize)
                .toList(),
        page ->
            done.accept(
                Listing.newBuilder()
                    .addAllLocators(withoutDamaged(page))
                    .setResumeAfter(page.size() == pageSize ? page.getLast() : "")
                    .build()));
  }

  /** Those of the copies that are not here, or are damaged. */
  void findLacking(List<String> locators, Consumer<List<String>> done) {
    loop.offload(
        () -> locators.stream().filter(files::has).collect(toSet()),
        present ->
            done.accept(
                locators.stream()
                    .filter(locator -> !present.contains(locator) || inventory.isDamaged(locator))
                    .toList()));
  }

  /** Lists one shelf, and puts its digest right if files have come or gone behind our back. */
  void recount(int shelf, Consumer<List<String>> done) {
    undisturbed.add(shelf);
    loop.offload(
        () -> files.locators(shelf),
        found -> {
          boolean isStill =
              undisturbed.remove(shelf)
                  && writing.keySet().stream().noneMatch(copy -> Keepers.shelfOf(copy) == shelf);
          if (isStill && found.isPresent()) {
            inventory.recount(shelf, found.get());
          }
          done.accept(withoutDamaged(found.orElse(List.of())));
        });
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
    if (!AnswerCodec.isLocator(locator) || inventory.isDamaged(locator)) {
      done.accept(Optional.empty());
      return;
    }
    loop.offload(
        () -> files.read(locator),
        found -> {
          // A copy that is being written has not been counted yet.
          if (found.isDamaged()
              && !writing.containsKey(locator)
              && inventory.markDamaged(locator)) {
            LOG.warn("The copy of answer {} is damaged, and will be fetched again", locator);
          }
          done.accept(found.ciphertext());
        });
  }

  private List<String> withoutDamaged(List<String> locators) {
    return locators.stream().filter(locator -> !inventory.isDamaged(locator)).toList();
  }

  private void writeNext() {
    if (!waiting.isEmpty() && writing.size() - waiting.size() < MOST_WRITES) {
      Map.Entry<String, Waiting> next = waiting.pollFirstEntry();
      String locator = next.getKey();
      ByteString ciphertext = next.getValue().ciphertext();
      boolean replacing = inventory.isDamaged(locator);
      loop.offload(
          () -> writeFile(locator, ciphertext, replacing), outcome -> written(locator, outcome));
    }
  }

  private Written writeFile(String locator, ByteString ciphertext, boolean replacing) {
    if (!replacing && files.has(locator)) {
      return new Written(false, Optional.empty());
    }
    try {
      files.write(locator, ciphertext);
      return new Written(true, Optional.empty());
    } catch (IOException trouble) {
      return new Written(!replacing && files.has(locator), Optional.of(trouble));
    }
  }

  private void written(String locator, Written outcome) {
    Optional<IOException> trouble = outcome.trouble();
    undisturbed.remove(Keepers.shelfOf(locator));
    if (outcome.isNew()) {
      inventory.add(locator);
    }
    if (outcome.isNew() && trouble.isPresent()) {
      // The file has its name, but that may not outlast a loss of power.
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
