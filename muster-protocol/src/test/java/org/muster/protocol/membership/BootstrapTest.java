package org.muster.protocol.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.roster.Roster;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.membership.RosterPeers.Replica;
import org.muster.testkit.SeededPact;

/** How a site that knows only the charter finds a pact that has moved on. */
@SuppressWarnings("NullAway.Init") // Each test grows a pact of its own.
class BootstrapTest {
  private static final int ADMITTED = 9;

  private RosterPeers pact;
  private List<Replica> founders;
  private List<Replica> members;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void expelledFoundersDoNotCaptureANewcomer(int count) {
    grow(count);
    expelFoundersAndRestartThemEmpty();

    Replica newcomer = pact.join(members.get(0), members.get(1));

    assertJoinsTheTruePact(newcomer);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void norWhileItsContactsAreDownAndOneOfThemIsAnExpelledFounder(int count) {
    grow(count);
    expelFoundersAndRestartThemEmpty();
    members.get(0).host.crash();

    Replica newcomer = pact.join(founders.getFirst(), members.get(0));

    assertThat(pact.world.runUntil(120_000, newcomer::isReady)).isFalse();
    members.get(0).restart();
    assertJoinsTheTruePact(newcomer);
  }

  @Test
  void norASiteThatHasLostItsDiskAndIsCutOffWithThem() {
    grow(1);
    Replica wiped = pact.join(members.get(0));
    assertJoinsInTime(wiped);
    expelFoundersAndRestartThemEmpty();
    Cancellable cut =
        pact.world.network().partition(List.of(wiped.site(), founders.getFirst().site()));

    wiped.restartWithEmptyDisk();

    assertThat(pact.world.runUntil(120_000, wiped::isReady)).isFalse();
    cut.cancel();
    assertJoinsTheTruePact(wiped);
  }

  @Test
  void aContactThatExpelledSitesOutvotedIsHeardWhenItReturns() {
    Replica newcomer = joinAmongExpelledSites();
    pact.world.runFor(30_000);

    members.getLast().restart();
    pact.world.runFor(30_000);

    assertThat(founders).noneMatch(newcomer::knows);
    assertThat(members.subList(2, ADMITTED)).allMatch(newcomer::knows);
  }

  @Test
  void expelledSitesDoNotOutvoteAContact() {
    Replica newcomer = joinAmongExpelledSites();

    assertThat(pact.world.runUntil(30_000, newcomer::isReady)).isFalse();
  }

  @Test
  void norOnceTheNewcomerHasStoredTheirRosterWithTheContactInIt() {
    Replica newcomer = joinAmongExpelledSites();
    var admission = members.getLast().directory.get().recordsOf(members.getLast().site());
    founders.forEach(expelled -> expelled.directory.learn(admission.stream().toList()));
    pact.world.runFor(30_000);

    newcomer.restart();

    assertThat(pact.world.runUntil(30_000, newcomer::isReady)).isFalse();
  }

  @Test
  void norWhileTheContactHasLostItsOwnRoster() {
    grow(1);
    Replica contact = pact.join(members.getLast());
    assertJoinsInTime(contact);
    founders = List.of(founders.getFirst(), members.get(0), members.get(1));
    expelFoundersAndRestartThemEmpty();
    members.subList(2, ADMITTED).forEach(member -> member.host.crash());
    contact.restartWithEmptyDisk();

    Replica newcomer = pact.join(contact);

    assertThat(pact.world.runUntil(60_000, newcomer::isReady)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWipedSiteRemembersThatItsContactWasExpelled(boolean contactIsTheFounder) {
    grow(1);
    Replica wiped = pact.join(contactIsTheFounder ? founders.getFirst() : members.get(0));
    assertJoinsInTime(wiped);
    founders = List.of(founders.getFirst(), members.get(0), members.get(1));
    expelFoundersAndRestartThemEmpty();

    wiped.restartWithEmptyDisk();

    assertThat(pact.world.runUntil(60_000, wiped::isReady)).isFalse();
  }

  @Test
  void acceptingTheLossOfLogsAtASiteThatIsCutOffDoesNotEndItsWaitForAContact() {
    grow(3);
    Replica contact = founders.getFirst();
    founders = founders.subList(1, 3);
    expelFoundersAndRestartThemEmpty();
    contact.host.crash();
    Replica newcomer = pact.join(contact);
    Cancellable cut = pact.world.network().partition(List.of(newcomer.site()));
    pact.world.runFor(20_000);

    newcomer.membership.acceptSubstitutes();
    cut.cancel();

    assertThat(pact.world.runUntil(60_000, newcomer::isReady)).isFalse();
  }

  /** All that the newcomer holds and hears is as if nobody else had ever joined. */
  @Test
  void anExpulsionThatAContactHidFromANewcomerBindsItForGoodOnceItIsHeard() {
    grow(1);
    expelFoundersAndRestartThemEmpty();
    Replica newcomer = pact.join(founders.getFirst());
    pact.world.runFor(60_000);

    newcomer.nameContact(members.getFirst());
    newcomer.restart();
    assertThat(
            pact.world.runUntil(
                60_000, () -> newcomer.isReady() && members.stream().allMatch(newcomer::knows)))
        .isTrue();
    assertThat(founders).noneMatch(newcomer::knows);

    pact.world.runFor(10_000);
    newcomer.nameContact(founders.getFirst());
    pact.world.network().partition(members.stream().map(Replica::site).toList());
    newcomer.restartWithEmptyDisk();
    assertThat(pact.world.runUntil(60_000, newcomer::isReady)).isFalse();
    assertThat(founders).noneMatch(newcomer::knows);
  }

  @Test
  void aCapturedNewcomerIsFreedOnceItsAdmissionIsPublishedAtAMember() {
    grow(1);
    expelFoundersAndRestartThemEmpty();
    Replica newcomer = pact.join(founders.getFirst());
    pact.world.runFor(30_000);

    var admission = newcomer.directory.get().recordsOf(newcomer.site()).orElseThrow();
    members.getFirst().membership.publish(admission, _ -> {});

    String captor = founders.getFirst().site();
    assertThat(pact.world.runUntil(30_000, () -> newcomer.directory.get().hasDeparted(captor)))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butNotFromOneThatStartsWithAnExportedRoster(boolean isExportedBeforeTheExpulsion) {
    grow(1);
    Roster earlier = members.getLast().directory.get();
    expelFoundersAndRestartThemEmpty();
    Roster exported = isExportedBeforeTheExpulsion ? earlier : members.getLast().directory.get();
    pact.world.network().partition(members.stream().map(Replica::site).toList());

    Replica newcomer = pact.joinKnowing(exported.records(), founders.getFirst());

    assertThat(pact.world.runUntil(60_000, newcomer::isReady)).isFalse();
  }

  @Test
  void aWipedSiteOutlivesItsContactsAndTheFoundersAtItsOperatorsWord() {
    grow(3);
    Replica wiped = pact.join(members.get(0), members.get(1));
    assertJoinsInTime(wiped);
    Stream.concat(founders.stream(), members.stream().limit(2)).forEach(one -> one.host.crash());
    pact.world.runFor(60_000);

    wiped.restartWithEmptyDisk();

    assertJoinsOnlyAtItsOperatorsWord(wiped);
    assertThat(members).allMatch(wiped::knows);
  }

  @Test
  void aNewcomerWhoseContactIsDeadFindsOtherMembersThroughAFounder() {
    grow(1);
    members.get(0).host.crash();

    assertJoinsOnlyAtItsOperatorsWord(pact.join(members.get(0)));
  }

  @Test
  void anOrdinaryRestartDoesNotWaitForContacts() {
    pact = RosterPeers.founded(1, 5);
    pact.useHellos();
    Replica contact = pact.join();
    assertJoinsInTime(contact);
    Replica site = pact.join(contact);
    assertJoinsInTime(site);
    pact.world.runFor(1_000);
    contact.host.crash();

    site.restart();

    assertJoinsInTime(site);
  }

  @Test
  void theOperatorIsToldWhenASiteWouldDependOnSitesThatHaveLeft() {
    grow(1);
    Replica careful = pact.join(members.get(0));
    Replica careless = pact.join(founders.getFirst());
    assertThat(pact.eventually(30_000, Replica::isReady)).isTrue();
    assertThat(pact.all()).noneMatch(replica -> replica.membership.hasOutdatedContacts());

    expelFoundersAndRestartThemEmpty();

    assertThat(List.of(careless, members.get(0)))
        .allMatch(replica -> replica.membership.hasOutdatedContacts());
    assertThat(careful.membership.hasOutdatedContacts()).isFalse();
  }

  /**
   * The roster has some 3 MB of records. The size of a message must not depend on how many there
   * are.
   */
  @Test
  void anOldRosterIsCopiedInMessagesOfBoundedSize() {
    pact = RosterPeers.founded(2, 3);
    pact.useHellos();
    var departed =
        IntStream.range(100, 12_100)
            .parallel()
            .mapToObj(SeededPact::siteName)
            .map(pact.pact::expel)
            .toList();
    pact.all().forEach(replica -> replica.directory.learn(departed));
    int[] largest = {0};
    pact.world
        .network()
        .observe((_, _, frame) -> largest[0] = Math.max(largest[0], frame.getSerializedSize()));

    Replica newcomer = pact.join();
    assertJoinsInTime(newcomer);
    pact.get(0).restartWithEmptyDisk();
    assertJoinsInTime(pact.get(0));

    assertThat(pact.all())
        .extracting(replica -> replica.directory.get())
        .extracting(Roster::digest)
        .containsOnly(pact.get(1).directory.get().digest());
    assertThat(largest[0]).isLessThan(1_100_000);
  }

  /** The founder and two members are expelled and start anew, and the one contact is down. */
  private Replica joinAmongExpelledSites() {
    grow(1);
    founders = List.of(founders.getFirst(), members.get(0), members.get(1));
    expelFoundersAndRestartThemEmpty();
    members.getLast().host.crash();
    return pact.join(members.getLast());
  }

  private void grow(int count) {
    pact = RosterPeers.founded(count, count);
    pact.useHellos();
    founders = pact.all();
    members = Stream.generate(() -> pact.join()).limit(ADMITTED).toList();
    assertThat(pact.eventually(30_000, Replica::isReady)).isTrue();
  }

  /**
   * They have no contacts or marks, so they hear of nobody else, and their operators open the pact
   * anew.
   */
  private void expelFoundersAndRestartThemEmpty() {
    for (Replica founder : founders) {
      boolean stored =
          pact.world.<Boolean>await(
              30_000,
              done -> members.getLast().membership.publish(pact.pact.expel(founder.site()), done));
      assertThat(stored).isTrue();
      founder.host.crash();
      founder.host.disk().wipe();
      founder.host.keyDisk().wipe();
    }
    pact.world.runFor(10_000);
    founders.forEach(Replica::restart);
    founders.forEach(founder -> founder.membership.openPact());
    assertThat(pact.world.runUntil(30_000, () -> founders.stream().allMatch(Replica::isReady)))
        .isTrue();
  }

  private void assertJoinsInTime(Replica replica) {
    assertThat(pact.world.runUntil(60_000, replica::isReady)).isTrue();
  }

  private void assertJoinsOnlyAtItsOperatorsWord(Replica replica) {
    assertThat(pact.world.runUntil(60_000, replica::isReady)).isFalse();
    replica.membership.acceptSubstitutes();
    assertJoinsInTime(replica);
  }

  private void assertJoinsTheTruePact(Replica replica) {
    assertJoinsInTime(replica);
    assertThat(members).allMatch(replica::knows);
    assertThat(founders).noneMatch(replica::knows);
  }
}
