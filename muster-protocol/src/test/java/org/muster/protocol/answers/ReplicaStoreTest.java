package org.muster.protocol.answers;

import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.answers.wire.Copy;
import org.muster.protocol.answers.wire.ListRequest;
import org.muster.protocol.answers.wire.Listing;
import org.muster.testkit.world.Host;
import org.muster.testkit.world.SimulatedDisk;
import org.muster.testkit.world.World;

class ReplicaStoreTest {
  private static final ByteString ROWS = ByteString.copyFromUtf8("rows");

  private final World world = new World(1);
  private final Host host = world.addHost("replica");
  private final ReplicaStore replicaStore =
      new ReplicaStore(host.loop(), host.disk(), AnswerLimits.DEFAULT);

  @Test
  void copiesThatNobodyWaitsForAnyMoreDoNotHoldUpTheRest() {
    List<Integer> stored = new ArrayList<>();
    List<Cancellable> writes = new ArrayList<>();
    for (int number = 0; number < 100; number++) {
      int copy = number;
      writes.add(replicaStore.write(copy("%040x".formatted(copy), ROWS), _ -> stored.add(copy)));
    }

    writes.subList(0, 90).forEach(Cancellable::cancel);
    world.runFor(10_000);

    assertThat(stored).hasSize(10).allMatch(copy -> copy >= 90);
    assertThat(replicaStore.size()).isBetween(10, 20);
    assertThat(replicaStore.backlogMillis()).isZero();
  }

  @Test
  void copiesLeaveTheLastInodesThoughBytesAreFree() {
    host.disk().setMostFiles(100);
    for (int number = 0; number < 100; number++) {
      replicaStore.write(copy("%040x".formatted(number), ROWS), _ -> {});
      world.runFor(1_000);
    }

    assertThat(replicaStore.size()).isBetween(30, 40);
    assertThat(replicaStore.room(Long.MAX_VALUE)).isLessThan(1 << 20);
  }

  @Test
  void aCopyIsNeitherReplacedNorCountedTwiceEvenAfterARestart() {
    String locator = locator(0);
    write(replicaStore, locator, ROWS);
    ReplicaStore restarted = new ReplicaStore(host.loop(), host.disk(), AnswerLimits.DEFAULT);
    write(restarted, locator, ByteString.copyFromUtf8("forged"));

    assertThat(read(restarted, locator)).contains(ROWS);
    assertThat(restarted.size()).isEqualTo(1);
    assertThat(restarted.digests()).isEqualTo(replicaStore.digests());
  }

  @Test
  void askingAFailingDiskForACopyThatItNeverHadLeavesTheDigestsRight() {
    write(replicaStore, "%040x".formatted(1), ROWS);
    Map<Integer, Long> whole = new TreeMap<>(replicaStore.digests());
    host.disk().setLookUpsFail(true);
    assertThat(read(replicaStore, "%040x".formatted(2))).isEmpty();
    host.disk().setLookUpsFail(false);
    world.runFor(5_000);

    assertThat(replicaStore.hasUnreadableCopies()).isFalse();
    assertThat(replicaStore.digests()).isEqualTo(whole);
  }

  @Test
  void scrubbingFindsEachDamagedOrVanishedCopyAndTheyCanBeReplaced() {
    List<String> all =
        IntStream.range(0, 150).mapToObj(ReplicaStoreTest::locator).sorted().toList();
    String vanished = all.get(70);
    all.stream()
        .filter(not(vanished::equals))
        .forEach(locator -> write(replicaStore, locator, ROWS));
    SimulatedDisk.Backup without = host.disk().backUp();
    write(replicaStore, vanished, ROWS);
    Map<Integer, Long> whole = new TreeMap<>(replicaStore.digests());
    host.disk().restore(without);
    List.of(all.getFirst(), all.get(40), all.getLast()).forEach(host.disk()::damage);

    Scrubber scrubber = new Scrubber(replicaStore, _ -> {});
    for (int turn = 0; turn < 5; turn++) {
      scrubber.turn();
      world.runFor(20_000);
    }

    List<String> lacking = world.await(1_000, done -> replicaStore.findLacking(all, done));
    List<String> listed = listInPagesOf(40);
    assertThat(lacking).containsExactly(all.getFirst(), all.get(40), vanished, all.getLast());
    assertThat(listed).hasSize(146).doesNotContainAnyElementsOf(lacking);
    assertThat(replicaStore.size()).isEqualTo(146);

    lacking.forEach(locator -> write(replicaStore, locator, ROWS));
    assertThat(replicaStore.digests()).isEqualTo(whole);
    assertThat(all).allSatisfy(locator -> assertThat(read(replicaStore, locator)).contains(ROWS));
  }

  @Test
  void aCopyThatArrivesWhileItsRangeIsCountedIsCountedOnce() {
    for (int copy = 0; copy < 200; copy++) {
      replicaStore.write(copy(locator(copy), ROWS), _ -> {});
      replicaStore.recount(Placement.rangeOf(locator(copy)), _ -> {});
      world.runFor(1_000);
      assertThat(replicaStore.size()).isEqualTo(copy + 1);
    }
  }

  @Test
  void aFileOfALaterFormatIsReportedAndLeftAlone() throws IOException {
    ByteString later = ByteString.copyFromUtf8("muster-answer-12\nwhatever that format holds");
    host.disk().write(locator(0), later);
    ReplicaStore older = new ReplicaStore(host.loop(), host.disk(), AnswerLimits.DEFAULT);

    new Scrubber(older, _ -> {}).turn();
    world.runFor(1_000);
    assertThat(older.hasFilesTooNew()).isTrue();

    List<String> lacking = world.await(1_000, done -> older.findLacking(List.of(locator(0)), done));
    Map<String, ByteString> confirmed =
        world.await(1_000, done -> older.digestsOf(List.of(locator(0)), done));
    write(older, locator(0), ROWS);
    assertThat(lacking).isEmpty();
    assertThat(confirmed).isEmpty();
    assertThat(host.disk().read(locator(0))).contains(later);
  }

  @ParameterizedTest
  @CsvSource({"15, 15", "1, 10"})
  void copiesLeaveTheReserveAndHalfTheDiskFree(long reserveMegabytes, long freeMegabytes) {
    host.disk().setCapacity(20 << 20);
    ReplicaStore small =
        new ReplicaStore(
            host.loop(), host.disk(), AnswerLimits.DEFAULT.withReserve(reserveMegabytes << 20));
    ByteString large = ByteString.copyFrom(new byte[32_000]);
    for (int number = 0; number < 1_000; number++) {
      small.write(copy(locator(number), large), _ -> {});
    }
    world.runFor(60_000);

    assertThat(host.disk().freeBytes() >> 20).isBetween(freeMegabytes, freeMegabytes + 2);
    write(small, locator(1_000), ROWS);
  }

  @Test
  void noNameOfASoundCopyStaysInMemory() {
    WeakReference<String> name = writeAndLetGo();
    // The simulated disk would hold the name too.
    host.disk().wipe();

    await().until(() -> isCollected(name));
    assertThat(replicaStore.size()).isEqualTo(1);
  }

  private List<String> listInPagesOf(int size) {
    List<String> listed = new ArrayList<>();
    var request = ListRequest.newBuilder().addAllRanges(List.of(2, 0, 1));
    do {
      Listing page = world.await(1_000, done -> replicaStore.list(request.build(), size, done));
      listed.addAll(page.getLocatorsList());
      request.setAfter(page.getResumeAfter());
    } while (!request.getAfter().isEmpty());
    return listed;
  }

  private WeakReference<String> writeAndLetGo() {
    String locator = locator(0);
    write(replicaStore, locator, ROWS);
    return new WeakReference<>(locator);
  }

  private static boolean isCollected(WeakReference<String> name) {
    System.gc();
    return name.refersTo(null);
  }

  /** Makes a locator in one of three ranges. */
  private static String locator(int number) {
    return "%03x%037x".formatted(number % 3, number + 1);
  }

  private void write(ReplicaStore target, String locator, ByteString ciphertext) {
    boolean stored =
        world.<Boolean>await(1_000, done -> target.write(copy(locator, ciphertext), done));
    assertThat(stored).isTrue();
  }

  private Optional<ByteString> read(ReplicaStore source, String locator) {
    return world
        .<Optional<Copy>>await(1_000, done -> source.read(locator, done))
        .map(Copy::getCiphertext);
  }

  private static Copy copy(String locator, ByteString ciphertext) {
    return Copy.newBuilder().setLocator(locator).setCiphertext(ciphertext).build();
  }
}
