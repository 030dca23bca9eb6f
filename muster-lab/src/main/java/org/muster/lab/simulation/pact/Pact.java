package org.muster.lab.simulation.pact;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.core.roster.Roster;
import org.muster.core.roster.SiteDetails;
import org.muster.core.roster.SiteRecords;
import org.muster.lab.simulation.model.Ballast;
import org.muster.lab.simulation.model.ModelSite;
import org.muster.lab.testpact.Enrolment;
import org.muster.protocol.answers.Copies;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.query.exchange.Limits;
import org.muster.testkit.SeededPact;
import org.muster.testkit.synthetic.LogDesign;
import org.muster.testkit.synthetic.SiteLogs;
import org.muster.testkit.world.World;

/** All the sites that have ever been admitted. */
public final class Pact {
  private static final int START_SPREAD_MILLIS = 2_000;
  private static final int DRAWS = 100;

  /** One site in this many runs an older plan version. */
  private static final int OLDER_EVERY = 7;

  private final World world;
  private final PactSize profile;
  private final SeededPact keys;
  private final Roster firstRoster;
  private final List<Site> sites = new ArrayList<>();
  private final Map<String, Site> sitesByName = new HashMap<>();
  private final LostNotes lostNotes = new LostNotes();
  private Limits rowLimits = Limits.forHeap(2L << 30);
  private int paddedBytes;
  private @Nullable Deployment deployment;
  private Consumer<String> log = _ -> {};

  /** The first sites start within a few seconds of the world's beginning. */
  public Pact(World world, PactSize profile) {
    this(world, profile, START_SPREAD_MILLIS);
  }

  Pact(World world, PactSize profile, int startSpreadMillis) {
    this.world = world;
    this.profile = profile;
    keys =
        new SeededPact(
            "simulation",
            profile.enrolment().founders(),
            this::details,
            profile.enrolment().cellSize());
    world.network().setWeigher(new Ballast());
    world.network().observe(lostNotes);
    RandomGenerator random = world.newRandom();
    for (int number = 0; number < profile.sites(); number++) {
      Site site = add(details(number).getKind());
      world.schedule(
          random.nextInt(startSpreadMillis),
          profile.enrolment().hasJoinedEarlier(number)
              ? site::startAsEarlierMember
              : site::startWithThePact);
    }
    firstRoster =
        keys.roster().with(sites.stream().flatMap(site -> site.admission().stream()).toList());
  }

  /** Starts a newcomer, which alone knows of its admission. */
  public Site admit() {
    return admit(details(sites.size()).getKind());
  }

  Site admit(String kind) {
    Site site = add(kind);
    site.start();
    return site;
  }

  /**
   * Makes the dataflow's limits so small that the model's few bytes are cut into chunks, spilled
   * and sealed in parts, and that cells are split. Call it before the world runs.
   */
  public void shrinkLimits() {
    rowLimits = new Limits(256, 2_500, 4_000, 2_000);
    paddedBytes = 600;
  }

  void deployOn(Deployment machines) {
    deployment = machines;
  }

  /** The machines that the sites share, if their work takes time. */
  Optional<Deployment> deployment() {
    return Optional.ofNullable(deployment);
  }

  LostNotes lostNotes() {
    return lostNotes;
  }

  Limits rowLimits() {
    return rowLimits;
  }

  int paddedBytes() {
    return paddedBytes;
  }

  public World world() {
    return world;
  }

  public List<Site> sites() {
    return Collections.unmodifiableList(sites);
  }

  public List<Site> founders() {
    return sites().subList(0, profile.enrolment().founders());
  }

  public boolean hasThinLink(Site site) {
    return profile.isThin().test(LogDesign.siteNumber(site.name()));
  }

  public boolean has(String name) {
    return sitesByName.containsKey(name);
  }

  public Site site(String name) {
    return Objects.requireNonNull(sitesByName.get(name), name);
  }

  /** How many of the first sites have not been expelled. Every ready peer knows of those. */
  public int foundersLeft() {
    return (int) sites.stream().limit(profile.sites()).filter(site -> !site.isExpelled()).count();
  }

  /** Whether the site is one of those with which the run began. */
  public boolean beganWith(Site site) {
    return sites.subList(0, profile.sites()).contains(site);
  }

  /** The sites with a file for this answer, whether they are up or not. */
  public Stream<Site> holdersOf(String answerId) {
    String locator = Copies.locator(answerId);
    return sites.stream().filter(site -> site.answersDisk().has(locator));
  }

  /** In the roster of the first sites. */
  public boolean areCellMates(String one, String other) {
    Cells cells = Cells.of(firstRoster);
    return cells.cellOf(one) == cells.cellOf(other);
  }

  public Site anySite(RandomGenerator random) {
    return sites.get(random.nextInt(sites.size()));
  }

  /** Picks a site that a client could use now. The result is empty if there are hardly any. */
  public Optional<Site> anyServing(RandomGenerator random) {
    for (int draw = 0; draw < DRAWS; draw++) {
      Site site = anySite(random);
      if (site.running().isGood()) {
        return Optional.of(site);
      }
    }
    return Optional.empty();
  }

  /** Summed over the processes that run now. */
  public SortedMap<String, Long> counters() {
    SortedMap<String, Long> sums = new TreeMap<>();
    sites.forEach(site -> site.counters().forEach((name, n) -> sums.merge(name, n, Long::sum)));
    return sums;
  }

  void publishWhenPossible(SiteRecords records) {
    world.schedule(
        START_SPREAD_MILLIS,
        () ->
            sites.stream()
                .filter(site -> site.running().isGood())
                .findFirst()
                .ifPresentOrElse(
                    site -> site.publish(records), () -> publishWhenPossible(records)));
  }

  void narrateTo(Consumer<String> log) {
    this.log = log;
  }

  void tell(String event) {
    log.accept(world.now() + " " + event);
  }

  /** The founders, and the sites that were admitted as the pact started. */
  Roster firstRoster() {
    return firstRoster;
  }

  SeededPact keys() {
    return keys;
  }

  private Site add(String kind) {
    int number = sites.size();
    String name = SeededPact.siteName(number);
    Enrolment enrolment = profile.enrolment();
    List<SiteRecords> admission =
        enrolment.isFounder(number)
            ? List.of()
            : List.of(
                keys.admit(
                    details(number).toBuilder().setKind(kind).build(),
                    enrolment.generationOf(number)));
    Site site =
        new Site(
            this,
            world.addHost(name, profile.megabits(number)),
            new ModelSite(
                name, SiteLogs.size(number), profile.scale(), profile.cores(), world::now),
            admission,
            enrolment.contactsOf(number).stream()
                .map(other -> details(other).getAddress())
                .toList());
    if (number % OLDER_EVERY == OLDER_EVERY - 1) {
      site.model().runOlderPlanVersion();
    }
    deployment().ifPresent(machines -> machines.place(site));
    sites.add(site);
    sitesByName.put(name, site);
    return site;
  }

  List<Site> sitesAt(List<String> addresses) {
    return IntStream.range(0, sites.size())
        .filter(number -> addresses.contains(details(number).getAddress()))
        .mapToObj(sites::get)
        .toList();
  }

  private SiteDetails details(int number) {
    return SeededPact.plainDetails(number).toBuilder()
        .setLinkMegabits(profile.megabits(number))
        .build();
  }
}
