package org.muster.protocol.answers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.protocol.answers.ReplicaPact.THIN;

import com.google.common.io.Resources;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.muster.protocol.answers.wire.Copy;

/** Where copies go, and where they stay, among honest peers. */
class PlacementTest {
  private static final long A_FEW_TURNS_MILLIS = 240_000;

  @Test
  void oneSitesAnswersAreSpreadOverTheWholePact() {
    ReplicaPact pact = new ReplicaPact(130);
    IntStream.range(0, 130).forEach(_ -> pact.store(THIN));
    pact.world.runFor(5_000);

    assertThat(pact.sites())
        .allSatisfy(site -> assertThat(pact.disk(site).names()).hasSizeBetween(1, 48));
  }

  @Test
  void fullReplicasPassTheirTurnAndTheCopiesAreStillFoundAndRepaired() {
    ReplicaPact pact = new ReplicaPact(64);
    List<String> full = pact.sites().subList(0, 40);
    full.forEach(site -> pact.disk(site).setCapacity(AnswerLimits.DEFAULT.reserveBytes()));
    List<String> ids = IntStream.range(0, 20).mapToObj(_ -> pact.store(THIN)).toList();

    assertThat(full).allMatch(site -> pact.disk(site).names().isEmpty());
    for (String id : ids) {
      assertThat(pact.holders(Copies.locator(id))).hasSizeGreaterThanOrEqualTo(12);
      assertThat(pact.fetch(THIN, id)).isPresent();
    }

    for (String site : pact.sites().subList(40, 48)) {
      pact.host(site).crash();
      pact.disk(site).wipe();
    }
    pact.world.runFor(3 * A_FEW_TURNS_MILLIS);
    assertThat(ids)
        .allSatisfy(
            id -> assertThat(pact.holders(Copies.locator(id))).hasSizeGreaterThanOrEqualTo(12));
  }

  @Test
  void anAnswerThatFindsNoRoomIsRefusedAtOnceAndASmallerOneIsStored() {
    ReplicaPact pact = new ReplicaPact(5, AnswerLimits.DEFAULT.withReserve(1 << 20));
    pact.sites().subList(0, 3).forEach(site -> pact.disk(site).setCapacity(4 << 20));

    assertThat(pact.tryToStore(THIN, 100_000).failure()).contains("too few sites have room");
    assertThat(pact.tryToStore(THIN, 10_000).id()).isPresent();
  }

  @Test
  void strayCopiesAreDeletedOnlyOnceTheReplicasHoldThem() throws IOException {
    ReplicaPact pact = new ReplicaPact(30);
    Copy copy = HostileReplica.madeUp(1);
    List<String> ranked = pact.ranked(copy.getLocator());
    List<String> full = ranked.subList(0, 3);
    full.forEach(site -> pact.disk(site).setCapacity(0));
    String stray = ranked.getLast();
    new CopyFiles(pact.disk(stray)).write(copy);
    pact.restart(stray);

    pact.world.runFor(A_FEW_TURNS_MILLIS);
    assertThat(pact.holders(copy.getLocator())).hasSize(14).contains(stray);

    full.forEach(site -> pact.disk(site).setCapacity(1L << 40));
    pact.world.runFor(4 * A_FEW_TURNS_MILLIS);
    assertThat(pact.holders(copy.getLocator()))
        .containsExactlyInAnyOrderElementsOf(ranked.subList(0, 16));
    assertThat(pact.peer(stray).usage(0).bytes()).isZero();
  }

  @Test
  void aHolderOfPartOfARangeIsNotListedAgainAndAgain() throws IOException {
    ReplicaPact pact = new ReplicaPact(5);
    String full = pact.sites().getLast();
    for (int number = 0; number < 2_000; number++) {
      Copy copy =
          Copy.newBuilder()
              .setLocator("000%037x".formatted(number))
              .setCiphertext(ByteString.copyFromUtf8("rows"))
              .build();
      for (String site : pact.sites()) {
        if (number > 0 || !site.equals(full)) {
          new CopyFiles(pact.disk(site)).write(copy);
        }
      }
    }
    pact.disk(full).setCapacity(0);
    pact.sites().forEach(pact::restart);
    pact.world.runFor(A_FEW_TURNS_MILLIS);

    long before = pact.host(full).bytesSent();
    pact.world.runFor(A_FEW_TURNS_MILLIS);
    assertThat(pact.host(full).bytesSent() - before).as("less than one listing").isLessThan(80_000);
  }

  /** The file and the text are those of a pact of two sites, run by the build of ba52707. */
  @Test
  void anAnswerFromBeforeCopiesWereSignedIsStillFetchedAndRepaired() throws IOException {
    ByteString text = fixture("format-2.json");
    String id = AnswerCodec.provenId(text).orElseThrow();
    String locator = "2b3520117b518eb7f872706bfdd7e52574d71b08";
    ReplicaPact pact = new ReplicaPact(20);
    String holder = pact.ranked(locator).getFirst();
    pact.disk(holder).write(locator, fixture("format-2.copy"));
    pact.restart(holder);
    assertThat(pact.fetch(THIN, id)).contains(text);

    pact.world.runFor(A_FEW_TURNS_MILLIS);
    assertThat(pact.holders(locator)).hasSize(16);
    pact.wipeAndCatchUp(holder);
    pact.sites().stream()
        .filter(site -> !site.equals(holder))
        .forEach(site -> pact.host(site).crash());
    assertThat(pact.fetch(holder, id)).contains(text);
  }

  private static ByteString fixture(String name) throws IOException {
    return ByteString.copyFrom(
        Resources.toByteArray(Resources.getResource(PlacementTest.class, name)));
  }
}
