package org.muster.peer.enrolment;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.muster.core.files.DurableFiles;
import org.muster.core.identity.SigningKey;
import org.muster.core.roster.Member;
import org.muster.core.roster.Records;
import org.muster.core.roster.Roster;
import org.muster.core.roster.SignedRecord;
import org.muster.core.roster.SiteDetails;
import org.muster.core.roster.SiteRecords;
import org.muster.core.roster.Statement;
import org.muster.peer.configuration.ConfigurationFile;
import org.muster.peer.configuration.Ownership;
import org.muster.peer.configuration.SiteConfiguration;

/**
 * One site's key and its own records, which lie beside its configuration and outlive its state.
 *
 * <p>Generations and sequences are drawn from the clock, and are at least one above the last. So a
 * site that has lost these files, or has only an old copy, still makes records that supersede its
 * earlier ones.
 */
public final class SiteFolder {
  private final String site;
  private final Path keyFile;
  private final Path nextKeyFile;
  private final Path recordsFile;
  private final Path detailsFile;
  private final List<String> contacts;
  private final HomeMachine home;

  /** The founders and this site. */
  private final Roster roster;

  private final Records records;
  private final Set<String> expelledSites = new TreeSet<>();

  /** The other sites' records that came with this site's admissions. */
  private final List<SiteRecords> exported = new ArrayList<>();

  private long superseded;

  public SiteFolder(Path configurationFile) throws IOException {
    SiteConfiguration configuration = ConfigurationFile.read(configurationFile);
    SiteConfiguration.Identity identity = configuration.identity();
    if (identity.admission() == null) {
      throw new IOException(
          "Set identity.admission in " + configurationFile + " to a file's name.");
    }
    if (!Files.exists(identity.charter())) {
      throw new IOException("Copy the pact's charter to " + identity.charter() + " first.");
    }
    site = configuration.site();
    keyFile = identity.key();
    nextKeyFile = keyFile.resolveSibling(keyFile.getFileName() + ".next");
    recordsFile = identity.admission();
    detailsFile = detailsBeside(configurationFile, site);
    contacts = requireNonNullElse(configuration.links().contacts(), List.of());
    home = HomeMachine.of(configuration);
    Roster founding = PublicFiles.charter(identity.charter());
    List<SiteRecords> own =
        Files.exists(recordsFile) ? List.of(PublicFiles.records(recordsFile)) : List.of();
    own.forEach(one -> expelledSites.addAll(one.getExpelledSitesList()));
    own.forEach(one -> exported.addAll(one.getRosterList()));
    roster = founding.with(own);
    records = new Records(roster.charter());
  }

  /** The file in which `site init` has put the site's public details. */
  public static Path detailsBeside(Path configurationFile, String site) {
    return configurationFile.resolveSibling(site + ".site");
  }

  /** Has later requests outrank an admission of this generation, which these files may lack. */
  public void supersede(long generation) {
    superseded = generation;
  }

  public String site() {
    return site;
  }

  /**
   * Makes a request for admission. A new key waits beside the old one until {@link #join} brings
   * its admission.
   */
  public SignedRecord request(boolean newKey) throws IOException {
    if (newKey && !Files.exists(nextKeyFile)) {
      SigningKey.generate().write(nextKeyFile);
      Ownership.inherit(nextKeyFile);
    }
    SigningKey key = SigningKey.read(newKey ? nextKeyFile : keyFile);
    SiteDetails.Builder details =
        PublicFiles.site(detailsFile).toBuilder().setPublicKey(key.publicKey());
    roster
        .find(site)
        .ifPresent(now -> details.setAddress(now.address()).setLinkMegabits(now.linkMegabits()));
    return records.request(
        details.build(),
        after(Math.max(superseded, roster.generationOf(site))),
        key,
        roster.everyKey().get(site).asList());
  }

  public Member join(SiteRecords admission) throws IOException {
    if (!admission.getSite().equals(site)) {
      throw new IOException("That record is about " + admission.getSite() + ", not " + site + ".");
    }
    if (contacts.isEmpty() && !roster.isFounder(site)) {
      throw new IOException(
          "Ask the stewards for the addresses of three present members, and name them in"
              + " links.contacts first. The founders in the charter may have been expelled since.");
    }
    Roster admitted = roster.with(List.of(admission));
    Member member = memberOf(admitted);
    exported.addAll(admission.getRosterList());
    exported.removeIf(one -> one.getSite().equals(site));
    // The peer takes them from its own file unchecked, so their signatures are checked here.
    Roster known = admitted.with(exported);
    memberOf(known);
    exported.clear();
    known.records().stream().filter(one -> !one.getSite().equals(site)).forEach(exported::add);
    if (Files.exists(nextKeyFile) && holdsKeyOf(nextKeyFile, member)) {
      DurableFiles.move(nextKeyFile, keyFile);
    }
    if (!holdsKeyOf(keyFile, member)) {
      throw new IOException("That admission is for another key than " + keyFile + ".");
    }
    expelledSites.addAll(admission.getExpelledSitesList());
    SigningKey key = SigningKey.read(keyFile);
    Optional<SiteRecords> moved =
        roster.recordsOf(site).flatMap(own -> OwnMove.renewed(own, key, admitted));
    Roster joined = admitted.with(moved.stream().toList());
    keep(joined.recordsOf(site).orElseThrow());
    return memberOf(joined);
  }

  /**
   * Makes a record of the site's new address, and makes this machine the site's. If {@code
   * megabits} is 0, the link's capacity stays as it is.
   */
  public void move(String address, int megabits) throws IOException {
    Member member = memberOf(roster);
    long sequence = after(roster.moveSequenceOf(site));
    Statement.Move move =
        Statement.Move.newBuilder()
            .setGeneration(roster.generationOf(site))
            .setSequence(sequence)
            .setPlacement(sequence)
            .setAddress(address)
            .setLinkMegabits(megabits == 0 ? member.linkMegabits() : megabits)
            .build();
    keep(withAdmission(roster, records.move(site, move, SigningKey.read(keyFile))));
    home.moveHere();
  }

  /** Makes the site's resignation, which takes effect when a peer publishes it. */
  public SiteRecords resignation() throws IOException {
    memberOf(roster);
    return withAdmission(
        roster, records.resignation(site, roster.generationOf(site), SigningKey.read(keyFile)));
  }

  private void keep(SiteRecords own) throws IOException {
    PublicFiles.write(
        recordsFile,
        own.toBuilder().addAllExpelledSites(expelledSites).addAllRoster(exported).build());
    Ownership.inherit(recordsFile);
  }

  static SiteRecords withAdmission(Roster roster, SignedRecord record) {
    SiteRecords.Builder both = Records.alone(record).toBuilder();
    String site = both.getSite();
    roster.recordsOf(site).stream()
        .flatMap(own -> own.getRecordsList().stream())
        .filter(own -> Records.statementOf(own).hasAdmission())
        .forEach(both::addRecords);
    return roster.with(List.of(both.build())).recordsOf(site).orElseThrow();
  }

  private Member memberOf(Roster known) throws IOException {
    return known.find(site).orElseThrow(() -> new IOException(site + " is not a member."));
  }

  private static boolean holdsKeyOf(Path file, Member member) throws IOException {
    return SigningKey.read(file).publicKey().equals(member.publicKey());
  }

  private static long after(long last) {
    return Math.max(last + 1, Instant.now().getEpochSecond());
  }
}
