package org.muster.testkit.synthetic;

import static org.muster.core.schema.Direction.INBOUND;
import static org.muster.core.schema.Direction.OUTBOUND;
import static org.muster.testkit.synthetic.Event.TCP;

import java.util.List;
import java.util.stream.Stream;
import org.muster.core.schema.IpAddress;
import org.muster.testkit.synthetic.Conversation.Outcome;

/**
 * The attacks that {@link TwoWayTraffic} plants for the cookbook's recipes to find. Each is one
 * conversation, its <em>beat</em>, at a fixed interval, whatever the scale. The outside addresses
 * are from the ranges for documentation and benchmarks, so they are the same for every seed.
 */
enum PlantedAttack {
  /** Tries one port of one server after another. */
  VERTICAL_SCAN("198.51.100.10", 6),
  /** Scans one port from 200 addresses of a /24. */
  SUBNET_SCAN("192.0.2.0", 5),
  /** Logs in to an SSH server too seldom for one site to notice. */
  PASSWORD_SPRAYING("198.51.100.20", 14 * 60),
  /** Scans every site, with another address and another port every five minutes. */
  NEWCOMERS("198.18.0.0", 15),
  /** Scans the hospitals of a test pact, and no other site. */
  HOSPITAL_SCAN("198.51.100.30", 30),
  /** Reaches every site within the 25 minutes before the origin. The even sites block it. */
  WORM("203.0.113.7", 20),
  /** A workstation calls its controller, which every fourth site blocks. */
  BEACON("198.51.100.40", 60),
  /** Logs in to a server by RDP, which leads to {@link #ONWARD_LOGIN}. */
  REMOTE_LOGIN("198.51.100.50", 10 * 60),
  /** A minute later, that server logs in to a third party's server, whose address this is. */
  ONWARD_LOGIN("198.51.100.51", 10 * 60),
  /** A workstation uploads two gigabytes. */
  EXFILTRATION("198.51.100.60", 10 * 60),
  /** Is refused by the firewall 19 times, and then let in. */
  BRUTE_FORCE("198.51.100.70", 15);

  // The site's own hosts that have a part in these attacks, by their numbers.
  static final int SCANNED_SERVER = 1;
  static final int STEPPING_STONE = 5;
  static final int SSH_SERVER = 7;
  static final int BEACONING_HOST = TwoWayTraffic.HOSTS - 1;
  static final int LEAKING_HOST = TwoWayTraffic.HOSTS - 2;

  private static final int MINUTE = 60_000;

  /** Most attacks strike the first four sites, and one in sixteen of the others. */
  private static final int FIRST_SITES = 4;

  private final long outsider;
  private final int intervalMillis;

  PlantedAttack(String outsider, int intervalSeconds) {
    this.outsider = IpAddress.parse(outsider).low();
    intervalMillis = intervalSeconds * 1000;
  }

  /** The address at the far end, or the first of them. */
  long outsider() {
    return outsider;
  }

  static List<Listing> listings(int site, long originMillis) {
    return Stream.of(WORM, BEACON)
        .filter(attack -> site % (attack == WORM ? 2 : 4) == 0)
        .map(
            attack ->
                new Listing(
                    new AddressBlock(attack.outsider, 32), "botnet", originMillis - 30 * MINUTE))
        .toList();
  }

  /** Sets up the conversation for each beat that the site sees in a slice, and then shows it. */
  void scan(
      int site,
      long siteKey,
      long originMillis,
      long startMillis,
      Conversation conversation,
      Runnable show) {
    long luck = Dice.roll(siteKey, -8);
    if (!strikes(site, luck)) {
      return;
    }
    long beatZero =
        originMillis + Dice.below(luck, intervalMillis) + (this == ONWARD_LOGIN ? MINUTE : 0);
    long firstMillis =
        this == WORM ? originMillis - 25 * MINUTE + Dice.below(luck, 20 * MINUTE) : Long.MIN_VALUE;
    long beat = Math.ceilDiv(Math.max(startMillis, firstMillis) - beatZero, intervalMillis);
    for (; beatZero + beat * intervalMillis < startMillis + Batch.SLICE_MILLIS; beat++) {
      long millis = beatZero + beat * intervalMillis;
      conversation.begin(millis, Dice.roll(luck + outsider, beat), true);
      play(conversation, site, beat, millis - originMillis);
      show.run();
    }
  }

  private boolean strikes(int site, long luck) {
    return switch (this) {
      case NEWCOMERS, WORM -> true;
      case HOSPITAL_SCAN -> site % 3 == 1;
      default -> site < FIRST_SITES || luck >>> 60 == 0;
    };
  }

  private void play(Conversation conversation, int site, long beat, long sinceOriginMillis) {
    // A scan goes through the workstations, and so is never answered by an open port.
    long nextHost = own(site, TwoWayTraffic.SERVERS + Math.floorMod(beat, 4000));
    switch (this) {
      case VERTICAL_SCAN ->
          conversation
              .between(INBOUND, outsider, own(site, SCANNED_SERVER))
              .on(TCP, 1000 + Math.floorMod(beat, 9000))
              .probe(Outcome.REFUSED);
      case SUBNET_SCAN ->
          conversation
              .between(INBOUND, outsider + 1 + Math.floorMod(beat, 200), nextHost)
              .on(TCP, 8291)
              .probe(Outcome.REFUSED);
      case PASSWORD_SPRAYING ->
          conversation
              .between(INBOUND, outsider, own(site, SSH_SERVER))
              .on(TCP, 22)
              .establish(1_900, 2_400);
      case NEWCOMERS -> {
        int turn = Math.floorMod(Math.floorDiv(sinceOriginMillis, 5 * MINUTE), 8192);
        conversation
            .between(INBOUND, outsider + turn, nextHost)
            .on(TCP, 20_000 + turn)
            .probe(Outcome.REFUSED);
      }
      case HOSPITAL_SCAN ->
          conversation.between(INBOUND, outsider, nextHost).on(TCP, 104).probe(Outcome.REFUSED);
      case WORM ->
          conversation.between(INBOUND, outsider, nextHost).on(TCP, 445).probe(Outcome.REFUSED);
      case BEACON ->
          conversation
              .between(OUTBOUND, own(site, BEACONING_HOST), outsider)
              .on(TCP, 443)
              .establish(420, 380);
      case REMOTE_LOGIN ->
          conversation
              .between(INBOUND, outsider, own(site, STEPPING_STONE))
              .on(TCP, 3389)
              .establish(90_000, 4_000_000);
      case ONWARD_LOGIN ->
          conversation
              .between(OUTBOUND, own(site, STEPPING_STONE), outsider)
              .on(TCP, 22)
              .establish(9_000, 30_000);
      case EXFILTRATION ->
          conversation
              .between(OUTBOUND, own(site, LEAKING_HOST), outsider)
              .on(TCP, 443)
              .establish(2_000_000_000, 9_000_000);
      case BRUTE_FORCE -> {
        conversation.between(INBOUND, outsider, own(site, SSH_SERVER)).on(TCP, 22);
        if (beat % 20 == 0) {
          conversation.establish(5_000, 7_000);
        } else {
          conversation.probe(Outcome.REFUSED);
        }
      }
    }
  }

  private static long own(int site, int host) {
    return TwoWayTraffic.host(site, host, false);
  }
}
