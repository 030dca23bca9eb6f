package org.muster.protocol.query.aggregator;

import static java.util.Objects.requireNonNull;

import com.google.common.math.DoubleMath;
import com.google.protobuf.ByteString;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.Audience;
import org.muster.core.query.Bundle;
import org.muster.core.query.Contribution;
import org.muster.core.query.Decline;
import org.muster.core.query.MissingSite;
import org.muster.core.query.MissingSite.Reason;
import org.muster.core.query.MissingSites;
import org.muster.core.query.Precedence;
import org.muster.core.query.Receipt;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;
import org.muster.core.roster.SiteRecords;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.health.PeerHealth;
import org.muster.protocol.overlay.DiskStalls;
import org.muster.protocol.overlay.Session;
import org.muster.protocol.query.exchange.BlockStore;
import org.muster.protocol.query.role.Context;
import org.muster.protocol.query.role.Job;
import org.muster.protocol.query.trust.FailureReports;
import org.muster.protocol.query.wire.AggregateRequest;
import org.muster.protocol.query.wire.Charges;
import org.muster.protocol.query.wire.ContributeReply;
import org.muster.protocol.query.wire.ContributeRequest;
import org.muster.protocol.query.wire.FailureReport;
import org.muster.protocol.query.wire.Group;
import org.muster.protocol.query.wire.Groups;
import org.muster.protocol.query.wire.Procedures;
import org.muster.protocol.scheduling.Patience;

/**
 * Asks every member of an aggregator's group for its contribution, and knows where each one stands.
 *
 * <p>Each site is asked once. One that was not ready is asked again only if the root cannot meet
 * the terms without more sites. Otherwise a process that has just started would begin with every
 * open query, on cold code, and all of them would wait for it.
 */
final class ContributionTracker implements Cancellable {
  /** If fewer have contributed, the cause is more likely a partition than churn. */
  private static final double NEARLY_ALL = 7 / 8.0;

  /** A site needs one, and another only if a frame is lost. */
  private static final int MOST_SMALL_BLOCKS = 3;

  /** Where one site stands. */
  private enum State {
    /** It is thought to be alive, and has not replied. */
    AWAITED,
    /** It is suspected. Its request stays open. */
    UNREACHABLE,
    /** It says that its disk has stalled. Its request stays open. */
    STALLED,
    /** It has given a reason instead of rows, or its rows were not sound. */
    ABSENT,
    /** Its signed rows are in the store. */
    ARRIVED,
    /** Its rows have been handed on, to be merged. */
    TAKEN
  }

  /** A contribution whose signature has been checked, and the name of its block in the store. */
  record Arrival(Member site, Receipt receipt, long block, long bytes, long afterMillis) {
    BlockStore.Name name() {
      return new BlockStore.Name(site.site(), block);
    }
  }

  private final Job job;
  private final PeerHealth health;
  private final Group group;
  private final ContributeRequest request;
  private final BlockStore store;
  private final long storeNumber;
  private final long startedAt;
  private final long ceiling;

  private final Map<String, Site> sites = new LinkedHashMap<>();
  private final NavigableSet<String> otherMembers = new TreeSet<>();
  private final List<FailureReport> failures = new ArrayList<>();
  private final List<String> lackingMemory = new ArrayList<>();
  private final Charges charges = new Charges();
  private long askAgainAt = Long.MIN_VALUE;
  private long lastArrivalAt;

  ContributionTracker(
      Job job, AggregateRequest order, BlockStore store, long storeNumber, long ceiling) {

    this.job = job;
    this.health = job.context().health();
    this.group = order.getGroup();
    this.request =
        ContributeRequest.newBuilder()
            .setQuery(order.getQuery())
            .setAppointment(order.getAppointment())
            .setPrecedence(order.getPrecedence())
            .addAllRosterSummary(order.getRosterSummaryList())
            .setStore(storeNumber)
            .setChecker(order.getFirstChecker())
            .build();
    this.store = store;
    this.storeNumber = storeNumber;
    this.startedAt = job.now();
    this.lastArrivalAt = startedAt;
    this.ceiling = ceiling;
  }

  /**
   * Asks the members that have not replied and have no open request, if that is due. The roster may
   * have grown since the last time.
   */
  void askTheRest(boolean alsoThoseNotReady) {
    if (job.hasReached(askAgainAt)) {
      for (String name : members()) {
        Site site = sites.computeIfAbsent(name, Site::new);
        if (alsoThoseNotReady || site.state != State.ABSENT) {
          site.ask();
        }
      }
      askAgainAt = job.now() + Patience.beforeAskingAgainMillis(ceiling - job.now());
      job.reviewAt(askAgainAt);
    }
  }

  /** Closes every open request. {@link #askTheRest} would make them again. */
  @Override
  public void cancel() {
    sites.values().forEach(Site::hangUp);
  }

  private List<String> members() {
    return Groups.members(group, job.context().overlay().roster(), Audience.of(job.query()));
  }

  List<String> awaited() {
    return in(State.AWAITED).map(site -> site.name).toList();
  }

  /**
   * Stops waiting for the sites whose disks have stalled, and waits again for those that resume.
   */
  void noteStalledDisks() {
    DiskStalls disks = job.context().overlay().diskStalls();
    for (Site site : sites.values()) {
      if (site.state == State.AWAITED || site.state == State.STALLED) {
        boolean needsItsDisk = !site.hasReplied && !site.hasOffered;
        site.state = needsItsDisk && disks.isStalled(site.name) ? State.STALLED : State.AWAITED;
      }
    }
  }

  List<String> stalled() {
    return in(State.STALLED).map(site -> site.name).toList();
  }

  List<String> longSilent() {
    return in(State.UNREACHABLE).map(site -> site.name).filter(health::isLongSilent).toList();
  }

  /** Whether nearly every site has contributed, and none of the rest may be merely busy. */
  boolean lacksOnlyAbsentSites() {

    return contributed() >= NEARLY_ALL * sites.size()
        && in(State.AWAITED).findAny().isEmpty()
        && in(State.UNREACHABLE).allMatch(site -> health.isAbsent(site.name));
  }

  /**
   * How many suspected sites are still worth waiting for. One missed probe does not settle that.
   */
  int newlySilent() {
    return (int)
        in(State.UNREACHABLE).filter(site -> job.mayBeBusy(site.name, startedAt, ceiling)).count();
  }

  /** How many sites' rows have come, whether or not they have been taken. */
  int contributed() {
    return allIn(State.ARRIVED).size() + allIn(State.TAKEN).size();
  }

  long lastArrivalAt() {
    return lastArrivalAt;
  }

  /** The contributions that are ready to be merged. */
  List<Arrival> arrivals() {
    return arrivalsOf(in(State.ARRIVED));
  }

  /** Those too that have been taken, unless they were found to be impossible. */
  List<Arrival> unrejected() {
    return arrivalsOf(Stream.concat(in(State.TAKEN), in(State.ARRIVED)));
  }

  private List<Arrival> arrivalsOf(Stream<Site> some) {
    return some.map(site -> requireNonNull(site.arrival))
        .filter(arrival -> store.has(arrival.site().site(), arrival.block()))
        .toList();
  }

  void take(Arrival arrival) {
    requireNonNull(sites.get(arrival.site().site())).state = State.TAKEN;
  }

  /** The site's rows were taken, and have since been found to be impossible. */
  void reject(String site) {
    requireNonNull(sites.get(site)).becomeAbsent(Reason.FAILED, null);
  }

  /** Every site but those, with its reason. One whose rows are on their way to a seal is late. */
  List<MissingSite> missingBeside(Set<String> sealed) {
    return sites.values().stream()
        .filter(site -> !sealed.contains(site.name))
        .map(Site::asMissing)
        .toList();
  }

  NavigableSet<String> otherMembers() {
    return Collections.unmodifiableNavigableSet(otherMembers);
  }

  List<SiteRecords> newcomersForRoot() {
    Roster roster = job.context().overlay().roster();
    return roster.enclosuresFor(roster.namesBeyond(request.getRosterSummaryList()));
  }

  List<FailureReport> failures() {
    return Collections.unmodifiableList(failures);
  }

  Charges charges() {
    return charges;
  }

  List<String> lackingMemory() {
    return Collections.unmodifiableList(lackingMemory);
  }

  /** Whether the site's rows are on their way, or are being checked. */
  boolean isSending(String name) {
    Site site = requireNonNull(sites.get(name));
    return site.hasOffered || site.hasReplied;
  }

  /** Lets the awaited sites stop work that no round will read. They can be asked again. */
  void dismissTheAwaited() {
    for (Site site : allIn(State.AWAITED)) {
      if (!site.hasReplied) {
        site.hangUp();
        site.becomeAbsent(Reason.LATE, null);
      }
    }
  }

  boolean hasCredit(String name) {
    Site site = sites.get(name);
    return site != null && site.hasCredit;
  }

  /** Whether the site may send one more small block without credit. Each call counts. */
  boolean admitsSmallBlock(String name) {
    Site site = sites.get(name);
    return site != null && site.session != null && site.smallBlocks++ < MOST_SMALL_BLOCKS;
  }

  /**
   * Gives credit to the sites that have offered large contributions, unless the group seems to have
   * too many rows for one peer.
   *
   * @return by how many bits the group should be split; 0 if it should not be, or not yet
   */
  int giveCredit() {
    List<Site> offering = in(State.AWAITED).filter(site -> site.isOffering()).toList();
    if (offering.isEmpty()) {
      return 0;
    }
    LongSummaryStatistics known =
        sites.values().stream()
            .mapToLong(site -> site.bytes)
            .filter(bytes -> bytes > 0)
            .summaryStatistics();
    long expected = known.getCount() + in(State.AWAITED).filter(site -> site.bytes == 0).count();
    // A contribution goes whole to one aggregator, so no split helps with the largest.
    double projected = (double) (known.getSum() - known.getMax()) * expected / known.getCount();
    long credited =
        sites.values().stream().filter(site -> site.hasCredit).mapToLong(site -> site.bytes).sum();
    long limit = job.context().transfers().limits().groupBytes();
    int bitsLeft = Groups.bitsLeft(group, job.query().getCellBits());
    // Small sites reply first, so the projection grows. Once most rows have come, it is too late.
    if (projected <= Math.max((double) limit, 1.5 * credited) || bitsLeft == 0) {
      offering.forEach(Site::giveCredit);
      return 0;
    }
    // One bit more than is needed now allows for the larger sites that have yet to reply.
    return 4 * known.getCount() < expected
        ? 0
        : Math.min(bitsLeft, DoubleMath.log2(projected / limit, RoundingMode.CEILING) + 1);
  }

  private Stream<Site> in(State state) {
    return allIn(state).stream();
  }

  /** Each review calls it several times, and filtering a stream takes much longer. */
  private List<Site> allIn(State state) {
    List<Site> found = new ArrayList<>();
    for (Site site : sites.values()) {
      if (site.state == state) {
        found.add(site);
      }
    }
    return found;
  }

  private final class Site implements Session.Listener<ContributeReply> {
    final String name;
    State state = State.AWAITED;
    @Nullable Session<ContributeRequest> session;

    /** Whether its reply is being checked, or will not change if it is asked again. */
    boolean hasReplied;

    boolean hasOffered;
    boolean hasCredit;
    int credits;
    int smallBlocks;
    long bytes;
    @Nullable MissingSite absence;
    @Nullable Arrival arrival;

    Site(String name) {
      this.name = name;
    }

    void ask() {
      if (session == null && !hasReplied) {
        long order = Precedence.of(job.query());
        session = job.dht().put(name, Procedures.CONTRIBUTE, request, order, this);
      }
    }

    void hangUp() {
      if (session != null) {
        session.cancel();
      }
      session = null;
      hasOffered = false;
      hasCredit = false;
    }

    boolean isOffering() {
      return hasOffered && !hasCredit;
    }

    void giveCredit() {
      hasCredit = true;
      requireNonNull(session)
          .update(request.toBuilder().setCredit(true).setCreditNumber(credits++).build());
    }

    MissingSite asMissing() {
      return switch (state) {
        case ABSENT -> requireNonNull(absence);
        case UNREACHABLE -> MissingSites.of(name, Reason.UNREACHABLE, null);
        case STALLED -> MissingSites.of(name, Reason.FAILED, null);
        case AWAITED, ARRIVED, TAKEN -> MissingSites.of(name, Reason.LATE, null);
      };
    }

    @Override
    public void reported(ContributeReply offer) {
      // It may have been starting, or out of reach, when it was last asked.
      state = State.AWAITED;
      hasOffered = true;
      charges.add(name, offer.getCharge());
      bytes = Math.clamp(offer.getOfferedBytes(), 1, Integer.MAX_VALUE);
      if (hasCredit) {
        giveCredit();
      }
      job.reviewSoon();
    }

    @Override
    public void replied(ContributeReply reply) {
      session = null;
      hasOffered = false;
      hasReplied = true;
      charges.add(name, reply.getCharge());
      job.learnEnclosed(name, reply.getNewcomersList(), () -> learnAndExamine(reply));
    }

    private void learnAndExamine(ContributeReply reply) {
      if (knowsOtherMembersOf(reply)) {
        examine(reply);
        job.reviewSoon();
        return;
      }
      // The site names members that are unknown here, or may have been admitted again, so fetch
      // their signed records from it first. Invented members would lower every answer's coverage.
      job.learnFrom(
          name,
          learnt -> {
            if (learnt) {
              examine(reply);
            } else {
              hasReplied = false;
              state = State.UNREACHABLE;
            }
          });
    }

    private boolean knowsOtherMembersOf(ContributeReply reply) {
      Roster roster = job.context().overlay().roster();
      for (int index = 0; index < reply.getOtherMembersCount(); index++) {
        String site = reply.getOtherMembers(index);
        if (roster.find(site).isEmpty()
            || (index < reply.getOtherGenerationsCount()
                && reply.getOtherGenerations(index) > roster.generationOf(site))) {
          return false;
        }
      }
      return true;
    }

    @Override
    public boolean isRepeatable() {
      return true;
    }

    @Override
    public void forgotten() {}

    @Override
    public void silent() {
      // A suspected asking peer is dialled again first, since it was alive when it sent the query.

      if (!name.equals(job.query().getAskingSite())
          || !health.takeSecondLook(name, this::giveUpIfSuspected)) {
        giveUpIfSuspected();
      }
    }

    private void giveUpIfSuspected() {
      if ((state == State.AWAITED || state == State.STALLED)
          && !hasReplied
          && health.isSuspected(name)) {
        state = State.UNREACHABLE;
        job.reviewSoon();
      }
    }

    @Override
    public void back() {
      state = State.AWAITED;
      job.reviewSoon();
    }

    void becomeAbsent(Reason reason, @Nullable Decline decline) {
      state = State.ABSENT;
      absence = MissingSites.of(name, reason, decline);
      // A site says that it is recovering also while it is merely starting.
      hasReplied = reason != Reason.RECOVERING && reason != Reason.LATE;
    }

    private void examine(ContributeReply reply) {
      Contribution contribution = reply.getContribution();
      if (failures.size() < FailureReports.ENOUGH) {
        job.context().failures().reportOf(job.query(), name, contribution).ifPresent(failures::add);
      }
      if (contribution.getLacksMemory() && contribution.getAbsent() == Reason.FAILED) {
        lackingMemory.add(name);
      }
      if (!contribution.hasRows() || (reply.hasBlock() && !store.has(name, reply.getBlock()))) {
        becomeAbsent(
            reasonOf(contribution), contribution.hasDecline() ? contribution.getDecline() : null);
        return;
      }
      Bundle rows =
          reply.hasBlock() ? store.get(name, reply.getBlock()) : contribution.getRows().getBundle();
      job.digest(List.of(rows), digests -> accept(reply, rows, digests.getFirst()));
    }

    private void accept(ContributeReply reply, Bundle rows, ByteString digest) {
      Context context = job.context();
      Roster roster = context.overlay().roster();
      Optional<Receipt> receipt =
          context
              .attestations()
              .receiptFor(job.query(), name, reply.getContribution().getRows(), digest);
      Optional<Member> member = roster.find(name);
      if (receipt.isEmpty() || member.isEmpty()) {
        becomeAbsent(Reason.FAILED, null);
        return;
      }
      long block = reply.hasBlock() ? reply.getBlock() : storeNumber;
      if (!reply.hasBlock()) {
        // The site may have pushed other rows under this name, which it has not signed.
        store.remove(name, block);
        store.add(name, block, rows);
      }
      state = State.ARRIVED;
      job.trace().mark(name);
      bytes = Math.max(1, rows.getSerializedSize());
      lastArrivalAt = job.now();
      arrival = new Arrival(member.get(), receipt.get(), block, bytes, lastArrivalAt - startedAt);
      reply.getOtherMembersList().stream().filter(roster::knows).forEach(otherMembers::add);
    }

    /**
     * The reason for the manifest. A site cannot call itself late, because that tells the root to
     * go on waiting for it.
     */
    private static Reason reasonOf(Contribution contribution) {
      Reason given = contribution.hasAbsent() ? contribution.getAbsent() : Reason.FAILED;
      return given == Reason.LATE || given == Reason.UNRECOGNIZED ? Reason.FAILED : given;
    }
  }
}
