package org.muster.testkit;

import java.util.Locale;
import java.util.function.IntFunction;
import org.muster.core.identity.SigningKey;
import org.muster.core.roster.Charter;
import org.muster.core.roster.CharterRules;
import org.muster.core.roster.Records;
import org.muster.core.roster.Roster;
import org.muster.core.roster.SignedRecord;
import org.muster.core.roster.SiteDetails;
import org.muster.core.roster.SiteRecords;
import org.muster.core.roster.Statement;
import org.muster.core.roster.Steward;

/**
 * A pact for tests and simulations, whose keys all follow from a seed. Machines that share the seed
 * make the same charter with nothing copied between them. Any two of its three stewards must sign.
 */
public final class SeededPact {
  private static final int STEWARDS = 3;
  private static final int SIGNATURES_NEEDED = 2;

  private final String seed;
  private final Roster roster;
  private final Records records;

  /** The founders' details need no public keys: those come from the seed. */
  public SeededPact(String seed, int founders, IntFunction<SiteDetails> details) {
    this(seed, founders, details, 0);
  }

  /** The same, with a size of cells for the charter. */
  public SeededPact(String seed, int founders, IntFunction<SiteDetails> details, int cellSize) {
    this.seed = seed;
    Charter.Builder charter =
        Charter.newBuilder()
            .setVersion(CharterRules.VERSION)
            .setName("test")
            .setCellSize(cellSize)
            .setSignaturesNeeded(SIGNATURES_NEEDED);
    for (int index = 0; index < STEWARDS; index++) {
      charter.addStewards(
          Steward.newBuilder()
              .setName("steward-" + index)
              .setPublicKey(stewardKey(index).publicKey()));
    }
    for (int index = 0; index < founders; index++) {
      charter.addFounders(withKey(details.apply(index)));
    }
    this.roster = Roster.founding(charter.build());
    this.records = new Records(roster.charter());
  }

  /** Founders with {@link #plainDetails}. */
  public static SeededPact of(int founders) {
    return new SeededPact("", founders, SeededPact::plainDetails);
  }

  public static String siteName(int index) {
    return String.format(Locale.ROOT, "site-%04d", index);
  }

  /** For a site that needs no real address. */
  public static SiteDetails plainDetails(int index) {
    return SiteDetails.newBuilder()
        .setSite(siteName(index))
        .setKind("university")
        .setRegion("eu")
        .setAddress(siteName(index) + ".invalid:7400")
        .setLinkMegabits(1000)
        .build();
  }

  public Charter charter() {
    return roster.charter();
  }

  /** The founders alone. */
  public Roster roster() {
    return roster;
  }

  public SigningKey key(String site) {
    return SigningKey.fromSeed(seed, site);
  }

  public SiteRecords admit(SiteDetails details) {
    return admit(details, 1);
  }

  public SiteRecords admit(SiteDetails details, long generation) {
    return approve(records.request(withKey(details), generation, key(details.getSite())));
  }

  public SiteRecords expel(String site) {
    return approve(records.expulsion(site, "test"));
  }

  /** Returns a founder's move to its own address, as its operator would sign it. */
  public SiteRecords move(String site, long sequence) {
    Statement.Move move =
        Statement.Move.newBuilder()
            .setSequence(sequence)
            .setPlacement(sequence)
            .setLinkMegabits(100)
            .setAddress(roster().find(site).orElseThrow().address())
            .build();
    return Records.alone(new Records(charter()).move(site, move, key(site)));
  }

  /** Has enough stewards sign. */
  public SiteRecords approve(SignedRecord record) {
    SignedRecord signed = record;
    for (int index = 0; index < SIGNATURES_NEEDED; index++) {
      signed = Records.sign(signed, stewardKey(index));
    }
    return Records.alone(signed);
  }

  public SigningKey stewardKey(int index) {
    return SigningKey.fromSeed(seed, "steward " + index);
  }

  private SiteDetails withKey(SiteDetails details) {
    return details.toBuilder().setPublicKey(key(details.getSite()).publicKey()).build();
  }
}
