package org.muster.runtime.transport;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.muster.core.roster.Member;
import org.muster.core.runtime.Loop;
import org.muster.core.transport.Frame;

/**
 * The queue and the connections that a peer has for one other site.
 *
 * <p>There may be several connections for a while, as when both ends dial at once. The link reads
 * from all and writes to one. It retires the others, and a connection closes only when both ends
 * have retired it, so nothing is lost even if the two ends choose differently.
 *
 * <p>They all lead to one run of the site. A connection of another run waits at a {@link Fence}.
 */
final class Link {
  /** What a link needs of the transport that holds it. */
  interface Owner {
    /** Delivers a frame. The frame is null if only part of one has arrived. */
    void read(Link link, @Nullable Frame frame);

    /** Reports a connection that the link takes, before anything is written to it. */
    void taken(Connection connection);

    /** Delivers a message of a member that has reached a twin of this peer. */
    void summoned(Connection member, Contest message);

    /** Reports that the link has no connection, dial or frame left, and can be discarded. */
    void finished(Link link, boolean broken);

    /**
     * Whether the link is idle, leads to no neighbour, and could be dialled again by either end.
     */
    boolean canSpare(Link link);
  }

  private static final int MAX_CONNECTIONS = 3;
  private static final long SIMULTANEOUS_MILLIS = 1_000;

  /** One repeat is a lost packet. With more, the run has stopped answering, and is not summoned. */
  private static final int UNANSWERED_REPEATS = 2;

  private final String site;
  private final boolean ownDialWins;
  private final Owner owner;
  private final Uplink uplink;
  private final Loop loop;
  private final Outbox outbox = new Outbox();
  private final Traffic traffic = new Traffic();
  private final List<Connection> connections = new ArrayList<>(1);
  private @Nullable Connection writer;
  private @Nullable Dial dial;
  private @Nullable Fence fence;
  private boolean isKept;
  private boolean wanted = true;

  Link(String self, String site, Owner owner, Uplink uplink, Loop loop) {
    this.site = site;
    this.ownDialWins = self.compareTo(site) < 0;
    this.owner = owner;
    this.uplink = uplink;
    this.loop = loop;
  }

  String site() {
    return site;
  }

  Outbox outbox() {
    return outbox;
  }

  Traffic traffic() {
    return traffic;
  }

  Optional<LinkReport> report() {
    long ownOrigin = loop.wallClock() - loop.now();
    return Optional.ofNullable(writer)
        .map(Connection::authenticated)
        .map(
            authenticated ->
                new LinkReport(
                    site, authenticated.clockOriginMillis() - ownOrigin, authenticated.release()));
  }

  /** Whether the other end keeps to this run. It sends no frame to one that waits at its fence. */
  boolean isKept() {
    return isKept;
  }

  boolean needsDial() {
    return writer == null && dial == null;
  }

  void dialling(Dial attempt) {
    dial = attempt;
  }

  void want() {
    wanted = true;
  }

  /**
   * Drops the frames but goes on with a handshake that is under way, if that is all there is. A
   * busy peer would otherwise work through one abandoned handshake after another, and finish none.
   */
  boolean keepOnlyHandshake() {
    if (dial == null || !dial.isHandshaking() || !connections.isEmpty()) {
      return false;
    }
    wanted = false;
    uplink.dropQueued(this);
    return true;
  }

  void dialSucceeded() {
    dial = null;
  }

  void dialFailed() {
    dial = null;
    if (writer == null) {
      owner.finished(this, wanted);
    }
  }

  /** Whether the link leads to a run of the site that can be told from this one. */
  boolean keepsToOtherThan(long run) {
    return writer != null && writer.run() != run;
  }

  /** Returns false if the connection must wait, because another run of its site has the link. */
  boolean offer(Connection connection) {
    if (!keepsToOtherThan(connection.run()) || writer().retransmissions() >= UNANSWERED_REPEATS) {
      add(connection);
      return true;
    }
    if (fence == null) {
      fence = new Fence(loop, writer(), this::closeFence);
    }
    fence.hold(connection);
    return false;
  }

  private void closeFence() {
    if (fence != null) {
      fence.close();
      fence = null;
    }
  }

  private void closeConnections() {
    closeFence();
    writer = null;
    connections.forEach(Connection::close);
    connections.clear();
  }

  void add(Connection connection) {
    if (connections.stream().anyMatch(other -> other.run() != connection.run())) {
      closeConnections();
    }
    owner.taken(connection);
    traffic.connections++;
    connections.add(connection);
    Connection before = writer;
    isKept &= before != null && areSimultaneous(before, connection);
    if (before != null && keeps(before, connection)) {
      connection.retire();
    } else {
      writer = connection;
      outbox.rewind();
      if (before != null) {
        // A fence would take the end of the retired connection for the end of its run.
        closeFence();
        before.retire();
      }
      wake();
    }
    if (connections.size() > MAX_CONNECTIONS) {
      connections.get(connections.getFirst() == writer ? 1 : 0).ended();
    }
  }

  /**
   * Returns whether to keep the older of two connections. If both ends dialled at once, both keep
   * the one that was dialled by the site that is first in the alphabet. Otherwise the newer
   * connection wins: the other end would not have dialled if it still had the older.
   */
  private boolean keeps(Connection older, Connection newer) {
    return areSimultaneous(older, newer)
        && older.authenticated().dialled() == ownDialWins
        && newer.authenticated().dialled() != ownDialWins;
  }

  private static boolean areSimultaneous(Connection older, Connection newer) {
    return older.establishedAt() + SIMULTANEOUS_MILLIS >= newer.authenticated().startedAt();
  }

  void lost(Connection connection, boolean retired) {
    if (fence != null && fence.holds(connection)) {
      fence.dropSecond();
      return;
    }
    connections.remove(connection);
    if (connection == writer) {
      writer = null;
      outbox.rewind();
    }
    if (fence != null && fence.protects(connection)) {
      Fence opened = fence;
      fence = null;
      opened.openInto(this);
    }
    if (needsDial() && (!retired || connections.isEmpty())) {
      owner.finished(this, !retired);
    }
  }

  void read(Connection from, @Nullable Frame frame) {
    if (fence != null) {
      fence.read(from, frame);
    }
    if (connections.contains(from)) {
      isKept |= frame != null;
      owner.read(this, frame);
    }
  }

  void contested(Connection from, Contest message) {
    if (!message.hasChallenge() && !message.hasClaim()) {
      owner.summoned(from, message);
    } else if (fence != null) {
      fence.pass(from, message);
    }
  }

  boolean canWrite() {
    return writer != null && !outbox.isEmpty() && writer.channel().isWritable();
  }

  boolean isAcknowledged() {
    return writer == null ? dial != null && dial.isAcknowledged() : writer.isAcknowledged();
  }

  boolean isBackingOff() {
    return writer != null && writer.retransmissions() > 0;
  }

  Connection writer() {
    return requireNonNull(writer);
  }

  void flush() {
    if (writer != null) {
      writer.flush();
    }
  }

  void wake() {
    uplink.wake(this);
  }

  /** Whether every connection was proved with the key that the member has now. */
  boolean wasProvedBy(Member member) {
    return connections.stream()
        .allMatch(
            connection ->
                connection.authenticated().member().publicKey().equals(member.publicKey()));
  }

  /** When the link was last used. It is empty unless closing the link would interrupt nothing. */
  OptionalLong idleSince() {
    return writer != null && outbox.isEmpty() && fence == null
        ? OptionalLong.of(writer.usedAt())
        : OptionalLong.empty();
  }

  void retire() {
    Connection retired = writer();
    writer = null;
    retired.retire();
  }

  /** The other end wants the socket back, and would otherwise wait until it has long been idle. */
  void retiredThere(Connection connection) {
    if (connection == writer && connections.size() == 1 && owner.canSpare(this)) {
      retire();
    }
  }

  void retireIfUnusedSince(long time) {
    for (Connection connection : List.copyOf(connections)) {
      if (connection.usedAt() >= time) {
        continue;
      }
      if (connection == writer && outbox.isEmpty()) {
        retire();
      } else {
        // The connection was retired long ago with no answer, or it is stuck and takes no frames.
        connection.ended();
      }
    }
  }

  void close() {
    if (dial != null) {
      dial.cancel();
      dial = null;
    }
    closeConnections();
    uplink.dropQueued(this);
  }
}
