package org.muster.testkit.synthetic;

import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;
import org.muster.core.schema.Direction;

/**
 * One exchange between a client and a server in {@link TwoWayTraffic}. It is set up by a chain of
 * calls that starts with {@link #begin}, and then shown to a visitor as the client's row and, if
 * the server sent anything, as the server's row.
 */
final class Conversation implements Event {
  /** How far a conversation got, with the TCP flags that each side sent. */
  enum Outcome {
    UNANSWERED(2, 0),
    REFUSED(2, 20),
    /** The port was open, and the client never completed the handshake. */
    HALF_OPEN(2, 18),
    ESTABLISHED(27, 27);

    private final int clientFlags;
    private final int serverFlags;

    Outcome(int clientFlags, int serverFlags) {
      this.clientFlags = clientFlags;
      this.serverFlags = serverFlags;
    }
  }

  private static final int HEADER_BYTES = 40;
  private static final int RULES = 4096;
  private static final LongTail RULE_RANKS = new LongTail(1, RULES);
  private static final String[] PERMITS = ruleNames("permit-");
  private static final String[] BLOCKS = ruleNames("block-");

  private long millis;
  private long roll;
  private boolean hostile;
  private Direction direction = Direction.INBOUND;
  private long client;
  private long server;
  private int protocol;
  private int port;
  private Outcome outcome = Outcome.UNANSWERED;
  private long clientBytes;
  private long serverBytes;
  private boolean reply;

  /** The roll decides the details that no other call sets. */
  Conversation begin(long millis, long roll, boolean hostile) {
    this.millis = millis;
    this.roll = roll;
    this.hostile = hostile;
    return this;
  }

  Conversation between(Direction direction, long client, long server) {
    this.direction = direction;
    this.client = client;
    this.server = server;
    return this;
  }

  Conversation on(int protocol, int port) {
    this.protocol = protocol;
    this.port = port;
    return this;
  }

  /** One packet, and at most one in reply. */
  void probe(Outcome outcome) {
    this.outcome = outcome;
    clientBytes = HEADER_BYTES + 4 * (roll >>> 16 & 3);
    serverBytes = HEADER_BYTES;
  }

  void establish(long clientBytes, long serverBytes) {
    outcome = Outcome.ESTABLISHED;
    this.clientBytes = clientBytes;
    this.serverBytes = serverBytes;
  }

  /** A firewall logs only the packet that begins a conversation. */
  void showTo(Table table, Consumer<Event> visitor) {
    reply = false;
    visitor.accept(this);
    if (table == Table.FLOWS && outcome != Outcome.UNANSWERED) {
      reply = true;
      visitor.accept(this);
    }
  }

  /** Whether the client is an attacker, or a host under an attacker's control. */
  boolean isHostile() {
    return hostile;
  }

  @Override
  public long millis() {
    return millis;
  }

  @Override
  public long source() {
    return reply ? server : client;
  }

  @Override
  public long destination() {
    return reply ? client : server;
  }

  @Override
  public int protocol() {
    return protocol;
  }

  @Override
  public int sourcePort() {
    return port(reply);
  }

  @Override
  public int destinationPort() {
    return port(!reply);
  }

  @Override
  public long bytes() {
    return reply ? serverBytes : clientBytes;
  }

  @Override
  public long packets() {
    boolean hasHandshake = protocol == TCP && outcome == Outcome.ESTABLISHED;
    return (hasHandshake ? 4 : 1) + bytes() / 1400;
  }

  @Override
  public int durationMillis() {
    return outcome == Outcome.ESTABLISHED
        ? (int) (10 + (roll >>> 18 & 1023) + (clientBytes + serverBytes) / 20_000)
        : 0;
  }

  @Override
  public int tcpFlags() {
    if (protocol != TCP) {
      return ABSENT;
    }
    return reply ? outcome.serverFlags : outcome.clientFlags;
  }

  @Override
  public Direction direction() {
    return reply ? direction.reversed() : direction;
  }

  @Override
  public Boolean reply() {
    return reply;
  }

  @Override
  public String action() {
    return switch (outcome) {
      case ESTABLISHED, HALF_OPEN -> "allow";
      case REFUSED -> "reject";
      case UNANSWERED -> (roll >>> 28 & 1) == 0 ? "drop" : "deny";
    };
  }

  @Override
  public @Nullable String rule() {
    if ((roll >>> 29 & 7) == 0) {
      return null;
    }
    String[] names = action().equals("allow") ? PERMITS : BLOCKS;
    return names[RULE_RANKS.rank(Dice.roll(roll, 0))];
  }

  private int port(boolean ofServer) {
    if (protocol == ICMP) {
      return ABSENT;
    }
    return ofServer ? port : 32_768 + (int) (roll & 0x7FFF);
  }

  private static String[] ruleNames(String prefix) {
    return IntStream.range(0, RULES).mapToObj(rank -> prefix + rank).toArray(String[]::new);
  }
}
