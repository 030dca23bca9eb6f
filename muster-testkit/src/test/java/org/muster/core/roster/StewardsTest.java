package org.muster.core.roster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.muster.testkit.SeededPact.plainDetails;
import static org.muster.testkit.SeededPact.siteName;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.muster.core.identity.SigningKey;
import org.muster.testkit.SeededPact;

class StewardsTest {
  private final SeededPact pact = SeededPact.of(4);
  private final Records records = new Records(pact.charter());
  private final Stewards founding = Stewards.of(pact.charter());
  private final SigningKey dan = SigningKey.fromSeed("stewards", "dan");
  private final SigningKey eve = SigningKey.fromSeed("stewards", "eve");
  private final SignedRecord first =
      signed(
          founding.amendment(List.of(steward("dan", dan)), 1),
          pact.stewardKey(0),
          pact.stewardKey(1));
  private final Stewards second = founding.after(List.of(first));

  @Test
  void theRecordsOfOldAndNewStewardsConvergeWhateverTheirOrder() {
    SignedRecord rival =
        signed(
            founding.amendment(List.of(steward("eve", eve)), 1),
            pact.stewardKey(1),
            pact.stewardKey(2));
    SignedRecord latest =
        signed(second.amendment(List.of(steward("dan", dan), steward("eve", eve)), 2), dan);
    List<SiteRecords> news =
        new ArrayList<>(
            List.of(
                pact.admit(plainDetails(4)),
                Records.alone(first),
                Records.alone(rival),
                Records.alone(latest),
                expulsion(1, List.of(first), dan)));

    for (int seed = 0; seed < 20; seed++) {
      Collections.shuffle(news, new Random(seed));
      Roster roster = Roster.founding(pact.charter()).with(news);

      assertThat(roster.members())
          .extracting(Member::site)
          .containsExactlyInAnyOrder(siteName(0), siteName(2), siteName(3), siteName(4));
      assertThat(roster.stewards().members())
          .extracting(Steward::getName)
          .containsExactly("dan", "eve");
    }
  }

  @Test
  void nobodyBecomesAStewardWithoutThePreviousStewards() {
    SignedRecord usurpation =
        signed(founding.amendment(List.of(steward("eve", eve)), 1), pact.stewardKey(0), eve);

    assertRejected(Records.alone(usurpation), "1 of the 2");
    assertRejected(expulsion(1, List.of(usurpation), eve), "1 of the 2");
    assertRejected(expulsion(1, List.of(), dan), "0 of the 2");
    assertRejected(
        expulsion(1, List.of(first), pact.stewardKey(0), pact.stewardKey(1)), "0 of the 1");
    assertRejected(expulsion(1, List.of(first, signed(first, dan)), dan), "does not follow");
  }

  @Test
  void aStrangerWhomFormerStewardsHaveAdmittedIsTurnedAway() {
    SiteRecords earlier = pact.admit(plainDetails(4));
    Directory member =
        new Directory(siteName(0), pact.roster().with(List.of(earlier, Records.alone(first))));
    SignedRecord rival =
        signed(
            founding.amendment(List.of(steward("eve", eve)), 1),
            pact.stewardKey(1),
            pact.stewardKey(2));
    SiteRecords late = pact.admit(plainDetails(5));

    assertThat(member.introduced(earlier.toByteString())).isTrue();
    assertThat(member.introduced(late.toByteString())).isFalse();
    assertThat(member.introduced(pact.expel(siteName(1)).toByteString())).isFalse();
    assertThat(member.introduced(Records.alone(rival).toByteString())).isFalse();
    assertThat(member.get().members()).hasSize(5);

    SignedRecord signedAgain =
        signed(late.getRecords(0).toBuilder().addAmendments(first).build(), dan);
    assertThat(member.introduced(Records.alone(signedAgain).toByteString())).isTrue();
    assertThat(member.introducedByContact(pact.admit(plainDetails(6)).toByteString())).isTrue();
    assertThat(member.get().members()).hasSize(7);
  }

  private SiteRecords expulsion(int site, List<SignedRecord> amendments, SigningKey... keys) {
    return Records.alone(
        signed(
            records.expulsion(siteName(site), "").toBuilder().addAllAmendments(amendments).build(),
            keys));
  }

  private void assertRejected(SiteRecords forged, String reason) {
    assertThatThrownBy(() -> pact.roster().with(List.of(forged)))
        .isInstanceOf(InvalidRecordException.class)
        .hasMessageContaining(reason);
  }

  private static SignedRecord signed(SignedRecord record, SigningKey... keys) {
    SignedRecord result = record;
    for (SigningKey key : keys) {
      result = Records.sign(result, key);
    }
    return result;
  }

  private static Steward steward(String name, SigningKey key) {
    return Steward.newBuilder().setName(name).setPublicKey(key.publicKey()).build();
  }
}
