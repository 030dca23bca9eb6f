package org.muster.protocol.verification;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.muster.core.attestation.CheckedSteps;
import org.muster.core.attestation.Claim;
import org.muster.core.attestation.Digests;
import org.muster.core.query.Attestation;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.Finding;
import org.muster.core.query.Query;
import org.muster.core.query.Snapshots;
import org.muster.core.query.Terms;
import org.muster.protocol.answers.TextSignature;
import org.muster.protocol.overlay.Cells;

/**
 * The rules that every honest answer obeys, and that can be checked from its text and the sites'
 * keys alone.
 */
public final class ManifestRules {
  private static final String UNCHECKED = "Not all of its steps were checked.";

  /** Checks one signature. */
  public interface SignatureCheck {
    boolean isSigned(Claim claim, ByteString publicKey, ByteString signature);
  }

  private final SignedAnswer answer;
  private final BiPredicate<String, ByteString> isKeyOf;
  private final SignatureCheck signatures;
  private final List<String> problems = new ArrayList<>();

  private ManifestRules(
      SignedAnswer answer, BiPredicate<String, ByteString> isKeyOf, SignatureCheck signatures) {
    this.answer = answer;
    this.isKeyOf = isKeyOf;
    this.signatures = signatures;
  }

  /**
   * Gives one sentence for each rule that the answer breaks.
   *
   * @param isKeyOf whether a source that the reader trusts knows a key as that site's
   * @param cellBits how the pact was divided into cells. If that is not known, the fewest bits that
   *     it may have been
   * @param members sites that the manifest must name
   */
  public static List<String> problems(
      SignedAnswer answer,
      BiPredicate<String, ByteString> isKeyOf,
      SignatureCheck signatures,
      int cellBits,
      Stream<String> members) {
    ManifestRules rules = new ManifestRules(answer, isKeyOf, signatures);
    rules.checkRoot();
    rules.checkSeals(cellBits);
    rules.checkChain();
    rules.checkCount();
    rules.checkNames(members);
    return rules.problems;
  }

  /** Gives one sentence for each term that the answer does not meet. */
  public static List<String> unmetTerms(SignedAnswer answer, Terms terms) {
    List<CoveredSite> covered = answer.manifest().getCoveredList();
    int members = answer.sites().size();
    List<String> unmet = new ArrayList<>();
    if (members == 0 || (double) covered.size() / members < terms.getMinCoverage()) {
      unmet.add("It covers only " + covered.size() + " of " + members + " members.");
    }
    Set<String> names = covered.stream().map(CoveredSite::getSite).collect(Collectors.toSet());
    terms.getRequireSitesList().stream()
        .filter(site -> !names.contains(site))
        .forEach(site -> unmet.add("It does not cover " + site + ", which is required."));
    if (terms.getAllChecked() && !CheckedSteps.of(answer.manifest()).areAll()) {
      unmet.add(UNCHECKED);
    }
    Query asked =
        Query.newBuilder().setTerms(terms).setAsOfMillis(answer.subject().asOfMillis()).build();
    covered.stream()
        .filter(snapshot -> !Snapshots.isAcceptable(snapshot, asked))
        .forEach(
            snapshot ->
                unmet.add("The snapshot of " + snapshot.getSite() + " is stale or malformed."));
    return unmet;
  }

  /**
   * Gives one sentence for each rule that only a finished answer obeys, as a scout's or a draft
   * need not: the asking site has signed its text, and every step was checked.
   */
  public static List<String> problemsOfFinished(
      SignedAnswer answer,
      ByteString text,
      BiPredicate<String, ByteString> isKeyOf,
      SignatureCheck signatures) {
    if (!answer.subject().isWhollySigned()) {
      return List.of();
    }
    ManifestRules rules = new ManifestRules(answer, isKeyOf, signatures);
    String asker = answer.subject().askingSite();
    TextSignature.of(text)
        .ifPresentOrElse(
            signed ->
                rules.checkSignature(
                    Attestation.newBuilder()
                        .setSite(asker)
                        .setPublicKey(signed.publicKey())
                        .setSignature(signed.signature())
                        .build(),
                    signed.claim(),
                    "the whole text"),
            () -> rules.problems.add("It lacks the signature of " + asker + ", which asked."));
    if (!CheckedSteps.of(answer.manifest()).areAll()) {
      rules.problems.add(UNCHECKED);
    }
    return rules.problems;
  }

  private void checkRoot() {
    Claim whole = Claim.ofAnswer(answer.subject(), answer.manifest(), answer.rows());
    checkSignature(answer.manifest().getRoot(), whole, "the rows and the manifest");
  }

  private void checkSeals(int cellBits) {
    Multiset<String> sealed = HashMultiset.create();
    for (Attestation seal : answer.manifest().getSealsList()) {
      List<CoveredSite> covered = answer.coveredBy(seal);
      checkStep(seal, Claim.ofSeal(answer.subject(), covered, seal), "its seal");
      covered.forEach(site -> sealed.add(site.getSite()));
      covered.stream()
          .map(CoveredSite::getSite)
          .filter(site -> !Cells.areMates(site, seal.getSite(), cellBits))
          .findFirst()
          .ifPresent(
              site ->
                  problems.add(seal.getSite() + " sealed " + site + ", which is not in its cell."));
    }
    String previous = "";
    for (CoveredSite site : answer.manifest().getCoveredList()) {
      if (sealed.count(site.getSite()) != 1 || site.getSite().compareTo(previous) <= 0) {
        problems.add(site.getSite() + " is not listed once, under exactly one seal.");
      }
      previous = site.getSite();
    }
  }

  /** All that the seals and steps wrote must be what the steps read, and end in the rows. */
  private void checkChain() {
    List<Attestation> seals = answer.manifest().getSealsList();
    List<Attestation> steps = answer.manifest().getStepsList();
    if (steps.isEmpty()) {
      // Only the first answers were made without a chain, and their seals say so.
      if (seals.stream().anyMatch(seal -> !seal.getOutputs().isEmpty())) {
        problems.add("No reducer has signed for the seals' rows.");
      }
      return;
    }
    for (Attestation step : steps) {
      checkStep(step, Claim.ofStep(answer.subject(), step), "stage " + step.getStage());
    }
    Iterable<Attestation> producers = Iterables.concat(seals, steps.subList(0, steps.size() - 1));
    if (!Digests.sum(Iterables.transform(producers, Attestation::getOutputs))
        .equals(Digests.sum(Lists.transform(steps, Attestation::getInputs)))) {
      problems.add("The reducers signed for other rows than were sent to them.");
    }
    // The root writes the lines of EXPLAIN ANALYZE itself, around the number that it was given.
    boolean isExplanation =
        answer.columns().size() == 1 && answer.columns().getFirst().getName().equals("QUERY PLAN");
    if (!isExplanation && !steps.getLast().getOutputs().equals(Digests.ofResult(answer.rows()))) {
      problems.add("The rows are not those that " + steps.getLast().getSite() + " computed.");
    }
  }

  private void checkStep(Attestation step, Claim claim, String what) {
    checkSignature(step, claim, what);
    Claim confirmation = Claim.ofCheck(step.getSite(), claim, Finding.CONFIRMED);
    Set<String> signers = new HashSet<>(Set.of(step.getSite()));
    for (Attestation check : step.getChecksList()) {
      checkSignature(check, confirmation, "the check of " + step.getSite());
      if (!signers.add(check.getSite())) {
        problems.add(check.getSite() + " has signed one step twice.");
      }
    }
  }

  /** A basis is signed, so an answer cannot pass for one from before there were checks. */
  private void checkCount() {
    boolean mustSay =
        answer.checked().isPresent()
            || answer.allSteps().anyMatch(step -> !step.getBasis().isEmpty());
    CheckedSteps checked = CheckedSteps.of(answer.manifest());
    if (mustSay && !answer.checked().equals(Optional.of(checked))) {
      problems.add("It does not say truly how many of its steps were checked.");
    } else if (mustSay
        && !answer.subject().isWhollySigned()
        && !answer.warnings().containsAll(checked.warnings(answer.manifest()))) {
      problems.add("It does not warn that some of its steps were not checked.");
    }
  }

  private void checkNames(Stream<String> members) {
    Set<String> named = new HashSet<>();
    for (String site : answer.sites()) {
      if (!named.add(site)) {
        problems.add("The manifest names " + site + " twice.");
      }
    }
    List<String> omitted = members.filter(site -> !named.contains(site)).sorted().toList();
    if (!omitted.isEmpty()) {
      problems.add(
          "The manifest leaves out %d of the members, such as %s."
              .formatted(omitted.size(), omitted.getFirst()));
    }
  }

  private void checkSignature(Attestation signer, Claim claim, String what) {
    if (!signatures.isSigned(claim, signer.getPublicKey(), signer.getSignature())) {
      problems.add("The signature of " + signer.getSite() + " on " + what + " is false.");
    } else if (!isKeyOf.test(signer.getSite(), signer.getPublicKey())) {
      problems.add(
          "The key that signed %s is not known as %s's. Give keys from a peer of its pact, or keys that were saved with it."
              .formatted(what, signer.getSite()));
    }
  }
}
