package org.muster.testkit.synthetic;

import static org.muster.core.schema.Direction.INBOUND;
import static org.muster.core.schema.Direction.INTERNAL;
import static org.muster.core.schema.Direction.OUTBOUND;
import static org.muster.testkit.synthetic.Event.ICMP;
import static org.muster.testkit.synthetic.Event.TCP;
import static org.muster.testkit.synthetic.Event.UDP;

import java.util.List;
import java.util.function.Consumer;
import org.muster.core.plan.Table;
import org.muster.testkit.synthetic.Conversation.Outcome;

/**
 * Traffic in both directions, as a sensor at a site's border sees it, with the volumes of {@link
 * OneWayTraffic}. Each conversation is a hash of its number, and is of one of five kinds: an
 * attacker's, a scanner's, a visitor's to one of the site's servers, or a workstation's to a
 * service outside or inside. The {@link PlantedAttack}s and any flood come on top of these.
 *
 * <p>A site has 4,096 host numbers. The first {@value #SERVERS} are servers, and workstations
 * follow. The firewall logs a fixed share of the same conversations that {@code flows} has.
 */
final class TwoWayTraffic implements TrafficModel {
  static final int SERVERS = 32;
  static final int HOSTS = 4096;

  // Each kind's share of the conversations. With the replies, attackers send 30% of the rows.
  private static final int ATTACKER_PERCENT = 48;
  private static final int SCANNER_PERCENT = 14;
  private static final int VISITOR_PERCENT = 10;
  private static final int INTERNAL_PERCENT = 2;
  private static final double ROWS_PER_CONVERSATION = 1.6;

  /** The first attackers and the last scan one port each. The others make requests in bulk. */
  private static final int[] ATTACKED_PORTS = {22, 23, 445, 3389, 8080, 5900, 443, 80, 443, 22};

  private static final int[] SCANNED_PORTS = {23, 22, 80, 443, 3389, 445, 8080, 1433, 5900, 25};
  private static final int[] SERVED_PORTS = {443, 443, 443, 443, 80, 80, 25, 22};
  private static final int[] INTERNAL_PORTS = {53, 445, 443, 389, 88, 631, 5432, 9100};
  private static final LongTail PORT_RANKS = new LongTail(1, 32_768);
  private static final LongTail SERVER_RANKS = new LongTail(1, SERVERS + 1);

  private static final int FLOODED_HOST = 0;
  private static final long FLOOD_START_MILLIS = -30 * 60_000L;

  /** A firewall limits the rate of its log, so it records one packet of a flood in this many. */
  private static final int FLOOD_PACKETS_PER_FIREWALL_ROW = 100;

  private final long originMillis;
  private final int number;
  private final long key;
  private final Population population;
  private final long seed;
  private final LongTail popularServices;
  private final Slots scanners;
  private final Slots localScanners;
  private final Slots visitors;
  private final Slots rareServices;
  private final LongTail workstationRanks;
  private final Pace conversations;
  private final Pace flood;

  TwoWayTraffic(
      LogDesign scenario,
      int floodSources,
      int number,
      long key,
      Population population,
      double density) {
    originMillis = scenario.originMillis();
    this.number = number;
    this.key = key;
    this.population = population;
    double size = SiteLogs.size(number);
    seed = scenario.seed();
    popularServices = new LongTail(4, 16 + scenario.scaled(2_000));
    scanners = new Slots(Dice.roll(key, -4), scenario.scaled(2_560 * size));
    localScanners = new Slots(Dice.roll(key, -5), scenario.scaled(2_400 * size));
    visitors = new Slots(Dice.roll(key, -6), scenario.scaled(4_000 * size));
    rareServices = new Slots(Dice.roll(key, -7), scenario.scaled(2_600 * size));
    int workstations = Math.clamp(scenario.scaled(800 * size), 64, HOSTS - SERVERS);
    workstationRanks = new LongTail(workstations / 8, workstations / 8 + workstations);
    conversations =
        Pace.perWindow(
            MEDIAN_FLOWS_PER_WINDOW * scenario.scale() * size * density / ROWS_PER_CONVERSATION);
    flood = Pace.perWindow(floodSources);
  }

  /** Sites whose numbers differ by a multiple of 4,096 have the same private IPv4 network. */
  static long host(int site, int host, boolean version6) {
    return version6 ? Addresses.version6(site, host) : 10L << 24 | (site & 0xFFFL) << 12 | host;
  }

  @Override
  public void scan(Table table, long slice, long startMillis, Consumer<Event> visitor) {
    Conversation conversation = new Conversation();
    long conversationKey = Dice.roll(key, -1);
    int loggedPerMille =
        table == Table.FLOWS ? 1000 : (int) (1000 * FIREWALL_ROWS_PER_FLOW * ROWS_PER_CONVERSATION);
    conversations.forEach(
        slice,
        startMillis,
        (item, millis) -> {
          long roll = Dice.roll(conversationKey, item);
          if (Dice.below(roll, 1000) < loggedPerMille) {
            draw(conversation, roll, millis);
            conversation.showTo(table, visitor);
          }
        });
    long floodKey = Dice.roll(key, -2);
    int floodStep = table == Table.FLOWS ? 1 : FLOOD_PACKETS_PER_FIREWALL_ROW;
    if (startMillis + Batch.SLICE_MILLIS > originMillis + FLOOD_START_MILLIS) {
      flood.forEach(
          slice,
          startMillis,
          (item, millis) -> {
            if (item % floodStep == 0) {
              spoof(conversation, Dice.roll(floodKey, item), millis);
              conversation.showTo(table, visitor);
            }
          });
    }
    for (PlantedAttack attack : PlantedAttack.values()) {
      attack.scan(
          number,
          key,
          originMillis,
          startMillis,
          conversation,
          () -> conversation.showTo(table, visitor));
    }
  }

  @Override
  public List<AddressBlock> networks() {
    return List.of(
        new AddressBlock(host(number, 0, false), 20), new AddressBlock(host(number, 0, true), 48));
  }

  @Override
  public long localStranger(long roll) {
    return Population.stranger(Slots.tenant(localScanners.pick(roll), 0));
  }

  @Override
  public List<Listing> extraListings() {
    return PlantedAttack.listings(number, originMillis);
  }

  private void draw(Conversation conversation, long roll, long millis) {
    int percent = Dice.below(roll >>> 32, 100);
    long since = millis - originMillis;
    long who = Dice.roll(roll, 1);
    long how = Dice.roll(roll, 2);
    conversation.begin(millis, Dice.roll(roll, 0), percent < ATTACKER_PERCENT + SCANNER_PERCENT);
    if (percent < ATTACKER_PERCENT) {
      attack(conversation, who, how, since);
    } else if (percent < ATTACKER_PERCENT + SCANNER_PERCENT) {
      scanOnce(conversation, who, how, since);
    } else if (percent < ATTACKER_PERCENT + SCANNER_PERCENT + VISITOR_PERCENT) {
      visit(conversation, who, how, since);
    } else if (percent < 100 - INTERNAL_PERCENT) {
      browse(conversation, who, how, since);
    } else {
      int server = SERVER_RANKS.rank(who) - 1;
      int port = INTERNAL_PORTS[server % INTERNAL_PORTS.length];
      conversation.between(
          INTERNAL, workstation(Dice.roll(how, 0), false), host(number, server, false));
      exchange(conversation, port, how);
    }
  }

  private void attack(Conversation conversation, long who, long how, long since) {
    int attacker = Dice.below(who, Population.ATTACKERS);
    long address = population.attacker(attacker, since);
    int port = ATTACKED_PORTS[attacker];
    if (port == 80 || port == 443) {
      int server = Dice.below(how, SERVERS / 8) * 8 + (port == 80 ? 4 : 0);
      conversation
          .between(INBOUND, address, host(number, server, false))
          .on(TCP, port)
          .establish(2_000 + (how >>> 52), 600);
    } else {
      probe(conversation, address, Dice.below(how, HOSTS), TCP, port);
    }
  }

  /** A scanner keeps to one protocol and one port. */
  private void scanOnce(Conversation conversation, long who, long how, long since) {
    long address =
        Dice.below(who >>> 32, 100) < 60
            ? population.scanner(Slots.tenant(scanners.pick(who), since), since)
            : Population.stranger(Slots.tenant(localScanners.pick(who), since));
    long habit = Dice.roll(address, 0);
    int kind = (int) (habit >>> 32 & 15);
    int rank = PORT_RANKS.rank(habit);
    int port = rank <= 3 * SCANNED_PORTS.length ? SCANNED_PORTS[(rank - 1) / 3] : rank;
    probe(
        conversation,
        address,
        Dice.below(how, HOSTS),
        kind == 0 ? ICMP : kind < 3 ? UDP : TCP,
        port);
  }

  /**
   * A server answers on its own port. A fifth of the hosts refuse other ports, and the rest are
   * silent.
   */
  private void probe(Conversation conversation, long address, int host, int protocol, int port) {
    Outcome outcome = Outcome.UNANSWERED;
    if (protocol == TCP && host < SERVERS && port == servedPort(host)) {
      outcome = Outcome.HALF_OPEN;
    } else if (protocol == TCP && host % 5 == 0) {
      outcome = Outcome.REFUSED;
    }
    conversation
        .between(INBOUND, address, host(number, host, Addresses.isVersion6(address)))
        .on(protocol, port)
        .probe(outcome);
  }

  /** Half of the visitors are regulars, who come back over the days. */
  private void visit(Conversation conversation, long who, long how, long since) {
    long tenant = Slots.tenant(visitors.pick(who), since);
    long identity =
        tenant < 0 ? Dice.roll(~visitors.key(), Dice.below(tenant, 20 * visitors.count())) : tenant;
    long address = Population.stranger(identity);
    int server = SERVER_RANKS.rank(Dice.roll(identity, 0)) - 1;
    conversation.between(INBOUND, address, host(number, server, Addresses.isVersion6(address)));
    exchange(conversation, servedPort(server), how);
  }

  /** The address of an outside service that all sites use. Those of low rank are used most. */
  static long popularService(long seed, int rank) {
    long network = Dice.roll(Dice.roll(seed, -4), rank) >>> 32;
    return rank % 10 == 9 ? Addresses.version6(network, 1) : Addresses.version4(network, rank);
  }

  /** Three quarters of these go to services that all sites use. */
  private void browse(Conversation conversation, long who, long how, long since) {
    long address;
    if ((who >>> 32 & 3) != 0) {
      address = popularService(seed, popularServices.rank(who));
    } else {
      address = Population.stranger(Slots.tenant(rareServices.pick(who), since));
    }
    long habit = Dice.roll(address, 0);
    int port =
        switch ((int) (habit >>> 32 & 15)) {
          case 0, 1 -> 53;
          case 2, 3 -> 80;
          case 4 -> 123;
          case 5 -> 1024 + PORT_RANKS.rank(habit) / 2;
          default -> 443;
        };
    conversation.between(
        OUTBOUND, workstation(Dice.roll(how, 0), Addresses.isVersion6(address)), address);
    exchange(conversation, port, how);
  }

  /**
   * Sizes are heavy-tailed: each doubling is half as likely, up to 45 kB sent and 300 MB fetched.
   */
  private static void exchange(Conversation conversation, int port, long roll) {
    long sent = 200 + (roll & 511);
    long fetched = 200 + (roll >>> 9 & 1023);
    if (port == 53 || port == 123) {
      conversation.on(UDP, port).establish(sent / 4, fetched / 4);
    } else {
      conversation
          .on(TCP, port)
          .establish(
              sent << Long.numberOfTrailingZeros(roll >>> 19 | 1 << 6),
              fetched << (2 + Long.numberOfTrailingZeros(roll >>> 25 | 1 << 16)));
    }
  }

  /** One SYN from a random address. The server is overwhelmed, and answers one in sixteen. */
  private void spoof(Conversation conversation, long roll, long millis) {
    conversation
        .begin(millis, Dice.roll(roll, 0), true)
        .between(INBOUND, Addresses.version4(roll, roll >>> 32), host(number, FLOODED_HOST, false))
        .on(TCP, servedPort(FLOODED_HOST))
        .probe(roll >>> 60 == 0 ? Outcome.HALF_OPEN : Outcome.UNANSWERED);
  }

  private long workstation(long roll, boolean version6) {
    return host(number, SERVERS + workstationRanks.rank(roll) - workstationRanks.rank(0), version6);
  }

  private static int servedPort(int server) {
    return SERVED_PORTS[server % SERVED_PORTS.length];
  }
}
