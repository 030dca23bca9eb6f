package org.muster.core.roster;

import static com.google.common.collect.ImmutableList.toImmutableList;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MapMaker;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Ordering;
import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Who is a member, as far as one peer knows. Immutable: a change gives a new roster.
 *
 * <p>It says nothing of who is alive. It is the denominator of coverage, so a site that is down or
 * cut off stays in it.
 *
 * <p>A change copies only one of its 64 buckets. Rosters that grew from one {@link #founding} and
 * hold the same records are one object, so a thousand peers in a process cost little more than one.
 */
public final class Roster {
  /** A summary lists one newcomer for this many members, since a larger pact has more joins. */
  private static final int MEMBERS_PER_NEWCOMER = 500;

  private static final int MOST_NEWCOMERS = 32;

  public static final int MOST_ENCLOSED = 8;
  private static final int LARGEST_ENCLOSURE_BYTES = 1 << 10;

  /** What all the rosters of one founding share. */
  private record Lineage(
      Charter charter,
      RecordValidator validator,
      ImmutableList<Bucket> founders,
      Map<Long, Bucket> buckets,
      Map<Long, Roster> rosters) {}

  private final Lineage lineage;
  private final ImmutableList<Bucket> buckets;
  private final long digest;
  private final Supplier<List<Member>> members = Suppliers.memoize(this::listMembers);
  private final Supplier<List<Long>> summary = Suppliers.memoize(this::summarize);
  private final Supplier<Mandate> mandate = Suppliers.memoize(this::readMandate);
  private final Supplier<Integer> knownSites = Suppliers.memoize(this::countSites);
  private final Supplier<Long> generations = Suppliers.memoize(this::sumGenerations);
  private final Supplier<RecordSet> revocations = Suppliers.memoize(this::listRevocations);

  private Roster(Lineage lineage, ImmutableList<Bucket> buckets, long digest) {
    this.lineage = lineage;
    this.buckets = buckets;
    this.digest = digest;
  }

  /**
   * Returns the roster that holds only the founders. Make it once in a process, and share it.
   *
   * @throws InvalidRecordException if the charter breaks the rules
   */
  public static Roster founding(Charter charter) {
    RecordValidator validator = new RecordValidator(charter);
    ListMultimap<Integer, RosterEntry> founders =
        Multimaps.index(
            charter.getFoundersList().stream().map(RosterEntry::ofFounder).toList(),
            entry -> Bucket.indexOf(entry.id));
    ImmutableList<Bucket> buckets =
        IntStream.range(0, Bucket.COUNT)
            .mapToObj(index -> Bucket.of(founders.get(index)))
            .collect(toImmutableList());
    MapMaker shared = new MapMaker().weakValues();
    return new Roster(
        new Lineage(charter, validator, buckets, shared.makeMap(), shared.makeMap()), buckets, 0);
  }

  public Charter charter() {
    return lineage.charter();
  }

  /** Whether the charter names the site, whatever has become of it since. */
  public boolean isFounder(String site) {
    long id = Member.idOf(site);
    return lineage.founders().get(Bucket.indexOf(id)).find(id, site) != null;
  }

  public boolean isSoleFounder(String site) {
    return charter().getFoundersCount() == 1 && charter().getFounders(0).getSite().equals(site);
  }

  /** The stewards who are in office now. */
  public Stewards stewards() {
    return mandate.get().stewards();
  }

  /** A hash of the latest amendment, or 0. A roster loses records only when this changes. */
  public long amendmentDigest() {
    return entry(Stewards.ROSTER_NAME).map(entry -> entry.fingerprint).orElse(0L);
  }

  /** Whether the latest amendment voids none of the records. */
  public boolean honours(SiteRecords records) {
    return records.getRecordsList().stream().noneMatch(mandate.get()::isVoid);
  }

  /**
   * The key that the records would admit, if the latest amendment voids that admission.
   *
   * @throws InvalidRecordException if they are forged or malformed
   */
  public Optional<ByteString> voidKeyIn(SiteRecords records) {
    return honours(records)
        ? Optional.empty()
        : ofFounders().with(List.of(records)).lastKeyOf(records.getSite());
  }

  /**
   * Whether the records only admit a key, and would change nothing, because the site is a member
   * with another key by an admission that ranks higher.
   */
  public boolean outranks(SiteRecords records) {
    List<Statement> statements =
        records.getRecordsList().stream().map(Records::statementOf).toList();
    Optional<ByteString> key =
        with(List.of(records)).find(records.getSite()).map(Member::publicKey);
    return key.isPresent()
        && !statements.isEmpty()
        && statements.stream()
            .allMatch(
                one ->
                    one.hasAdmission()
                        && !one.getAdmission().getDetails().getPublicKey().equals(key.get()));
  }

  /** Whether the records hold a resignation that is void, because its admission was replaced. */
  public boolean ignoresResignation(SiteRecords records) {
    return records.getRecordsList().stream()
            .anyMatch(record -> Records.statementOf(record).hasResignation())
        && with(List.of(records)).find(records.getSite()).isPresent();
  }

  /**
   * Whether the records hold an amendment that differs from the one of its number in force, or that
   * follows such a rival. It would either be ignored or undo the one in force.
   */
  public boolean isRivalledBy(SiteRecords records) {
    return records.getRecordsList().stream()
        .filter(record -> Records.statementOf(record).hasAmendment())
        .anyMatch(stewards()::isRival);
  }

  /** Whether an amendment among these records would void any record that this roster holds. */
  public boolean wouldLoseRecordsTo(List<SiteRecords> records) {
    Roster after = with(records);
    return after.amendmentDigest() != amendmentDigest() && holdsVoid(after.mandate.get());
  }

  /**
   * Whether the records are expulsions with an amendment that keeps nothing but them and what this
   * roster holds. Any site that has joined unknown to this roster is then no member either.
   */
  public boolean isClosedBy(List<SiteRecords> records) {
    List<SignedRecord> signed =
        records.stream().flatMap(site -> site.getRecordsList().stream()).toList();
    KeptRecords kept = with(records).mandate.get().kept();
    return kept != null
        && signed.stream().map(Records::statementOf).anyMatch(Statement::hasAmendment)
        && signed.stream().map(Records::statementOf).anyMatch(Statement::hasExpulsion)
        && kept.equals(
            KeptRecords.of(
                Stream.concat(
                        signed.stream(),
                        allRecords().flatMap(site -> site.getRecordsList().stream()))
                    .filter(kept::contains)
                    .toList()));
  }

  /**
   * Whether the records hold news that only former stewards have signed, and that the latest
   * amendment does not keep. After an amendment from an earlier release, which voids nothing, a
   * peer still takes such records from other members, but never from a client or a stranger.
   */
  public boolean isNewsFromFormerStewards(SiteRecords records) {
    List<ByteString> known =
        recordsOf(records.getSite()).stream()
            .flatMap(own -> own.getRecordsList().stream())
            .map(SignedRecord::getStatement)
            .toList();
    return Records.parts(records)
        .flatMap(part -> part.getRecordsList().stream())
        .filter(record -> Records.needsStewards(Records.statementOf(record)))
        .anyMatch(record -> !known.contains(record.getStatement()) && !isBacked(record));
  }

  /**
   * Returns the present members, in unsigned order of ID. Sites that resigned or were expelled are
   * left out.
   */
  public List<Member> members() {
    return members.get();
  }

  public Optional<Member> find(String site) {
    return entry(site).map(entry -> entry.member);
  }

  /** Whether the site is known to have resigned or been expelled. */
  public boolean hasDeparted(String site) {
    return entry(site).filter(entry -> entry.member == null).isPresent();
  }

  /** Whether the site is a member, or was one. */
  public boolean knows(String site) {
    return entry(site).isPresent();
  }

  /** How many sites this roster {@link #knows}. Only an amendment makes them fewer. */
  public int knownSites() {
    return knownSites.get();
  }

  /** The sum of all other sites' generations, which every admission of theirs raises. */
  public long generationsBesides(String site) {
    return generations.get() - generationOf(site);
  }

  /**
   * Returns the records that take power away: the departures, and the latest amendment unless it
   * voids nothing. Those who have lost that power would hide them.
   */
  public RecordSet revocations() {
    return revocations.get();
  }

  /**
   * Returns the sites whose last known address this is, including departed ones. It scans the whole
   * roster.
   */
  public List<String> sitesAt(String address) {
    return buckets.stream().flatMap(bucket -> bucket.sitesAt(address)).toList();
  }

  /** Whether a site that has departed had this address, and no member has it. */
  public boolean isAbandoned(String address) {
    List<String> sites = sitesAt(address);
    return !sites.isEmpty() && sites.stream().allMatch(this::hasDeparted);
  }

  /** The key that a site has, or had when it departed. */
  public Optional<ByteString> lastKeyOf(String site) {
    return entry(site).map(entry -> entry.details).map(SiteDetails::getPublicKey);
  }

  /**
   * Returns every key that each site is known to have had, oldest first, including those of
   * departed sites. It scans the whole roster.
   */
  public ImmutableSetMultimap<String, ByteString> everyKey() {
    ImmutableSetMultimap.Builder<String, ByteString> keys = ImmutableSetMultimap.builder();
    charter().getFoundersList().forEach(site -> keys.put(site.getSite(), site.getPublicKey()));
    buckets.forEach(bucket -> bucket.addKeysTo(keys));
    return keys.build();
  }

  /**
   * Returns a summary of the members' names in a few hundred bytes, for {@link #namesBeyond}. It
   * holds each bucket's sum of IDs, and then the IDs of the newest members, of whom others may not
   * have heard yet. It is computed only once.
   */
  public List<Long> summary() {
    return summary.get();
  }

  /**
   * Returns the members that the roster with this summary may lack. The list includes all that it
   * does lack, and may include others, but never a founder whose details are still those of the
   * charter. If both rosters have the same members, an empty list is returned at once.
   */
  public List<String> namesBeyond(List<Long> summary) {
    ImmutableList.Builder<Member> beyond = ImmutableList.builder();
    List<Long> newcomers =
        summary.subList(
            Math.min(Bucket.COUNT, summary.size()),
            Math.min(Bucket.COUNT + MOST_NEWCOMERS, summary.size()));
    for (int index = 0; index < Bucket.COUNT; index++) {
      Bucket bucket = buckets.get(index);
      if (index >= summary.size()) {
        beyond.addAll(bucket.membersWithRecords());
      } else if (summary.get(index) != bucket.namesDigest()) {
        beyond.addAll(bucket.membersBeyond(index, summary.get(index), newcomers));
      }
    }
    return beyond.build().stream().map(Member::site).toList();
  }

  /**
   * Returns the records of the newest few of these members, to enclose in a message that names
   * them. Its receiver can fetch any others.
   */
  public List<SiteRecords> enclosuresFor(List<String> sites) {
    return sites.stream()
        .sorted(Comparator.comparingLong(this::generationOf).reversed())
        .limit(MOST_ENCLOSED)
        .flatMap(site -> recordsOf(site).stream())
        .filter(records -> records.getSerializedSize() <= LARGEST_ENCLOSURE_BYTES)
        .toList();
  }

  /** Returns a hash of all the records. Two rosters of one pact are equal if their digests are. */
  public long digest() {
    return digest;
  }

  /** Every site's records. It scans the whole roster. */
  public List<SiteRecords> records() {
    return buckets.stream().flatMap(bucket -> bucket.records().stream()).toList();
  }

  public List<Bucket> buckets() {
    return buckets;
  }

  /**
   * Returns the site's records, or empty for an unknown site and for a founder about which nothing
   * has changed.
   */
  public Optional<SiteRecords> recordsOf(String site) {
    return entry(site).filter(RosterEntry::hasRecords).map(RosterEntry::records);
  }

  /**
   * Returns the generation of the site's admission, which rises with each new key. A founder starts
   * at 0.
   */
  public long generationOf(String site) {
    return entry(site).map(RosterEntry::generation).orElse(0L);
  }

  /** Whether the site has been admitted more than once, and so may have had another key. */
  public boolean wasReadmitted(String site) {
    return generationOf(site) > (isFounder(site) ? 0 : 1);
  }

  /** The sequence of the site's latest move; 0 if it has not moved. */
  public long moveSequenceOf(String site) {
    return entry(site).map(RosterEntry::moveSequence).orElse(0L);
  }

  /** See {@link Records#placementIn}. */
  public long placementOf(String site) {
    return recordsOf(site).map(Records::placementIn).orElse(0L);
  }

  /**
   * Returns a roster that includes the records. It is this same object if they hold nothing new.
   * Records that the latest amendment voids are left out, whether they come before it or after.
   *
   * @throws InvalidRecordException if any of them is forged or malformed
   */
  public Roster with(List<SiteRecords> records) {
    return with(records, lineage.validator()::examine, Mandate::yieldsTo);
  }

  /** As {@link #with}, for records from this peer's own disk: no signature is checked again. */
  Roster withStored(List<SiteRecords> records) {
    return with(records, lineage.validator()::recall, (_, _) -> true);
  }

  private Roster with(
      List<SiteRecords> records,
      Function<SiteRecords, RosterEntry> reader,
      BiPredicate<Mandate, SignedRecord> yieldsTo) {
    Roster amended = this;
    List<SiteRecords> ofSites = new ArrayList<>();
    for (SiteRecords part : records.stream().flatMap(Records::parts).toList()) {
      if (part.getSite().equals(Stewards.ROSTER_NAME)) {
        RosterEntry amendment = reader.apply(part);
        if (yieldsTo.test(amended.mandate.get(), part.getRecords(0))) {
          amended = amended.withAmendment(amendment);
        }
      } else {
        ofSites.add(part);
      }
    }
    return amended.withEntries(amended.validEntries(ofSites.stream(), reader));
  }

  private Roster withAmendment(RosterEntry amendment) {
    Roster amended = withEntries(List.of(amendment));
    if (amended.digest == digest || !holdsVoid(amended.mandate.get())) {
      return amended;
    }
    return ofFounders()
        .withEntries(amended.validEntries(amended.allRecords(), lineage.validator()::recall));
  }

  private Roster ofFounders() {
    return new Roster(lineage, lineage.founders(), 0);
  }

  private List<RosterEntry> validEntries(
      Stream<SiteRecords> records, Function<SiteRecords, RosterEntry> reader) {
    return records.flatMap(one -> mandate.get().withoutVoid(one).stream()).map(reader).toList();
  }

  private Roster withEntries(List<RosterEntry> entries) {
    if (entries.isEmpty()) {
      return this;
    }
    List<Bucket> changed = new ArrayList<>(buckets);
    long newDigest = digest;
    for (RosterEntry entry : entries) {
      int index = Bucket.indexOf(entry.id);
      Bucket before = changed.get(index);
      Bucket after = before.with(entry);
      newDigest += after.digest() - before.digest();
      changed.set(index, lineage.buckets().computeIfAbsent(after.digest(), _ -> after));
    }
    if (newDigest == digest) {
      return this;
    }
    return lineage
        .rosters()
        .computeIfAbsent(newDigest, key -> new Roster(lineage, ImmutableList.copyOf(changed), key));
  }

  private boolean isBacked(SignedRecord record) {
    Mandate present = mandate.get();
    return present.vouchesFor(record)
        || (present.kept() != null
            && Records.statementOf(record).hasAmendment()
            && present.yieldsTo(record));
  }

  private Mandate readMandate() {
    return recordsOf(Stewards.ROSTER_NAME)
        .map(amendment -> lineage.validator().mandateOf(amendment.getRecords(0)))
        .orElseGet(lineage.validator()::foundingMandate);
  }

  private boolean holdsVoid(Mandate later) {
    return allRecords().flatMap(site -> site.getRecordsList().stream()).anyMatch(later::isVoid);
  }

  private Stream<SiteRecords> allRecords() {
    return records().stream().flatMap(Records::parts);
  }

  private Optional<RosterEntry> entry(String site) {
    long id = Member.idOf(site);
    return Optional.ofNullable(buckets.get(Bucket.indexOf(id)).find(id, site));
  }

  private List<Member> listMembers() {
    ImmutableList.Builder<Member> all = ImmutableList.builder();
    buckets.forEach(bucket -> bucket.addMembersTo(all));
    return all.build();
  }

  private long sumGenerations() {
    return buckets.stream().mapToLong(Bucket::sumOfGenerations).reduce(0, LongMath::saturatedAdd);
  }

  private int countSites() {
    return (int) buckets.stream().mapToLong(Bucket::countSites).sum();
  }

  private RecordSet listRevocations() {
    RecordSet.Builder all = RecordSet.newBuilder();
    if (mandate.get().kept() != null) {
      recordsOf(Stewards.ROSTER_NAME).ifPresent(all::addSites);
    }
    buckets.stream().flatMap(Bucket::departures).forEach(all::addSites);
    return all.build();
  }

  private List<Long> summarize() {
    int count = Math.min(MOST_NEWCOMERS, members().size() / MEMBERS_PER_NEWCOMER);
    List<Member> newcomers =
        Ordering.natural()
            .onResultOf((Member member) -> generationOf(member.site()))
            .greatestOf(members(), count);
    return Stream.concat(
            buckets.stream().map(Bucket::namesDigest), newcomers.stream().map(Member::id))
        .collect(toImmutableList());
  }
}
