package org.muster.core.roster;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;
import static java.util.Comparator.nullsFirst;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The records that still matter about one site. Immutable.
 *
 * <p>{@link #merge} keeps the highest of each kind under a total order, so it is commutative,
 * associative and idempotent. That is why rosters converge, and why one site's records stay few. A
 * site that has departed keeps its entry for ever.
 */
final class RosterEntry {
  /** A record and what it says. */
  record Entry(SignedRecord signed, Statement statement) {
    /**
     * Returns the generation of an admission, the sequence of a move or the number of an amendment,
     * and 0 for records that have no order.
     */
    long rank() {
      return statement.getAdmission().getGeneration()
          + statement.getMove().getSequence()
          + statement.getAmendment().getNumber();
    }
  }

  private static final Comparator<@Nullable Entry> PRECEDENCE =
      nullsFirst(
          comparingLong(Entry::rank)
              .thenComparing(
                  comparing(
                      (Entry entry) -> entry.signed().getStatement(),
                      ByteString.unsignedLexicographicalComparator())));

  final String site;
  final long id;

  /**
   * A hash of what the records say, whichever stewards signed them. It is zero if there are no
   * records.
   */
  final long fingerprint;

  /** The site as a member, or null once it has departed. */
  final @Nullable Member member;

  /** The site's details, or null if only its expulsion is known. */
  final @Nullable SiteDetails details;

  /** The site's admission, or null for a founder that still has its first key. */
  private final @Nullable Entry admission;

  private final @Nullable Entry move;
  private final @Nullable Entry resignation;
  private final @Nullable Entry expulsion;

  /**
   * Only the entry named {@link Stewards#ROSTER_NAME} has an amendment, and it has nothing else.
   */
  private final @Nullable Entry amendment;

  RosterEntry(
      String site,
      @Nullable SiteDetails details,
      @Nullable Entry admission,
      @Nullable Entry move,
      @Nullable Entry resignation,
      @Nullable Entry expulsion,
      @Nullable Entry amendment) {
    this.site = site;
    this.id = Member.idOf(site);
    this.details = details;
    this.admission = admission;
    this.move = move;
    this.resignation = resignation;
    this.expulsion = expulsion;
    this.amendment = amendment;
    boolean departed = resignation != null || expulsion != null;
    this.member = details == null || departed ? null : member(details);
    this.fingerprint = entries().findAny().isPresent() ? hashOfStatements() : 0;
  }

  static RosterEntry ofFounder(SiteDetails details) {
    return new RosterEntry(details.getSite(), details, null, null, null, null, null);
  }

  /**
   * Merges two entries of one site. It returns one of the two where it can, so that the peers of a
   * process share objects.
   */
  RosterEntry merge(RosterEntry other) {
    if (other.fingerprint == fingerprint) {
      return this;
    }
    int order = PRECEDENCE.compare(admission, other.admission);
    RosterEntry newer = order >= 0 ? this : other;
    // Records that an earlier key signed no longer count, because that key may have been stolen.
    RosterEntry rival = order == 0 ? other : newer;
    RosterEntry merged =
        new RosterEntry(
            site,
            newer.details,
            newer.admission,
            higher(newer.move, rival.move),
            higher(newer.resignation, rival.resignation),
            higher(expulsion, other.expulsion),
            higher(amendment, other.amendment));
    if (merged.fingerprint == fingerprint) {
      return this;
    }
    return merged.fingerprint == other.fingerprint ? other : merged;
  }

  boolean hasRecords() {
    return fingerprint != 0;
  }

  /** Whether this is the site's address, or was when it departed. */
  boolean isAt(String address) {
    if (move != null) {
      return move.statement().getMove().getAddress().equals(address);
    }
    return details != null && details.getAddress().equals(address);
  }

  /** The keys that the site's admission says it has had, and then its last one. */
  Stream<ByteString> keys() {
    return Stream.concat(
        Stream.ofNullable(admission)
            .flatMap(entry -> entry.statement().getAdmission().getFormerKeysList().stream()),
        Stream.ofNullable(details).map(SiteDetails::getPublicKey));
  }

  long generation() {
    return admission == null ? 0 : admission.rank();
  }

  long moveSequence() {
    return move == null ? 0 : move.rank();
  }

  SiteRecords records() {
    return SiteRecords.newBuilder()
        .setSite(site)
        .addAllRecords(entries().map(Entry::signed).toList())
        .build();
  }

  private Stream<Entry> entries() {
    return Stream.of(admission, move, resignation, expulsion, amendment).filter(Objects::nonNull);
  }

  private long hashOfStatements() {
    Hasher hasher = Hashing.sha256().newHasher();
    entries().forEach(entry -> hasher.putBytes(entry.signed().getStatement().toByteArray()));
    return hasher.hash().asLong();
  }

  private Member member(SiteDetails details) {
    Statement.Move moved = move == null ? null : move.statement().getMove();
    return new Member(
        site,
        id,
        details.getKind(),
        details.getRegion(),
        moved == null ? details.getAddress() : moved.getAddress(),
        details.getPublicKey(),
        moved == null ? details.getLinkMegabits() : moved.getLinkMegabits(),
        moved != null && moved.getOutboundOnly());
  }

  private static @Nullable Entry higher(@Nullable Entry one, @Nullable Entry other) {
    return PRECEDENCE.compare(one, other) >= 0 ? one : other;
  }
}
