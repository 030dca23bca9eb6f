package org.muster.protocol.verification;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.attestation.Claim;
import org.muster.core.attestation.Digests;
import org.muster.core.attestation.Subject;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Relation;
import org.muster.core.query.Attestation;
import org.muster.core.query.Chain;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.Decline;
import org.muster.core.query.Finding;
import org.muster.core.query.HotKey;
import org.muster.core.query.Layout;
import org.muster.core.query.Manifest;
import org.muster.core.query.MissingSite;
import org.muster.core.query.MissingSites;
import org.muster.core.query.PackedAnswer;
import org.muster.core.query.Query;
import org.muster.core.roster.Roster;
import org.muster.protocol.answers.AnswerCodec;
import org.muster.protocol.answers.Drafts;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.SharedRoster;
import org.muster.protocol.query.engine.AnswerCheck;
import org.muster.protocol.query.trust.Attestations;
import org.muster.protocol.query.trust.Chains;
import org.muster.protocol.query.trust.Confirmations;
import org.muster.protocol.query.wire.Seal;
import org.muster.protocol.query.wire.Step;
import org.muster.testkit.ModelNotary;
import org.muster.testkit.SeededPact;
import org.muster.testkit.world.Host;
import org.muster.testkit.world.World;

/**
 * The answers of a root that ignores the rules. The site c asks, h is the root, and a aggregates.
 */
class AnswerInspectorTest {
  private static final String SITES = "abcdefgh";
  private static final Layout ONE_PARTITION = Layout.newBuilder().setPartitions(1).build();
  private static final ByteString ROWS = ByteString.copyFromUtf8("[[1]]");
  private static final ByteString BLOCK = Digests.ofResult(ByteString.copyFromUtf8("a block"));
  private static final Decline DECLINE =
      Decline.newBuilder().setRule(Decline.Rule.DISCLOSED_ROWS).setNeeded(9).setLeft(0).build();
  private static final String UNCONFIRMED = "A step has not been confirmed by another member.";

  private final World world = new World(1);
  private final Roster roster =
      new SeededPact(
              "",
              SITES.length(),
              number ->
                  SeededPact.plainDetails(number).toBuilder()
                      .setSite(SITES.substring(number, number + 1))
                      .build(),
              SITES.length())
          .roster();
  private final Map<String, Overlay> overlays = new HashMap<>();
  private final Query query = query();

  private Plan planOfLastStep = query.getPlan();
  private String coveredSites = "abcefgh";
  private Layout sealsLayout = ONE_PARTITION;
  private ByteString checkedInput = BLOCK;
  private Finding finding = Finding.CONFIRMED;
  private UnaryOperator<Manifest> rootsEdit = UnaryOperator.identity();
  private UnaryOperator<String> rootsWords = UnaryOperator.identity();
  private PackedAnswer accepted = PackedAnswer.getDefaultInstance();
  private PackedAnswer answer = PackedAnswer.getDefaultInstance();

  @ParameterizedTest
  @CsvSource({"b, e", "hb, e", "b, fg"})
  void itAcceptsStepsThatTheRightMembersHaveConfirmed(String ofSeal, String ofRoot) {
    assertThat(problems(ofSeal, ofRoot)).isEmpty();
  }

  /** The asking peer expects e to check the root. */
  @ParameterizedTest
  @CsvSource({"'', e", "b, ''", "b, f", "h, e"})
  void itRejectsAStepWithNoCheckerOrOneThatTheRootCouldHavePicked(String ofSeal, String ofRoot) {
    assertThat(problems(ofSeal, ofRoot)).containsExactly(UNCONFIRMED);
  }

  @ParameterizedTest
  @CsvSource({"a, e", "b, ff", "b, hf"})
  void aMemberCountsOnlyOnceForAStep(String ofSeal, String ofRoot) {
    assertThat(problems(ofSeal, ofRoot)).singleElement().asString().contains("one step twice");
  }

  /** The expected checker e may be lying, and then nobody but a is left to confirm the root. */
  @Test
  void oneConfirmationIsEnoughWhereOnlyTwoMembersCouldCheck() {
    coveredSites = "aceh";
    assertThat(problems("h", "a")).isEmpty();
    assertThat(problems("h", "")).containsExactly(UNCONFIRMED);
  }

  /** As when the root calls all others missing, since the asker c may not see the rows of a. */
  @Test
  void itRejectsAStepThatNoCoveredSiteCouldCheck() {
    coveredSites = "ac";
    assertThat(problems("", "a")).containsExactly(UNCONFIRMED);
  }

  @ParameterizedTest
  @CsvSource({
    "gaps, none",
    "lack or doubt, have",
    "withheld, fine",
    "'\"warnings\":[', '\"sound\":true,\"warnings\":['"
  })
  void theRootHasNoSayInTheWarningsOrInAnyOtherWords(String honest, String dishonest) {
    assertThat(problems("b", "e")).isEmpty();
    assertThat(accepted).isSameAs(answer);
    String whole = AnswerCodec.open(answer).toStringUtf8();

    rootsWords =
        text -> {
          int manifest = text.indexOf("\"manifest\"");
          return text.substring(0, manifest).replace(honest, dishonest) + text.substring(manifest);
        };
    assertThat(problems("b", "e")).isEmpty();

    assertThat(AnswerCodec.open(answer).toStringUtf8()).isNotEqualTo(whole);
    assertThat(AnswerCodec.open(accepted).toStringUtf8()).isEqualTo(whole);
  }

  @ParameterizedTest
  @ValueSource(strings = {"late_records", "silence", "newest_timely_record", "format"})
  void itRejectsAnAnswerFromWhichTheRootHasDroppedAField(String field) {
    rootsWords = text -> text.replace('"' + field + '"', "\"other\"");
    assertThat(problems("b", "e")).isNotEmpty();
  }

  @Test
  void aDissentDoesNotPassForAConfirmation() {
    finding = Finding.WRONG;
    assertThat(problems("b", "e")).isNotEmpty().allMatch(problem -> problem.endsWith("is false."));
  }

  /**
   * The sums of the digests agree, as they would if the root had found a block with the same sum.
   */
  @Test
  void itRejectsAStepThatWasCheckedOverOtherInputs() {
    checkedInput = Digests.ofResult(ByteString.copyFromUtf8("another block"));
    assertThat(problems("b", "e")).singleElement().asString().contains("did not read exactly");
  }

  @Test
  void itRejectsStepsThatWereGivenDifferentLayouts() {
    sealsLayout = ONE_PARTITION.toBuilder().addHotKeys(HotKey.getDefaultInstance()).build();
    assertThat(problems("b", "e")).singleElement().asString().contains("did not read exactly");
  }

  @Test
  void itRejectsAStepOfAnotherPlanUnderTheSameKey() {
    planOfLastStep =
        planOfLastStep.toBuilder().setResult(Relation.newBuilder().setReceive(0)).build();
    assertThat(problems("b", "e")).singleElement().asString().contains("did not read exactly");
  }

  @Test
  void aStepCannotPassForOneFromBeforeThereWereChecks() {
    rootsEdit =
        manifest ->
            manifest.toBuilder().setSteps(0, manifest.getSteps(0).toBuilder().clearBasis()).build();
    assertThat(problems("b", "e")).isNotEmpty();
  }

  private List<String> problems(String checkersOfSeal, String checkersOfRoot) {
    List<CoveredSite> covered =
        coveredSites.chars().mapToObj(site -> snapshotOf(Character.toString(site))).toList();
    ByteString evidence = Claim.evidenceOf(List.of());
    Step sealed = attestations("a").sealStep(query, covered, evidence, sealsLayout, List.of(BLOCK));
    List<ByteString> result = List.of(Digests.ofResult(ROWS));
    ByteString basis =
        Digests.ofBasis(planOfLastStep, ONE_PARTITION, List.of(checkedInput), result);
    Step last = attestations("h").reducerStep(query, 1, 0, List.of(BLOCK), result, basis).build();
    Seal seal =
        Seal.newBuilder()
            .addAllCovered(covered)
            .setStep(checked(sealed, covered, checkersOfSeal))
            .build();
    Manifest.Builder named = Manifest.newBuilder().addAllCovered(covered);
    SITES
        .chars()
        .filter(site -> coveredSites.indexOf(site) < 0)
        .forEach(
            site ->
                named.addMissing(
                    MissingSites.of(
                        Character.toString(site), MissingSite.Reason.DECLINED, DECLINE)));
    Manifest manifest =
        attestations("h")
            .attested(
                query,
                named.build(),
                List.of(seal),
                List.of(checked(last, List.of(), checkersOfRoot)),
                ROWS);
    answer = Drafts.reworded(AnswerCodec.draft(query, rootsEdit.apply(manifest), ROWS), rootsWords);
    Chain chain = Chains.of(ONE_PARTITION, List.of(sealed, last));
    AnswerInspector inspector = new AnswerInspector(overlay("c"), new SharedRoster());
    AnswerCheck.Result verdict =
        world.await(
            1_000,
            done ->
                inspector.check(new Confirmations(query, "h", "e"), roster, chain, answer, done));
    return switch (verdict) {
      case AnswerCheck.Rejected(List<String> problems) -> problems;
      case AnswerCheck.Accepted(PackedAnswer draft) -> {
        accepted = draft;
        yield List.of();
      }
    };
  }

  private static CoveredSite snapshotOf(String site) {
    CoveredSite.Gap gap = CoveredSite.Gap.newBuilder().setToMillis(9).setCause("lost").build();
    return CoveredSite.newBuilder()
        .setSite(site)
        .addGaps(gap)
        .addLateRecords(gap)
        .setSilence(CoveredSite.Silence.SOME_HOURS)
        .setNewestIsAhead(true)
        .setNewestTimelyMillis(7)
        .build();
  }

  private Step checked(Step step, List<CoveredSite> covered, String checkers) {
    Attestation signed = step.getAttestation();
    Claim claim = Claim.ofEither(Subject.of(query), covered, signed);
    Step.Builder checked = step.toBuilder();
    checkers
        .chars()
        .mapToObj(
            site ->
                attestations(Character.toString(site)).verdict(signed.getSite(), claim, finding))
        .forEach(verdict -> checked.getAttestationBuilder().addChecks(verdict.getChecker()));
    return checked.build();
  }

  private Attestations attestations(String site) {
    return new Attestations(overlay(site), overlay(site).notary());
  }

  private Overlay overlay(String site) {
    return overlays.computeIfAbsent(
        site,
        _ -> {
          Host host = world.addHost(site);
          return new Overlay(
              site, host.loop(), host.transport(), () -> roster, ModelNotary.of(roster, site));
        });
  }

  private static Query query() {
    Query.Builder query = Query.newBuilder().setAskingSite("c");
    Plan.Builder plan = query.getPlanBuilder();
    plan.addStagesBuilder();
    plan.addStagesBuilder().addReads(0).setSingle(true);
    plan.addExchangesBuilder().setDistribution(Exchange.Distribution.GATHER);
    return query.build();
  }
}
