package org.muster.testkit.synthetic;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.muster.core.plan.Table;
import org.muster.core.schema.Direction;
import org.muster.engine.SiteProfile;
import org.muster.sql.Cookbook;
import org.muster.sql.reference.LoadedPact;
import org.muster.sql.reference.Postgres;
import org.muster.sql.reference.ResultRows;
import org.muster.sql.reference.SampleLogs;

/**
 * Each recipe of the cookbook finds the attack that was planted for it, and names no victim. The
 * generator, not a query, says who the attackers are. Other logs can be tried with {@code
 * -Dcookbook.seed} and {@code -Dcookbook.scale}.
 */
class CookbookTest {
  private static final int SITES = 6;
  private static final String SILENT_SITE = "site-0006";

  /** Above this scale, PostgreSQL takes minutes to match addresses against blocklists. */
  private static final double USUAL_SCALE = 0.01;

  private static final LogDesign DESIGN =
      new LogDesign(
          Long.getLong("cookbook.seed", 1),
          Double.parseDouble(System.getProperty("cookbook.scale", "" + USUAL_SCALE)),
          SampleLogs.AS_OF.toEpochMilli(),
          75,
          new LogDesign.TwoWay(0, 0));

  /** The outside ends of hostile conversations, and the /24 or /48 of each. */
  private static final Set<String> ATTACKERS = new HashSet<>();

  /** Harmless outsiders who began a conversation. A mere ranking may list them. */
  private static final Set<String> VISITORS = new HashSet<>();

  @BeforeAll
  static void learnWhoIsWho() {
    for (int site = 0; site < SITES; site++) {
      DESIGN
          .site(site)
          .scan(SensorLogs.history(DESIGN, Table.FLOWS), row -> note((Conversation) row));
    }
  }

  private static void note(Conversation row) {
    boolean inbound = row.direction() == Direction.INBOUND;
    long outsider = inbound ? row.source() : row.destination();
    if (row.isHostile()) {
      ATTACKERS.add(address(outsider));
      ATTACKERS.add(network(outsider));
    } else if (inbound && !row.reply()) {
      VISITORS.add(address(outsider));
    }
  }

  @ParameterizedTest
  @EnumSource
  void eachRecipeFindsItsAttackAndNamesNoVictim(SensorLogs sensor)
      throws IOException, SQLException {
    List<SampleLogs.Site> sites =
        new ArrayList<>(
            IntStream.range(0, SITES).mapToObj(site -> sensor.site(DESIGN, site)).toList());
    sites.add(new SampleLogs.Site(new SiteProfile(SILENT_SITE, "isp", "eu"), Map.of()));
    SampleLogs logs = new SampleLogs(sites);
    ImmutableMap<String, Consumer<ResultRows>> checks = checks(sensor);
    assertThat(checks.keySet()).isEqualTo(Cookbook.recipes().keySet());
    SoftAssertions all = new SoftAssertions();
    boolean compared = DESIGN.scale() <= USUAL_SCALE;
    try (LoadedPact pact = new LoadedPact(logs);
        Postgres postgres = new Postgres();
        Postgres.Session reference = postgres.load(compared ? logs : new SampleLogs(List.of()))) {
      for (Map.Entry<String, String> recipe : Cookbook.recipes().entrySet()) {
        ResultRows rows = pact.ask(recipe.getValue(), 3);
        all.assertThat(rows)
            .as(recipe.getKey())
            .satisfies(requireNonNull(checks.get(recipe.getKey())));
        if (compared) {
          all.assertThat(rows.differenceFrom(reference.ask(recipe.getValue()), true))
              .as(recipe.getKey())
              .isEmpty();
        }
      }
    }
    all.assertAll();
  }

  private static ImmutableMap<String, Consumer<ResultRows>> checks(SensorLogs sensor) {
    Population population = new Population(DESIGN);
    long bulkSender = population.attacker(6);
    String worm = address(PlantedAttack.WORM.outsider());
    // The newcomers take a new address and a new port every five minutes. These are the latest.
    int lastTurn = 8191;
    String newcomer = address(PlantedAttack.NEWCOMERS.outsider() + lastTurn);
    return ImmutableMap.<String, Consumer<ResultRows>>builder()
        .put(
            "Blocklisted subnets that hit many sites",
            accuses("net", network(PlantedAttack.WORM.outsider())))
        .put("Top talkers", ranks(address(bulkSender)))
        .put(
            "Horizontal scans",
            accuses("src_ip", address(population.attacker(0))).andThen(accuses("src_ip", worm)))
        .put("Vertical scans", accusesOnly("src_ip", PlantedAttack.VERTICAL_SCAN))
        .put("Password spraying", accusesOnly("src_ip", PlantedAttack.PASSWORD_SPRAYING))
        .put(
            "A scan spread over a subnet",
            accuses("net", network(PlantedAttack.SUBNET_SCAN.outsider())))
        .put("Sources that are new", accuses("src_ip", newcomer))
        .put(
            "Sources that favour hospitals",
            accuses("src_ip", address(PlantedAttack.HOSPITAL_SCAN.outsider())))
        .put(
            "Who has seen it",
            rows -> assertThat(column(rows, "replies")).hasSize(SITES).containsOnly("0"))
        .put(
            "First sighting of each address in a network",
            accusesOnly("src_ip", PlantedAttack.WORM))
        .put(
            "How fast it spread",
            rows -> assertThat(column(rows, "sites_so_far")).endsWith("" + SITES))
        .put(
            "Who has not blocked it yet",
            rows ->
                assertThat(column(rows, "site"))
                    .containsExactly("site-0001", "site-0003", "site-0005", SILENT_SITE))
        .put(
            "A list of indicators",
            rows -> assertThat(rows.lines().get(1)).contains('"' + worm + "\"," + SITES))
        .put(
            "Beacons",
            accusesOnly("dst_ip", PlantedAttack.BEACON)
                .andThen(points("src_ip", PlantedAttack.BEACONING_HOST)))
        .put(
            "Lateral movement",
            accusesOnly("intruder", PlantedAttack.REMOTE_LOGIN)
                .andThen(points("stepping_stone", PlantedAttack.STEPPING_STONE)))
        .put(
            "Transfers far above a site's usual size",
            accusesOnly("dst_ip", PlantedAttack.EXFILTRATION)
                .andThen(points("src_ip", PlantedAttack.LEAKING_HOST)))
        .put(
            "Hosts that call blocklisted addresses",
            accusesOnly("dst_ip", PlantedAttack.BEACON)
                .andThen(points("src_ip", PlantedAttack.BEACONING_HOST)))
        .put("Refused, and then let in", accusesOnly("src_ip", PlantedAttack.BRUTE_FORCE))
        .put(
            "Denied elsewhere, allowed here",
            accuses("src_ip", address(PlantedAttack.BRUTE_FORCE.outsider())))
        .put("Widespread, and on nobody's blocklist", accuses("src_ip", newcomer))
        .put(
            "Networks that most members block",
            rows -> assertThat(column(rows, "sites").getFirst()).isEqualTo("" + SITES))
        .put(
            "Sites that have gone quiet",
            rows -> assertThat(column(rows, "site")).containsExactly(SILENT_SITE))
        .put(
            "What each site's logs can tell",
            rows -> {
              assertThat(column(rows, "with_flags")).hasSize(SITES).isEqualTo(column(rows, "tcp"));
              assertThat(column(rows, "with_direction")).isEqualTo(column(rows, "flows"));
              assertThat(column(rows, "with_reply").contains("0"))
                  .isEqualTo(sensor == SensorLogs.NETFLOW);
            })
        .put(
            "Ports that are heating up",
            rows ->
                assertThat(column(rows, "dst_port").subList(0, 2))
                    .contains("" + (20_000 + lastTurn)))
        .put(
            "Flows each minute, with a moving average", rows -> assertThat(rows.rows()).hasSize(30))
        .put(
            "The top three sources in each region",
            rows -> assertThat(column(rows, "src_ip")).hasSize(6).allMatch(ATTACKERS::contains))
        .put("Typical and extreme sizes, by service", rows -> assertThat(rows.rows()).hasSize(5))
        .buildOrThrow();
  }

  /** Checks that the column holds this attacker, and nobody who is harmless. */
  private static Consumer<ResultRows> accuses(String column, String attacker) {
    return rows ->
        assertThat(column(rows, column)).contains(attacker).allMatch(ATTACKERS::contains);
  }

  private static Consumer<ResultRows> accusesOnly(String column, PlantedAttack attack) {
    return rows -> assertThat(column(rows, column)).containsOnly(address(attack.outsider()));
  }

  /**
   * Checks that the sources include this attacker, and no host that only answered or that belongs
   * to a site.
   */
  private static Consumer<ResultRows> ranks(String attacker) {
    return rows ->
        assertThat(column(rows, "src_ip"))
            .contains(attacker)
            .allMatch(source -> ATTACKERS.contains(source) || VISITORS.contains(source));
  }

  /**
   * Checks that the column holds the compromised host of each listed site. The first four sites
   * have one.
   */
  private static Consumer<ResultRows> points(String column, int host) {
    return rows -> {
      List<String> sites = column(rows, "site");
      assertThat(sites).contains("site-0000", "site-0001", "site-0002", "site-0003");
      assertThat(column(rows, column))
          .isEqualTo(
              sites.stream()
                  .map(site -> address(TwoWayTraffic.host(LogDesign.siteNumber(site), host, false)))
                  .toList());
    };
  }

  private static List<String> column(ResultRows rows, String name) {
    int index =
        rows.columns().stream()
            .map(column -> column.substring(0, column.indexOf(' ')))
            .toList()
            .indexOf(name);
    assertThat(index).as("the column %s", name).isNotNegative();
    return rows.rows().stream().map(row -> row.get(index).asText()).toList();
  }

  private static String address(long address) {
    return Addresses.real(address).toString();
  }

  private static String network(long address) {
    return AddressBlock.around(address, 24, 48).real().toString();
  }
}
