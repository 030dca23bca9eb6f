package org.muster.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Ascii;
import com.google.common.collect.Sets;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.math.MathContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Pass;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Table;
import org.muster.core.plan.Type;
import org.muster.core.plan.WindowCall;
import org.muster.core.plan.checks.PlanChecker;
import org.muster.core.plan.checks.PlanParts;
import org.muster.core.plan.checks.PlanVersion;
import org.muster.core.query.Query;
import org.muster.engine.SiteProfile;
import org.muster.engine.rows.QueryException;
import org.muster.sql.cost.CostEstimator;
import org.muster.sql.passes.Margins;
import org.muster.sql.passes.PassPlanner;
import org.muster.sql.reference.LoadedPact;
import org.muster.sql.reference.SampleLogs;

/**
 * Pins what each plan version means. A version's recording holds logs, plans and their results. It
 * holds plans rather than SQL, so the planner is free to change. Whenever this build would take
 * part in a recorded plan, it must give the recorded result.
 *
 * <p>With {@code -Dplans.record=true}, the current version is first recorded anew.
 */
class PlanMeaningsTest {
  /** Set it to the current version when a release is made. That recording is then final. */
  private static final int NEWEST_RELEASED = 1;

  private static final List<String> HASHED_KEYS =
      List.of(
          "src_ip",
          "subnet(src_ip, 24), dst_port",
          "host(dst_ip), proto = 6",
          "date_trunc('minute', ts)");

  private static final Path FOLDER =
      Path.of("muster-engine/src/test/resources/org/muster/sql/plan-versions");
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final MathContext DOUBLE_DIGITS = new MathContext(10);
  private static final List<String> FAILS = List.of("fails");
  private static final int FAILURES_PER_CALL = 5;

  record Site(String site, String kind, String region, Map<Table, String> tables) {}

  @SuppressWarnings("ArrayRecordComponent") // Jackson writes an array as base64.
  record Pin(byte[] query, List<String> result) {
    Query parsed() throws InvalidProtocolBufferException {
      return Query.parseFrom(query);
    }
  }

  record Recording(List<Site> logs, List<Pin> pins) {}

  @BeforeAll
  static void recordIfAsked() throws IOException {
    // Saves writing the recorded plans by hand. It is off because the test then accepts whatever
    // the code does. Turn it on after an intended change, and read the difference. The gain was not
    // measured. See journal/versions.md.
    if (Boolean.getBoolean("plans.record")) {
      assertThat(PlanVersion.CURRENT.number())
          .as("This version has been released. Add the change to PlanVersion's history first")
          .isGreaterThan(NEWEST_RELEASED);
      Recording recording = record();
      Files.createDirectories(FOLDER);
      Path file = fileOf(PlanVersion.CURRENT.number());
      try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
        JSON.writeValue(out, recording);
      }
    }
  }

  @Test
  void noMeaningChangesWithoutANewVersion() throws IOException {
    List<String> changes = new ArrayList<>();
    for (int version = 1; version <= PlanVersion.CURRENT.number(); version++) {
      Recording recording = read(version);
      try (LoadedPact pact = load(recording.logs())) {
        for (Pin pin : recording.pins()) {
          Query query = pin.parsed();
          if (PlanVersion.CURRENT.canCompute(query, PlanParts.of(query.toByteString()))) {
            PlanChecker.check(query.getPlan());
            List<String> result = resultOf(pact, query.getPlan());
            if (!result.equals(pin.result())) {
              changes.add(
                  "%nversion %d, %s%n  was %s%n  is  %s"
                      .formatted(
                          version,
                          query.getSql(),
                          onlyIn(pin.result(), result),
                          onlyIn(result, pin.result())));
            }
          }
        }
      }
    }
    assertThat(changes).as("See \"Change what a plan means\" in CONTRIBUTING.md").isEmpty();
  }

  @Test
  void everyOperatorAndFunctionIsPinned() throws IOException {
    List<PlanParts> pinned = new ArrayList<>();
    for (int version = 1; version <= PlanVersion.CURRENT.number(); version++) {
      for (Pin pin : read(version).pins()) {
        PlanParts parts = PlanParts.of(pin.parsed().toByteString());
        if (PlanVersion.CURRENT.canCompute(pin.parsed(), parts)) {
          pinned.add(parts);
        }
      }
    }
    assertThat(
            Stream.of(
                    Call.Operator.getDescriptor(),
                    Measure.Function.getDescriptor(),
                    WindowCall.Function.getDescriptor())
                .flatMap(kind -> kind.getValues().stream())
                // PlanCheckerTest shows that no plan may have it.
                .filter(part -> !part.equals(Call.Operator.UNMASKED.getValueDescriptor()))
                .map(part -> part.getFullName())
                .filter(part -> pinned.stream().noneMatch(parts -> parts.includes(part))))
        .as("Use each in one of the SQL files, and record again")
        .isEmpty();
  }

  /** Every question of the SQL files, and every call in them on awkward values. */
  private static Recording record() throws IOException {
    List<Site> logs =
        SampleLogs.standard().sites().stream()
            .map(
                each ->
                    new Site(
                        each.profile().site(),
                        each.profile().kind(),
                        each.profile().region(),
                        new TreeMap<>(each.tables())))
            .toList();
    List<Pin> pins = new ArrayList<>();
    Set<Expression> calls = new LinkedHashSet<>();
    try (LoadedPact pact = load(logs)) {
      for (SqlFile file : SqlFile.all()) {
        for (SqlFile.Case each : file.cases()) {
          if (each.kind() != SqlFile.Kind.REJECTED) {
            Plan plan = new Planner().plan(each.sql(), SampleLogs.AS_OF);
            pins.add(pin(pact, each.sql(), plan));
            calls.addAll(EdgeCalls.callsIn(plan));
          }
        }
      }
      for (String key : HASHED_KEYS) {
        pinPasses(pact, key, pins);
      }
      Map<Expression, Boolean> takesColumns = new HashMap<>();
      for (Expression call : calls) {
        // Some arguments, such as the unit of date_trunc, can only be literals.
        if (!takesColumns.computeIfAbsent(
            EdgeCalls.onColumns(call, true), general -> pinEdges(pact, general, pins))) {
          pinEdges(pact, call, pins);
        }
      }
    }
    return new Recording(logs, pins);
  }

  /**
   * The scout's rows pin the hash of this key. The last pin has a hint that lets nothing through.
   */
  private static void pinPasses(LoadedPact pact, String key, List<Pin> pins) {
    String sql =
        "SELECT count(*) FROM flows WHERE (%1$s) IN (SELECT %1$s FROM firewall WHERE action = 'reject')"
            .formatted(key);
    var eager = new PassPlanner(Margins.STANDARD, Double.NEGATIVE_INFINITY, 0);
    var scout =
        (Pass.Scout) new Planner().firstPass(sql, SampleLogs.AS_OF, CostEstimator.TYPICAL, eager);
    List<Integer> found =
        pact.run(scout.plan(), 1).rows().stream().map(row -> row.getFirst().asInt()).toList();
    pins.add(pin(pact, "scout of " + sql, scout.plan()));
    pins.add(pin(pact, "hinted " + sql, scout.next().apply(found).plan()));
    pins.add(pin(pact, "unproved " + sql, scout.next().apply(List.of()).plan()));
  }

  /** Says whether the call worked on any row. One that fails needs a plan of its own. */
  private static boolean pinEdges(LoadedPact pact, Expression call, List<Pin> pins) {
    String name =
        "%s of %s"
            .formatted(
                call.getCall().getOperator(),
                call.getCall().getArgumentsList().stream()
                    .map(argument -> argument.getType().getKind())
                    .toList());
    List<List<Literal>> rows = EdgeCalls.rowsFor(call);
    boolean allWork = works(pact, call, rows);
    Map<Boolean, List<List<Literal>>> working =
        rows.stream()
            .collect(Collectors.partitioningBy(row -> allWork || works(pact, call, List.of(row))));
    List<List<Literal>> good = working.getOrDefault(true, List.of());
    if (good.isEmpty()) {
      return false;
    }
    pins.add(pin(pact, name, EdgeCalls.plan(call, good)));
    working.getOrDefault(false, List.of()).stream()
        .limit(FAILURES_PER_CALL)
        .forEach(row -> pins.add(pin(pact, name, EdgeCalls.plan(call, List.of(row)))));
    return true;
  }

  private static boolean works(LoadedPact pact, Expression call, List<List<Literal>> rows) {
    return !resultOf(pact, EdgeCalls.plan(call, rows)).equals(FAILS);
  }

  private static Pin pin(LoadedPact pact, String name, Plan plan) {
    Query query = PlanVersion.CURRENT.stamp(Query.newBuilder().setSql(name).setPlan(plan).build());
    return new Pin(query.toByteArray(), resultOf(pact, plan));
  }

  /** The rows, sorted. A double is rounded, because its last bits depend on the order of a sum. */
  private static List<String> resultOf(LoadedPact pact, Plan plan) {
    try {
      return pact.run(plan, 2).rows().stream()
          .map(
              row ->
                  IntStream.range(0, row.size())
                      .mapToObj(at -> text(row.get(at), plan.getColumns(at).getType()))
                      .collect(Collectors.joining(", ", "(", ")")))
          .sorted()
          .toList();
    } catch (QueryException _) {
      return FAILS;
    }
  }

  private static String text(JsonNode value, Type type) {
    return value.isNumber() && type.getKind() == Type.Kind.DOUBLE
        ? value.decimalValue().round(DOUBLE_DIGITS).stripTrailingZeros().toString()
        : value.toString();
  }

  private static String onlyIn(List<String> rows, List<String> others) {
    Set<String> only = Sets.difference(new LinkedHashSet<>(rows), new HashSet<>(others));
    return Ascii.truncate(only.toString(), 300, "...");
  }

  private static LoadedPact load(List<Site> logs) throws IOException {
    return new LoadedPact(
        new SampleLogs(
            logs.stream()
                .map(
                    each ->
                        new SampleLogs.Site(
                            new SiteProfile(each.site(), each.kind(), each.region()),
                            each.tables()))
                .toList()));
  }

  private static Recording read(int version) throws IOException {
    try (InputStream in = new GZIPInputStream(Files.newInputStream(fileOf(version)))) {
      return JSON.readValue(in, Recording.class);
    }
  }

  private static Path fileOf(int version) {
    return FOLDER.resolve(version + ".json.gz");
  }
}
