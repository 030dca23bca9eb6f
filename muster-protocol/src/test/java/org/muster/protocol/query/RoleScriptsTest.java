package org.muster.protocol.query;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.execution.EngineParts;
import org.muster.core.plan.checks.PlanVersion;
import org.muster.core.query.Attestation;
import org.muster.core.query.Audience;
import org.muster.core.query.Cautions;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.Dispute;
import org.muster.core.query.Manifest;
import org.muster.core.query.Outcome;
import org.muster.core.query.PackedAnswer;
import org.muster.core.query.Query;
import org.muster.core.query.Terms;
import org.muster.core.roster.Roster;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Scope;
import org.muster.core.transport.Frame;
import org.muster.core.transport.Transport;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Session;
import org.muster.protocol.overlay.SharedRoster;
import org.muster.protocol.query.NameEngine.Work;
import org.muster.protocol.query.asking.PlannedQuestion;
import org.muster.protocol.query.contributor.Witnesses;
import org.muster.protocol.query.engine.AnswerCheck;
import org.muster.protocol.query.engine.Archive;
import org.muster.protocol.query.engine.OpenPolicy;
import org.muster.protocol.query.engine.SitePolicy;
import org.muster.protocol.query.exchange.Limits;
import org.muster.protocol.query.trust.Appointments;
import org.muster.protocol.query.trust.Disputes;
import org.muster.protocol.query.trust.QuerySignatures;
import org.muster.protocol.query.wire.AggregateRequest;
import org.muster.protocol.query.wire.Assignment;
import org.muster.protocol.query.wire.Chunk;
import org.muster.protocol.query.wire.Exhibit;
import org.muster.protocol.query.wire.Procedures;
import org.muster.protocol.query.wire.RunRequest;
import org.muster.protocol.query.wire.SignedQuery;
import org.muster.testkit.ModelNotary;
import org.muster.testkit.SeededPact;
import org.muster.testkit.world.Host;
import org.muster.testkit.world.SimulatedLoop;
import org.muster.testkit.world.World;

/**
 * Takes one query through each script, on eight peers in two cells. A line that starts with {@code
 * >} is an event. The indented lines after it are the messages between the roles, as they arrive.
 * Messages within one peer are not shown. To write those lines anew, run this with {@code
 * -Dscripts.record=true}, and read what has changed.
 */
class RoleScriptsTest {
  private static final Path SCRIPTS =
      Path.of("muster-protocol/src/test/resources/org/muster/protocol/roles");
  private static final String SITES = "abcdefgh";
  private static final long KEY = 0;

  /** Who is first in line to check the root h, under that key. */
  private static final String ROOTS_CHECKER = "a";

  private static final int DEADLINE_MILLIS = 20_000;
  private static final Limits LIMITS = new Limits(1_000, 100_000, 4_000, 100_000);

  enum Lie {
    ADD(letters -> letters + "z"),
    DROP(letters -> letters.substring(1)),
    CHANGE(letters -> "z" + letters.substring(1));

    @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
    final UnaryOperator<String> change;

    Lie(UnaryOperator<String> change) {
      this.change = change;
    }
  }

  private record Peer(Host host, Overlay overlay, NameEngine engine, Dataflow dataflow) {}

  private final World world = new World(1);
  private final SeededPact pact =
      new SeededPact(
          "",
          SITES.length(),
          number ->
              SeededPact.plainDetails(number).toBuilder()
                  .setSite(SITES.substring(number, number + 1))
                  .build(),
          4);
  private final Roster roster = pact.roster();
  private final Map<String, Roster> newerRosters = new TreeMap<>();
  private final Map<String, Peer> peers = new TreeMap<>();
  private final List<String> transcript = new ArrayList<>();
  private final Set<List<String>> routesThatLoseBlocks = new HashSet<>();
  private boolean lostBlocksLeave;
  private final Set<List<String>> routesThatDelayExhibits = new HashSet<>();
  private final List<Manifest> manifests = new ArrayList<>();
  private long pooledBytes = SitePolicy.USUAL_POOLED_BYTES;
  private Cancellable lastQuery = Cancellable.NOTHING;
  private Audience audience = Audience.ALL;
  private final List<Dispute> disputes = new ArrayList<>();
  private boolean isShown = true;
  private Consumer<Assignment.Builder> rootsEdit = _ -> {};

  static List<String> scripts() throws IOException {
    try (Stream<Path> files = Files.list(SCRIPTS)) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    }
  }

  @BeforeEach
  void startPact() {
    world.network().setRoundTrips(20, 20);
    roster
        .members()
        .forEach(member -> peers.put(member.site(), peer(world.addHost(member.site()))));
    peers.values().forEach(peer -> peer.overlay().start());
    world.runFor(60_000);
    RoleMessages messages = new RoleMessages();
    world
        .network()
        .observe(
            (from, to, frame) ->
                messages
                    .describe(frame)
                    .ifPresent(text -> write(from + " -> " + to + ": " + text)));
  }

  @ParameterizedTest
  @MethodSource("scripts")
  void theRolesDoWhatTheScriptSays(String name) throws IOException {
    List<String> script = Files.readAllLines(SCRIPTS.resolve(name));
    for (String line : script) {
      if (!line.startsWith(" ")) {
        transcript.add(line);
      }
      if (line.startsWith("> ")) {
        List<String> words = Splitter.on(' ').splitToList(line.substring(2));
        play(words.getFirst(), words.subList(1, words.size()));
      }
    }
    // Saves writing the traces by hand. It is off because the test then accepts whatever the code
    // does. Turn it on after an intended change, and read the difference. The gain was not
    // measured. See journal/pushed-dataflow.md.
    if (Boolean.getBoolean("scripts.record")) {
      Files.write(SCRIPTS.resolve(name), transcript);
    } else {
      assertThat(String.join("\n", transcript)).isEqualTo(String.join("\n", script));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aRootThatNamesItselfForEveryPartitionGetsNoLargeSeal(int partitions) {
    peers.values().forEach(peer -> peer.engine().claimRows(5_000_000));
    rootsEdit =
        assignment -> {
          var itself = Collections.nCopies(partitions, assignment.getReducers(0));
          assignment
              .clearReducers()
              .addAllReducers(itself)
              .getLayoutBuilder()
              .setPartitions(partitions);
        };
    ask(KEY, "c", "h", 0.5);
    world.runFor(1_000);

    assertThat(transcript)
        .anyMatch(line -> line.contains("push to h"))
        .noneMatch(line -> line.contains("-> h: block"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 5_000})
  void aLateSealThatOutgrowsTheLayoutGetsMoreReducers(int lateMillis) {
    List<NameEngine> engines = peers.values().stream().map(Peer::engine).toList();
    engines.forEach(engine -> engine.claimRows(1));
    play("hold-engine", List.of("b"));
    ask(KEY, "c", "h", 1);
    world.runFor(100 + lateMillis);
    engines.forEach(engine -> engine.claimRows(5_000_000));
    play("release-engine", List.of("b"));
    world.runFor(2_000);

    assertThat(transcript).anyMatch(line -> line.matches(".*ANSWER aaaab.*covers abcdefgh"));
  }

  @Test
  void noAnswerHasRowsThatAnAggregatorInvented() {
    requireNonNull(peers.get("a")).engine().falsify(Work.MERGE, letters -> letters + "z");
    ask(KEY, "c", "h", 0.5);
    world.runFor(DEADLINE_MILLIS);

    assertThat(transcript)
        .noneMatch(line -> line.matches(" *ANSWER \\w*z.*"))
        .anyMatch(line -> line.endsWith("covers " + SITES));
  }

  /**
   * Each site in turn, so the liar is an aggregator, a reducer, the root, and a checker of each.
   * The other sites' letters must all be there once for each partition.
   */
  @ParameterizedTest
  @MethodSource("lies")
  void noAnswerHasRowsThatAMemberAddedDroppedOrChanged(String liar, Work work, Lie lie) {
    requireNonNull(peers.get(liar)).engine().falsify(work, lie.change);
    ask(KEY, "c", "h", 1);
    world.runFor(DEADLINE_MILLIS);
    assertThat(answers()).singleElement().matches(RoleScriptsTest::isExact);
    assertThat(disputes).flatMap(Disputes::culprits).allMatch(liar::equals);
  }

  /** A step's inputs are then pushed beside its exhibit, and not enclosed in it. */
  @ParameterizedTest
  @MethodSource("lies")
  void noAnswerHasSuchRowsWhenContributionsAreLarge(String liar, Work work, Lie lie) {
    peers.values().forEach(peer -> peer.engine().pad(600));
    noAnswerHasRowsThatAMemberAddedDroppedOrChanged(liar, work, lie);
  }

  @ParameterizedTest
  @MethodSource("lies")
  void noAnswerHasSuchRowsWhenStagesArePreviewed(String liar, Work work, Lie lie) {
    peers.values().forEach(peer -> peer.engine().claimRows(20_000));
    noAnswerHasRowsThatAMemberAddedDroppedOrChanged(liar, work, lie);

    assertThat(transcript).anyMatch(line -> line.endsWith("preview stage 1"));
  }

  @Test
  void aCheckerWorksBesideItsReducerAndOnlyOnce() {
    peers.values().forEach(peer -> peer.engine().claimRows(20_000));
    play("hold-engine", List.of("e"));
    ask(KEY, "c", "h", 1);
    world.runFor(1_000);
    play("hold-engine", List.of("g"));
    play("release-engine", List.of("e"));
    world.runFor(200);
    NameEngine checker = requireNonNull(peers.get("d")).engine();

    assertThat(checker.reductions()).isOne();

    play("release-engine", List.of("g"));
    world.runFor(1_000);

    assertThat(answers()).singleElement().matches(RoleScriptsTest::isExact);
    assertThat(checker.reductions()).isOne();
  }

  /**
   * The site e delivers just too late for the first round. The reducer g is then replaced while the
   * aggregator a is paused, so the round cannot be repeated at once. The held checkers keep the
   * first round from ending.
   */
  @Test
  void aSealThatComesAfterTheChoiceMakesNoReducerStartAgain() {
    play("hold-engine", List.of("e"));
    ask(KEY, "c", "h", 0.5);
    world.runFor(1_000);
    List<String> checkers = List.of("b", "c", "d", "f");
    play("hold-engine", checkers);
    runUntil(line -> line.matches(".*a -> h: seal abcfh, complete.*"));
    play("release-engine", List.of("e"));
    runUntil(line -> line.matches(".*a -> h: seal abcfh, seal e.*"));
    play("hold-engine", List.of("e"));
    play("pause", List.of("a"));
    play("probe", List.of("h", "a"));
    runUntil(line -> line.contains("h -> c: contribute"));
    play("crash", List.of("g"));
    runUntil(line -> line.endsWith("push to h and d"));
    play("resume", List.of("a"));
    runUntil(line -> line.contains("round 2"));
    play("release-engine", checkers);
    play("release-engine", List.of("e"));
    world.runFor(2_000);

    assertThat(transcript).anyMatch(line -> line.endsWith("round 2 with seals from d, a"));
    assertThat(answers()).singleElement().matches(RoleScriptsTest::isExact);
  }

  private void runUntil(Predicate<String> isAwaited) {
    for (int millis = 0; transcript.stream().noneMatch(isAwaited); millis++) {
      assertThat(millis).as(() -> String.join("\n", transcript)).isLessThan(DEADLINE_MILLIS);
      world.runFor(1);
    }
  }

  /** The seals are padded, so that they outweigh the aggregator's own contribution. */
  @Test
  void blocksThatAreTheirSealsOwnBatchesAreNotHeldAgain() {
    peers
        .values()
        .forEach(peer -> peer.engine().falsify(Work.MERGE, rows -> rows + " ".repeat(80)));
    play("hold-engine", List.of("e"));
    ask(KEY, "c", "h", 1);
    world.runFor(1_000);

    assertThat(transcript).anyMatch(line -> line.endsWith("a -> g: block abcfh"));
    assertThat(counter(requireNonNull(peers.get("a")), "outgoing_bytes_held")).isLessThan(80);
  }

  /** The checker of the aggregator a is f, which has no other role. */
  @Test
  void aCheckerLetsGoOfASealsInputsWhileThePassGoesOn() {
    peers.values().forEach(peer -> peer.engine().pad(600));
    play("hold-engine", List.of("e"));
    ask(KEY, "c", "h", 1);
    world.runFor(1_000);

    assertThat(transcript).anyMatch(line -> line.endsWith("f -> h: confirmed"));
    assertThat(counter(requireNonNull(peers.get("f")), "chunks_held")).isZero();

    play("release-engine", List.of("e"));
    world.runFor(1_000);

    assertThat(answers()).singleElement().matches(RoleScriptsTest::isExact);
  }

  /** Two other sites crash, or are paused, at moments that the seed draws. */
  @ParameterizedTest
  @MethodSource("lies")
  void noAnswerHasSuchRowsUnderChurn(String liar, Work work, Lie lie) {
    requireNonNull(peers.get(liar)).engine().falsify(work, lie.change);
    RandomGenerator random = new SplittableRandom((liar + work + lie).hashCode());
    List<String> others = new ArrayList<>(peers.keySet());
    others.removeAll(List.of(liar, "c", "h"));
    Collections.shuffle(others, random);
    for (String victim : others.subList(0, 2)) {
      String fault = random.nextBoolean() ? "crash" : "pause";
      world.schedule(random.nextInt(200), () -> play(fault, List.of(victim)));
    }
    ask(KEY, "c", "h", 0.5);
    world.runFor(DEADLINE_MILLIS);
    assertThat(answers()).singleElement().matches(RoleScriptsTest::isExact);
    assertThat(disputes).flatMap(Disputes::culprits).allMatch(liar::equals);
  }

  /** Requests and results then wait for trains, and some lose their aggregator meanwhile. */
  @ParameterizedTest
  @ValueSource(ints = {50, 150, 250, 350})
  void sitesThatRunTrainsGiveExactAnswersThoughAnAggregatorCrashes(int crashMillis) {
    peers.values().forEach(peer -> peer.host().loop().claimTicksOf(40));
    world.schedule(crashMillis, () -> play("crash", List.of("d")));
    for (int query = 0; query < 5; query++) {
      ask(KEY + query, "c", "h", 0.8);
      world.runFor(30);
    }
    world.runFor(DEADLINE_MILLIS);
    assertThat(answers()).hasSize(5).allMatch(RoleScriptsTest::isExact);
  }

  /** The asking peer has no role in its own queries. */
  @Test
  void manyQueriesAllowTicksWhichAreLongestAtASiteWithoutRoles() {
    SimulatedLoop ofTheRoot = requireNonNull(peers.get("h")).host().loop();
    SimulatedLoop withoutRoles = requireNonNull(peers.get("c")).host().loop();
    for (int query = 0; query < 40; query++) {
      if (query == 20) {
        assertThat(ofTheRoot.allowedTickMillis() + withoutRoles.allowedTickMillis()).isZero();
      }
      ask(KEY + query, "c", "h", 1);
      world.runFor(100);
    }

    assertThat(ofTheRoot.allowedTickMillis()).isEqualTo(40);
    assertThat(withoutRoles.allowedTickMillis()).isEqualTo(80);
  }

  /** Checkers cannot confirm a seal that covers an expelled site, and d puts g into every one. */
  @Test
  void anAggregatorThatCoversADepartedSiteIsExcusedOnlyOnce() {
    Roster withoutG = roster.with(List.of(pact.expel("g")));
    List.of("a", "b", "c", "e", "f", "h").forEach(site -> newerRosters.put(site, withoutG));
    ask(KEY, "c", "h", 1);
    world.runFor(DEADLINE_MILLIS);

    assertThat(transcript).filteredOn(line -> line.endsWith("g -> d: contribution")).hasSize(2);
    assertThat(answers()).isEmpty();
  }

  static Stream<Arguments> lies() {
    return Sets.cartesianProduct(
            ImmutableSet.copyOf(Splitter.fixedLength(1).split(SITES)),
            EnumSet.allOf(Work.class),
            EnumSet.allOf(Lie.class))
        .stream()
        .map(arguments -> Arguments.of(arguments.toArray()));
  }

  /** The aggregator a, the reducer d and the root h hold steps, and a checks the root's. */
  @ParameterizedTest
  @CsvSource({"a, MERGE", "h, REDUCE", "h, FINISH", "d, REDUCE", "a, FINISH"})
  void theEvidenceNamesTheLiarAtTheAskingPeer(String liar, Work work) {
    List<Dispute> atAsker = new ArrayList<>();
    requireNonNull(peers.get("c")).dataflow().keepDisputesWith(atAsker::add);
    requireNonNull(peers.get(liar)).engine().falsify(work, Lie.CHANGE.change);
    ask(KEY, "c", "h", 1);
    world.runFor(DEADLINE_MILLIS);
    assertThat(atAsker).flatMap(Disputes::culprits).containsOnly(liar);
  }

  @Test
  void aHolderThatPacksTheSameRowsDifferentlyIsConfirmed() {
    requireNonNull(peers.get("a"))
        .engine()
        .falsify(Work.MERGE, letters -> new StringBuilder(letters).reverse().toString());
    ask(KEY, "c", "h", 1);
    world.runFor(DEADLINE_MILLIS);
    assertThat(answers()).singleElement().matches(RoleScriptsTest::isExact);
    assertThat(total("steps_compared")).isPositive();
    assertThat(total("steps_disputed")).isZero();
  }

  /** It could otherwise go through the checkers until the root named its accomplice. */
  @Test
  void aHolderThatKeepsItsRowsFromItsCheckerNeedsMoreThanOneAccomplice() {
    List<String> mates = List.of("b", "e", "f", "g");
    mates.forEach(mate -> routesThatLoseBlocks.add(List.of("a", mate)));
    Stream.of("a", "d")
        .forEach(
            liar ->
                requireNonNull(peers.get(liar))
                    .engine()
                    .falsify(
                        Work.MERGE, letters -> letters.contains("a") ? letters + "z" : letters));
    ask(KEY, "c", "h", 1);
    world.runFor(DEADLINE_MILLIS);
    assertThat(answers()).singleElement().matches(RoleScriptsTest::isExact);
  }

  /** The asking peer takes one confirmation of the root's steps only from a, whom it expects. */
  @Test
  void aRootAwaitsSlowCheckersRatherThanSendWhatTheAskerWouldReject() {
    audience = Audience.of(List.of("a", "b", "c", "e", "h"), List.of(), List.of());
    routesThatDelayExhibits.addAll(List.of(List.of("h", "a"), List.of("h", "e")));
    ask(KEY, "c", "h", 1);
    world.runFor(DEADLINE_MILLIS);

    assertThat(manifests).hasSize(1);
    for (Attestation step : manifests.getFirst().getStepsList()) {
      List<String> checkers = step.getChecksList().stream().map(Attestation::getSite).toList();
      assertThat(
              checkers.size() > 1
                  || checkers.contains(ROOTS_CHECKER)
                  || !step.getSite().equals("h"))
          .as("the checkers %s of %s", checkers, step.getSite())
          .isTrue();
    }
  }

  /**
   * The asker c has its accomplice h lead the same plan under many keys. With few rows, h is the
   * only reducer. In the scopes, rows also cross between cells on their way to checkers.
   */
  @ParameterizedTest
  @CsvSource({"abcdefgh, 1", "abcdefgh, 10000", "dch, 1", "adch, 10000"})
  void noPeerSendsAnotherCellMoreThanItsAccountHolds(String scope, int rowsOfASite) {
    int account = 100;
    pooledBytes = (long) account * SITES.length();
    audience = Audience.of(Splitter.fixedLength(1).splitToList(scope), List.of(), List.of());
    peers.values().forEach(peer -> peer.engine().claimRows(rowsOfASite));
    Multiset<String> sent = HashMultiset.create();
    world
        .network()
        .observe(
            (from, to, frame) ->
                sent.add(from, Cells.areMates(from, to, 1) ? 0 : bytesOfRows(frame)));

    for (long key = 0; key < 100; key++) {
      ask(key * 0x9E3779B97F4A7C15L, "c", "h", 0.1);
      world.runFor(500);
      lastQuery.cancel();
    }

    // In those 50 s, a 72nd of an account comes back.
    assertThat(sent.entrySet()).allMatch(each -> each.getCount() <= account + account / 72);
    assertThat(sent.size()).isGreaterThan(account / 2);
    assertThat(total("roles_declined")).isPositive();
  }

  private static int bytesOfRows(Frame frame) {
    ByteString body = frame.getRequest().getBody();
    try {
      return switch (frame.getRequest().getProcedure()) {
        case "chunk" -> Chunk.parseFrom(body).getRows().getSerializedSize();
        case "exhibit" -> Exhibit.parseFrom(body).getEnclosed().getRows().getSerializedSize();
        default -> 0;
      };
    } catch (IOException malformed) {
      throw new UncheckedIOException(malformed);
    }
  }

  private List<String> answers() {
    return transcript.stream()
        .map(String::strip)
        .filter(line -> line.startsWith("ANSWER"))
        .toList();
  }

  /** Whether the rows are each covered site's letter, equally often. */
  private static boolean isExact(String answer) {
    List<String> words = Splitter.onPattern(",? ").splitToList(answer);
    String rows = words.get(1);
    String covered = words.get(3);
    int times = rows.length() / covered.length();
    return times > 0
        && rows.equals(
            covered
                .chars()
                .mapToObj(site -> Character.toString(site).repeat(times))
                .collect(joining()));
  }

  private long total(String counter) {
    return peers.values().stream().mapToLong(peer -> counter(peer, counter)).sum();
  }

  /** Release 0.3.0 names no version. */
  @ParameterizedTest
  @CsvSource({"0, true", "1, true", "2, false", "3, true"})
  void aPeerIsOutdatedForAQueryOfAnotherVersionOfTheProtocol(int version, boolean isOutdated) {
    Overlay overlay = requireNonNull(peers.get("c")).overlay();
    ByteString query =
        Query.newBuilder().setAskingSite("c").setProtocolVersion(version).build().toByteString();
    RunRequest.Builder request = RunRequest.newBuilder();
    request.getQueryBuilder().setQuery(query).setSignature(overlay.notary().sign("query", query));

    Outcome reply =
        world.await(
            1_000,
            done -> overlay.calls().call("h", Procedures.RUN, request.build(), 0, done::accept));

    assertThat(reply.getRefusal().getOutdated()).isEqualTo(isOutdated);
  }

  /** Neither of the two is behind the other, so neither would be given a backup. */
  @Test
  void aggregatorsWhoseLogsHangAreReplaced() {
    play("hold-log", List.of("a", "d"));
    ask(KEY, "c", "h", 0.5);
    world.runFor(DEADLINE_MILLIS);

    assertThat(transcript).anyMatch(line -> line.contains("covers bcefgh"));
  }

  /** Each is an aggregator and a reducer, and neither is behind the other. */
  @Test
  void rolesThatAllHangGetBackups() {
    play("hold-engine", List.of("a", "d"));
    ask(KEY, "c", "h", 0.5);
    world.runFor(DEADLINE_MILLIS);

    assertThat(transcript).anyMatch(line -> line.contains("covers bcefgh"));
  }

  /** The aggregator a is held in its merge too. The calls' leases last beyond the deadline. */
  @Test
  void workStopsAtTheDeadlineThoughNoCancellationArrives() {
    List<NameEngine> engines =
        Stream.of("a", "b", "e").map(site -> requireNonNull(peers.get(site)).engine()).toList();
    engines.forEach(NameEngine::hold);
    ask(KEY, "c", "h", 1);
    world.runFor(DEADLINE_MILLIS - 6_000);
    assertThat(engines).allMatch(engine -> engine.unfinishedJobs() > 0);

    peers.keySet().forEach(site -> world.network().partition(List.of(site)));
    world.runFor(7_500);
    assertThat(engines).allMatch(engine -> engine.unfinishedJobs() == 0);
  }

  @Test
  void aSiteWhoseClockHasGoneBackDatesItsQuestionByTheTimeThatItIsGiven() {
    Peer asker = requireNonNull(peers.get("c"));
    long rightTime = asker.host().loop().wallClock();
    asker.host().setClockError(-Duration.ofHours(3).toMillis());
    asker.dataflow().dateQuestionsFrom(() -> rightTime, () -> rightTime);
    peers.values().forEach(peer -> peer.engine().hold());
    Terms terms = Terms.newBuilder().setDeadlineMillis(DEADLINE_MILLIS).build();
    var question =
        new PlannedQuestion(
            "", NameEngine.plan(), 0, terms, "alice", true, 0, Cautions.getDefaultInstance(), 0);
    var _ = asker.dataflow().ask(question, DEADLINE_MILLIS, _ -> {});
    world.runFor(1_000);

    assertThat(requireNonNull(peers.get("d")).engine().lastIssuedAt()).isEqualTo(rightTime);
  }

  @ParameterizedTest
  @ValueSource(ints = {800, 20_000})
  void aSurgeOfContributionsIsSpilledBeyondTheLimitAndAllAreDelivered(int bytesEach) {
    Peer busy = requireNonNull(peers.get("h"));
    busy.engine().pad(bytesEach);
    busy.engine().hold();
    int queries = 200;
    for (long key = 0; key < queries; key++) {
      ask(key, "a", "b", 1);
    }
    world.runFor(200);
    busy.engine().release();
    long most = 0;
    for (int millis = 0; millis < 5_000; millis += 5) {
      world.runFor(5);
      most = Math.max(most, counter(busy, "outgoing_bytes_held"));
    }

    // The chunks that have been read back from the disk have room of their own.
    assertThat(most).isLessThan(2 * LIMITS.heapBytes());
    assertThat(counter(busy, "spilled_bytes")).isPositive();
    assertThat(counter(busy, "outgoing_bytes_held")).isZero();
    assertThat(transcript).filteredOn(line -> line.endsWith("covers " + SITES)).hasSize(queries);
  }

  @Test
  void aRootHoldsOneLargeAnswerAtATimeAndComputesTheOthersAgain() {
    Peer root = requireNonNull(peers.get("b"));
    root.engine().padResults(300_000);
    int queries = 4;
    for (long key = 0; key < queries; key++) {
      ask(key, "a", "b", 1);
    }
    world.runFor(15_000);

    assertThat(transcript).filteredOn(line -> line.endsWith("covers " + SITES)).hasSize(queries);
    assertThat(root.engine().results()).isGreaterThan(queries);
    assertThat(counter(root, "outgoing_bytes_held"))
        .as("only the packed answers")
        .isLessThan(1_000);
  }

  private static long counter(Peer peer, String name) {
    return requireNonNull(peer.dataflow().counters().get(name));
  }

  private void play(String event, List<String> words) {
    switch (event) {
      case "ask" -> ask(KEY, words.get(0), words.get(1), Double.parseDouble(words.get(2)));
      case "probe" ->
          requireNonNull(peers.get(words.get(0))).overlay().detector().check(words.get(1), 0);
      case "lose-blocks" -> routesThatLoseBlocks.add(List.copyOf(words));
      case "drop-blocks" -> {
        routesThatLoseBlocks.add(List.copyOf(words));
        lostBlocksLeave = true;
      }
      case "wait" -> world.runFor(Long.parseLong(words.getFirst()));
      case "skip" -> {
        isShown = false;
        world.runFor(Long.parseLong(words.getFirst()));
        isShown = true;
      }
      default -> words.forEach(site -> playFor(requireNonNull(peers.get(site)), event));
    }
  }

  private static void playFor(Peer peer, String event) {
    switch (event) {
      case "crash" -> peer.host().crash();
      case "pause" -> peer.host().pause();
      case "resume" -> peer.host().resume();
      case "begin-starting" -> peer.engine().setStarting(true);
      case "finish-starting" -> peer.engine().setStarting(false);
      case "hold-engine" -> peer.engine().hold();
      case "release-engine" -> peer.engine().release();
      case "hold-log" -> peer.engine().holdLog();
      case "sync-log" -> peer.engine().finishLogging(true);
      case "fail-log" -> peer.engine().finishLogging(false);
      case "send-more" -> peer.engine().pad(2_500);
      case "send-nearly-a-chunk" -> peer.engine().pad(900);
      default -> throw new IllegalArgumentException("Unknown event: " + event);
    }
  }

  /** Puts a query with a fixed key at that root, so that the roles are the same in every run. */
  private void ask(long key, String asker, String root, double minCoverage) {
    Overlay overlay = requireNonNull(peers.get(asker)).overlay();
    Query query =
        Query.newBuilder()
            .setKey(key)
            .setAskingSite(asker)
            .setIssuedAtMillis(overlay.loop().wallClock())
            .setCellBits(1)
            .setPlan(NameEngine.plan())
            .setTerms(
                audience.address(
                    Terms.newBuilder()
                        .setMinCoverage(minCoverage)
                        .setDeadlineMillis(DEADLINE_MILLIS)
                        .build()))
            .build();
    SignedQuery signed =
        new QuerySignatures(overlay, overlay.notary(), PlanVersion.CURRENT)
            .sign(PlanVersion.CURRENT.stamp(query));
    RunRequest request =
        RunRequest.newBuilder()
            .setQuery(signed)
            .setRemainingMillis(DEADLINE_MILLIS)
            .setChecker(ROOTS_CHECKER)
            .setAppointment(new Appointments(overlay).ofRoot(signed, root))
            .build();
    lastQuery = overlay.calls().open(root, Procedures.RUN, request, 0, new Asker());
  }

  private static final class Undoubted implements Witnesses {
    @Override
    public boolean mayBeCounted() {
      return true;
    }

    @Override
    public void announce() {}

    @Override
    public long confirmedSequence() {
      return Long.MAX_VALUE;
    }

    @Override
    public void whenNoted(long sequence, Runnable task) {
      task.run();
    }
  }

  private Peer peer(Host host) {
    String site = host.site();
    Overlay overlay =
        new Overlay(
            site,
            host.loop(),
            transportOf(host),
            () -> newerRosters.getOrDefault(site, roster),
            ModelNotary.of(roster, site));
    NameEngine engine = new NameEngine(site, host.loop());
    Dataflow dataflow =
        new Dataflow(
            overlay,
            EngineParts.of(engine),
            limited(new OpenPolicy((_, done) -> engine.log(done))),
            new Undoubted(),
            LIMITS,
            new PlainArchive(),
            (_, _, _, draft, done) -> done.accept(new AnswerCheck.Accepted(draft)),
            new SharedRoster(),
            () -> true);

    dataflow.keepReceiptsWith((_, _, done) -> engine.log(done));
    dataflow.keepDisputesWith(disputes::add);
    return new Peer(host, overlay, engine, dataflow);
  }

  private SitePolicy limited(SitePolicy open) {
    return Reflection.newProxy(
        SitePolicy.class,
        (_, method, arguments) ->
            method.getName().equals("pooledBytes") ? pooledBytes : method.invoke(open, arguments));
  }

  private Transport transportOf(Host host) {
    return Reflection.newProxy(
        Transport.class,
        (_, method, arguments) -> {
          if (!method.getName().equals("send")) {
            return method.invoke(host.transport(), arguments);
          }
          List<String> route = List.of(host.site(), (String) arguments[0]);
          Frame.Request request = ((Frame) arguments[1]).getRequest();
          if (routesThatLoseBlocks.contains(route) && hasRows(request)) {
            return lose(host, (Runnable) arguments[3]);
          }
          if (routesThatDelayExhibits.contains(route) && request.getProcedure().equals("exhibit")) {
            return host.loop()
                .schedule(
                    3 * DEADLINE_MILLIS / 4,
                    () ->
                        host.transport()
                            .send(
                                route.getLast(),
                                (Frame) arguments[1],
                                (long) arguments[2],
                                (Runnable) arguments[3]));
          }
          return method.invoke(host.transport(), edited(arguments));
        });
  }

  /** The frame stays queued for ever, or it leaves and never arrives. */
  private Cancellable lose(Host host, Runnable left) {
    return lostBlocksLeave ? host.loop().schedule(0, left) : Cancellable.NOTHING;
  }

  private static boolean hasRows(Frame.Request request) throws IOException {
    return request.getProcedure().equals("chunk")
        || (request.getProcedure().equals("exhibit")
            && Exhibit.parseFrom(request.getBody()).hasEnclosed());
  }

  private Object[] edited(Object[] ofSend) throws IOException {
    Frame.Builder frame = ((Frame) ofSend[1]).toBuilder();
    if (frame.getRequest().getProcedure().equals("aggregate")) {
      var request = AggregateRequest.parseFrom(frame.getRequest().getBody()).toBuilder();
      if (request.getAssignment().hasLayout()) {
        rootsEdit.accept(request.getAssignmentBuilder());
        frame.getRequestBuilder().setBody(request.build().toByteString());
        ofSend[1] = frame.build();
      }
    }
    return ofSend;
  }

  private void write(String line) {
    if (isShown) {
      transcript.add("    " + line);
    }
  }

  /** Writes the root's outcome into the transcript. */
  private final class Asker implements Session.Listener<Outcome> {
    @Override
    public void reported(Outcome outcome) {
      if (outcome.hasAnswer()) {
        write(outcome.getAnswer().getId());
      } else if (outcome.hasRefusal()) {
        write("REFUSAL" + RoleMessages.missing(outcome.getRefusal().getMissingList()));
      }
    }

    @Override
    public void replied(Outcome outcome) {
      throw new AssertionError("The root turned the query down: " + outcome);
    }

    @Override
    public void forgotten() {
      throw new AssertionError("The root lost the query");
    }
  }

  /** Makes an answer whose ID says in words what it holds. */
  private final class PlainArchive implements Archive {
    @Override
    public Cancellable pack(
        Query query, Manifest manifest, ByteString rows, Consumer<PackedAnswer> packed) {
      String covered =
          manifest.getCoveredList().stream().map(CoveredSite::getSite).collect(joining());
      String words =
          "ANSWER "
              + rows.toStringUtf8().strip()
              + ", covers "
              + covered
              + RoleMessages.missing(manifest.getMissingList());
      manifests.add(manifest);
      packed.accept(PackedAnswer.newBuilder().setId(words).build());
      return Cancellable.NOTHING;
    }

    @Override
    public PackedAnswer offer(PackedAnswer answer, Scope scope) {
      return answer;
    }

    @Override
    public Cancellable receive(
        Query query, String root, PackedAnswer answer, Consumer<Optional<PackedAnswer>> received) {
      throw new AssertionError("The scripts stand in for the asking peer");
    }

    @Override
    public Cancellable makeRoomToOpen(PackedAnswer answer, Runnable open) {
      throw new AssertionError("The scripts stand in for the asking peer");
    }

    @Override
    public Cancellable store(
        Query query, PackedAnswer answer, Consumer<PackedAnswer> stored, Consumer<String> failed) {
      throw new AssertionError("The scripts end before an answer is stored");
    }
  }
}
