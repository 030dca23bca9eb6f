package org.muster.peer.enrolment;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.muster.core.identity.SigningKey;
import org.muster.core.roster.Directory;
import org.muster.core.roster.Member;
import org.muster.core.roster.Records;
import org.muster.core.roster.Roster;
import org.muster.core.roster.SiteRecords;
import org.muster.core.roster.Statement;

/**
 * Keeps a site's move in force. A move belongs to one admission, and a folder that was restored may
 * hold an older admission than the pact does. A site may also move while its request is being
 * signed. The move is then signed again, for the later admission.
 */
public final class OwnMove {
  private OwnMove() {}

  /** Watches the roster on behalf of the move among the site's own records, if they hold one. */
  public static void uphold(SiteRecords own, SigningKey key, Directory directory) {
    if (movesIn(own).findAny().isPresent()) {
      directory.onChange(
          () -> renewed(own, key, directory.get()).map(List::of).ifPresent(directory::learn));
    }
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

  /** The move among these records, signed again if the roster's admission has voided it. */
  static Optional<SiteRecords> renewed(SiteRecords own, SigningKey key, Roster roster) {
    String site = own.getSite();
    long generation = roster.generationOf(site);
    if (roster.find(site).filter(now -> now.publicKey().equals(key.publicKey())).isEmpty()) {
      return Optional.empty();
    }
    // Generations and sequences are both drawn from the clock, so they show what came last.
    return movesIn(own)
        .filter(move -> move.getGeneration() < generation)
        .filter(move -> move.getSequence() > Math.max(generation, roster.moveSequenceOf(site)))
        .max(Comparator.comparingLong(Statement.Move::getSequence))
        .map(move -> move.toBuilder().setGeneration(generation).build())
        .map(move -> new Records(roster.charter()).move(site, move, key))
        .map(record -> SiteFolder.withAdmission(roster, record));
  }

  private static Stream<Statement.Move> movesIn(SiteRecords own) {
    return own.getRecordsList().stream()
        .map(Records::statementOf)
        .filter(Statement::hasMove)
        .map(Statement::getMove);
  }
}
