package org.muster.peer.enrolment;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.muster.core.identity.SigningKey;
import org.muster.core.roster.Directory;
import org.muster.core.roster.Member;
import org.muster.core.roster.Records;
import org.muster.core.roster.Roster;
import org.muster.core.roster.SignedRecord;
import org.muster.core.roster.SiteRecords;
import org.muster.core.roster.Statement;

/**
 * Keeps a site's move in force. A move belongs to one admission, and a folder that was restored may
 * hold an older admission than the pact does. The peer then signs the move again, for the later
 * one.
 */
public final class OwnMove {
  private OwnMove() {}

  /** Watches the roster on behalf of the move among the site's own records, if they hold one. */
  public static void uphold(SiteRecords own, SigningKey key, Directory directory) {
    own.getRecordsList().stream()
        .map(Records::statementOf)
        .filter(Statement::hasMove)
        .forEach(moved -> directory.onChange(() -> renew(moved.getMove(), key, directory)));
  }

  /**
   * Completes with the site's address once the roster has a later move than this machine's. Call it
   * while the directory knows only what the site's own files say of it.
   */
  public static CompletableFuture<String> whenSuperseded(Directory directory) {
    String site = directory.site();
    Roster own = directory.get();
    Optional<String> ownAddress = own.find(site).map(Member::address);
    long placement = own.placementOf(site);
    long sequence = own.moveSequenceOf(site);
    CompletableFuture<String> superseded = new CompletableFuture<>();
    directory.onChange(
        () -> {
          Roster roster = directory.get();
          Optional<String> address = roster.find(site).map(Member::address);
          // A move of 0.2.0 differs from what a peer declares by itself only in its address.
          if (roster.placementOf(site) > placement
              || (roster.moveSequenceOf(site) > sequence && !address.equals(ownAddress))) {
            address.ifPresent(superseded::complete);
          }
        });
    return superseded;
  }

  private static void renew(Statement.Move move, SigningKey key, Directory directory) {
    Roster roster = directory.get();
    String site = directory.site();
    long generation = roster.generationOf(site);
    // Generations and sequences are both drawn from the clock, so they show what came last.
    boolean isLatest = move.getSequence() > Math.max(generation, roster.moveSequenceOf(site));
    if (generation > move.getGeneration()
        && isLatest
        && roster.find(site).filter(now -> now.publicKey().equals(key.publicKey())).isPresent()) {
      SignedRecord renewed =
          new Records(roster.charter())
              .move(site, move.toBuilder().setGeneration(generation).build(), key);
      directory.learn(List.of(SiteFolder.withAdmission(roster, renewed)));
    }
  }
}
