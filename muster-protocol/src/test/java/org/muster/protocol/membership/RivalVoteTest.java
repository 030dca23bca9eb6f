package org.muster.protocol.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.testkit.SeededPact.siteName;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.muster.core.roster.Roster;
import org.muster.core.roster.SignedRecord;
import org.muster.core.roster.SiteRecords;
import org.muster.core.roster.Steward;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.membership.RosterPeers.Replica;
import org.muster.testkit.SeededPact;

class RivalVoteTest {
  @ParameterizedTest
  @CsvSource({
    "false,nothing",
    "false,admissions",
    "false,expulsions",
    "true,nothing",
    "true,admissions",
    "true,expulsions"
  })
  void aMisledPeerComesRound(String presentRosterVotes, String shownFirst) {
    System.setProperty("present.roster.votes", presentRosterVotes);
    RosterPeers pact = RosterPeers.founded(8, 5);
    Replica behind = pact.get(4);
    List<SiteRecords> forged = new ArrayList<>();
    for (int number = 0; number < 3 && !shownFirst.equals("nothing"); number++) {
      forged.add(
          shownFirst.equals("admissions")
              ? pact.pact.admit(SeededPact.plainDetails(5 + number))
              : pact.pact.expel(siteName(number)));
    }
    Steward eve =
        Steward.newBuilder().setName("eve").setPublicKey(pact.pact.key("eve").publicKey()).build();
    SiteRecords rival =
        pact.pact.approve(
            pact.pact
                .roster()
                .stewards()
                .amendment(
                    List.of(eve),
                    1,
                    forged.stream().flatMap(one -> one.getRecordsList().stream()).toList()));
    Cancellable cut = pact.world.network().partition(List.of(behind.site()));
    publish(pact, 0, amendment(pact, "dan"));
    behind.directory.learn(forged);
    behind.directory.learn(List.of(rival));
    cut.cancel();
    pact.world.runFor(120_000);
    assertThat(behind.directory.get().stewards().members())
        .extracting(Steward::getName)
        .containsExactly("dan");
  }

  private static SiteRecords amendment(RosterPeers pact, String name) {
    Steward successor =
        Steward.newBuilder().setName(name).setPublicKey(pact.pact.key(name).publicKey()).build();
    Roster roster = pact.get(0).directory.get();
    List<SignedRecord> valid =
        roster.members().stream()
            .flatMap(member -> roster.recordsOf(member.site()).stream())
            .flatMap(records -> records.getRecordsList().stream())
            .toList();
    return pact.pact.approve(roster.stewards().amendment(List.of(successor), 1, valid));
  }

  private static boolean publish(RosterPeers pact, int through, SiteRecords records) {
    return pact.world.<Boolean>await(
        30_000, done -> pact.get(through).membership.publish(records, done));
  }
}
