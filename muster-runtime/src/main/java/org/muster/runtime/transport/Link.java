package org.muster.runtime.transport;

import static java.util.Objects.requireNonNull;

import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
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
 */
final class Link {
  /** What a link needs of the transport that holds it. */
  interface Owner {
    /** Delivers a frame. The frame is null if only part of one has arrived. */
    void read(Link link, @Nullable Frame frame);

    /** Reports that the link has no connection, dial or frame left, and can be discarded. */
    void finished(Link link, boolean broken);
  }

  private static final int MAX_CONNECTIONS = 3;
  private static final long SIMULTANEOUS_MILLIS = 1_000;

  private final String site;
  private final boolean ownDialWins;
  private final Owner owner;
  private final Uplink uplink;
  private final Outbox outbox = new Outbox();
  private final Traffic traffic = new Traffic();
  private final List<Connection> connections = new ArrayList<>(1);
  private @Nullable Connection writer;
  private @Nullable Dial dial;
  private boolean wanted = true;

  Link(String self, String site, Owner owner, Uplink uplink) {
    this.site = site;
    this.ownDialWins = self.compareTo(site) < 0;
    this.owner = owner;
    this.uplink = uplink;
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

  Optional<LinkReport> report(Loop clock) {
    long ownOrigin = clock.wallClock() - clock.now();
    return Optional.ofNullable(writer)
        .map(Connection::authenticated)
        .map(
            authenticated ->
                new LinkReport(
                    site, authenticated.clockOriginMillis() - ownOrigin, authenticated.release()));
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

  void add(Connection connection) {
    traffic.connections++;
    connections.add(connection);
    Connection before = writer;
    if (before != null && keeps(before, connection)) {
      connection.retire();
    } else {
      writer = connection;
      outbox.rewind();
      if (before != null) {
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
    return older.establishedAt() + SIMULTANEOUS_MILLIS >= newer.authenticated().startedAt()
        && older.authenticated().dialled() == ownDialWins
        && newer.authenticated().dialled() != ownDialWins;
  }

  void lost(Connection connection, boolean retired) {
    connections.remove(connection);
    if (connection == writer) {
      writer = null;
      outbox.rewind();
    }
    if (needsDial() && (!retired || connections.isEmpty())) {
      owner.finished(this, !retired);
    }
  }

  void read(@Nullable Frame frame) {
    owner.read(this, frame);
  }

  boolean canWrite() {
    return writer != null && !outbox.isEmpty() && writer.channel().isWritable();
  }

  boolean isAcknowledged() {
    return tcpInfo().filter(tcp -> tcp.unacked() == 0 && tcp.backoff() == 0).isPresent();
  }

  boolean isBackingOff() {
    return tcpInfo().filter(tcp -> tcp.retransmits() > 0).isPresent();
  }

  private Optional<EpollTcpInfo> tcpInfo() {
    return writer != null
            && writer.channel() instanceof EpollSocketChannel socket
            && socket.isActive()
        ? Optional.of(socket.tcpInfo())
        : Optional.empty();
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

  void retireIfUnusedSince(long time) {
    for (Connection connection : List.copyOf(connections)) {
      if (connection.usedAt() >= time) {
        continue;
      }
      if (connection == writer && outbox.isEmpty()) {
        writer = null;
        connection.retire();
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
    writer = null;
    connections.forEach(Connection::close);
    connections.clear();
    uplink.dropQueued(this);
  }
}
