package org.muster.runtime.transport;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.InetAddress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.muster.core.memory.HeapAccounts;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;
import org.muster.core.runtime.Cancellable;
import org.muster.core.transport.Frame;
import org.muster.core.transport.Transport;
import org.muster.runtime.loop.NettyLoop;

/** One peer's links. Methods must be called on its loop unless they say otherwise. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty tells the handlers of every failure.
public final class NettyTransport implements Transport, AutoCloseable {
  private static final long REVIEW_GAP_MILLIS = 1_000;

  private final NettyLoop loop;
  private final Credentials credentials;
  private final LinkSettings settings;
  private final HostNames names;
  private final Run run;
  private final LinkedRuns linkedRuns = new LinkedRuns();
  private final Handshaker handshaker;
  private final OwnAddress ownAddress;
  private final Uplink uplink;
  private final MemoryAccount reassembly = Reassembler.budgetOn(HeapAccounts.OF_THIS_PROCESS);
  private final Map<String, Link> links = new HashMap<>();
  private final Link.Owner owner = new LinkEvents();
  private final Traffic ofClosedLinks = new Traffic();
  private final Listener listener;
  private @Nullable Receiver receiver;
  private Supplier<List<String>> neighbours = List::of;
  private Supplier<Claim.Builder> disk = Claim::newBuilder;
  private Consumer<String> yielded = _ -> {};
  private Runnable displaced = () -> {};
  private Consumer<String> connected = _ -> {};
  private boolean isLeaving;
  private boolean closed;
  private boolean reviewIsDue;
  private long reviewedAt = -REVIEW_GAP_MILLIS;
  private long dialsAccepted;

  private NettyTransport(NettyLoop loop, Tls tls, Credentials credentials, LinkSettings settings)
      throws IOException {
    this.loop = loop;
    this.credentials = credentials;
    this.settings = settings;
    names = new HostNames(loop, InetAddress::getByName);
    run = new Run(loop, credentials, this::position);
    handshaker = new Handshaker(loop, tls, credentials, run.number(), settings.handshakeMillis());
    ownAddress = new OwnAddress(loop, names, handshaker, settings, run.number());
    uplink = new Uplink(loop, settings.uplinkMegabits(), HeapAccounts.OF_THIS_PROCESS);
    listener = new Listener(loop, handshaker, settings, this::accept);
  }

  /**
   * Binds the peer's port. Blocks, so it must not be called on a loop.
   *
   * @throws java.net.BindException if the port is taken, or the address is not this machine's
   */
  public static NettyTransport listen(
      NettyLoop loop, Tls tls, Credentials credentials, LinkSettings settings) throws IOException {
    return new NettyTransport(loop, tls, credentials, settings);
  }

  @Override
  public void start(Receiver events) {
    receiver = events;
    credentials.directory().onChange(() -> loop.execute(this::reviewLinksSoon));
    listener.open();
    retireIdleLinks();
  }

  /**
   * Prepares for a contest with another process that has this site's key. The transport closes if
   * it loses one.
   *
   * @param neighbours the members whose links count in it
   * @param disk gives what a claim says of this peer's disk
   * @param yielded is then given the member that reached both
   */
  public void yieldToTwin(
      Supplier<List<String>> neighbours, Supplier<Claim.Builder> disk, Consumer<String> yielded) {
    this.disk = disk;
    this.neighbours = neighbours;
    this.yielded = yielded;
  }

  /** Has the task run when a member says that a twin had this peer's place for a while. */
  public void afterDisplacement(Runnable task) {
    displaced = task;
  }

  /** Tells the task the member at each new connection, before any frame of it is delivered. */
  public void afterConnecting(Consumer<String> task) {
    connected = task;
  }

  /**
   * Gives up this run's claim to the site, while its links serve the last questions. A successor
   * would otherwise yield to it, and the site be left without a peer.
   */
  public void beginLeaving() {
    isLeaving = true;
  }

  private Claim.Builder position() {
    return disk.get()
        .setNeighbours(linkedNeighbours())
        .setGeneration(credentials.roster().generationOf(credentials.site()))
        .setPlacement(credentials.roster().placementOf(credentials.site()))
        .setAddressLeadsToTwin(ownAddress.leadsToTwin());
  }

  private int linkedNeighbours() {
    return (int)
        neighbours.get().stream()
            .map(links::get)
            .filter(link -> link != null && link.isKept())
            .count();
  }

  @Override
  public OptionalLong run() {
    return OptionalLong.of(run.number());
  }

  @Override
  public boolean keepsToAnotherRun(String site, long run) {
    Link link = links.get(site);
    return link != null && link.keepsToOtherThan(run);
  }

  @Override
  public Cancellable send(String site, Frame frame, long order, Runnable left) {
    if (closed) {
      loop.execute(left);
      return Cancellable.NOTHING;
    }
    Link link = linkTo(site);
    link.want();
    if (!uplink.offer(link, frame, order, left)) {
      link.traffic().framesDropped++;
      handshaker.warn("No room for " + frame.getSerializedSize() + " more bytes to " + site);
      loop.execute(left);
      if (order != URGENT) {
        loop.execute(() -> requireNonNull(receiver).dropped(site));
      }
    }
    if (link.needsDial()) {
      dial(link);
    }
    return () -> uplink.withdraw(link, frame);
  }

  @Override
  public long backlogMillis() {
    return uplink.backlogMillis();
  }

  @Override
  public void disconnect(String site) {
    Link link = links.get(site);
    if (link != null && !link.keepOnlyHandshake()) {
      remove(link);
    }
  }

  @Override
  public boolean isAcknowledged(String site) {
    Link link = links.get(site);
    return link != null && link.isAcknowledged();
  }

  @Override
  public boolean isBackingOff(String site) {
    Link link = links.get(site);
    return link != null && link.isBackingOff();
  }

  @Override
  public void identify(String address, Consumer<String> answered) {
    Consumer<AuthenticatedSocket> done =
        authenticated -> {
          adopt(authenticated);
          loop.execute(() -> answered.accept(authenticated.member().site()));
        };
    new Dial(loop, names, handshaker, settings, null, result -> result.ifPresent(done))
        .start(address);
  }

  public List<LinkReport> links() {
    return links.values().stream().flatMap(link -> link.report().stream()).toList();
  }

  @Override
  public long dialsAccepted() {
    return dialsAccepted;
  }

  @Override
  public boolean isBeingDialled() {
    return listener.hasStrangers();
  }

  /** Returns the traffic since the peer started. */
  public Traffic totals() {
    Traffic totals = new Traffic().add(ofClosedLinks);
    links.values().forEach(link -> totals.add(link.traffic()));
    return totals;
  }

  /**
   * Closes the port and all links. It may be called from any thread. Off the loop, it waits a
   * moment for the port to be free.
   */
  @Override
  public void close() {
    if (loop.eventLoop().inEventLoop()) {
      closed = true;
      listener.close();
      for (Link link : List.copyOf(links.values())) {
        uplink.writeLastWords(link);
        remove(link);
      }
    } else if (!loop.eventLoop().isShuttingDown()) {
      CompletableFuture.runAsync(this::close, loop.eventLoop())
          .completeOnTimeout(null, 2, TimeUnit.SECONDS)
          .join();
    }
  }

  private Link linkTo(String site) {
    Link link = links.get(site);
    if (link == null) {
      link = new Link(credentials.site(), site, owner, uplink, loop);
      links.put(site, link);
    }
    return link;
  }

  private void remove(Link link) {
    links.remove(link.site());
    link.close();
    ofClosedLinks.add(link.traffic());
  }

  private void dial(Link link) {
    Consumer<Optional<AuthenticatedSocket>> done =
        result ->
            result.ifPresentOrElse(
                authenticated -> {
                  link.dialSucceeded();
                  adopt(authenticated);
                },
                link::dialFailed);
    Dial dial = new Dial(loop, names, handshaker, settings, link.site(), done);
    link.dialling(dial);
    credentials
        .roster()
        .find(link.site())
        .map(Member::address)
        .ifPresentOrElse(dial::start, dial::failSoon);
  }

  private void accept(AuthenticatedSocket authenticated) {
    if (authenticated.member().site().equals(credentials.site())) {
      // The hello has told the dialler's OwnAddress which run is here.
      authenticated.channel().close();
      return;
    }
    dialsAccepted++;
    adopt(authenticated);
  }

  private void adopt(AuthenticatedSocket authenticated) {
    if (closed) {
      authenticated.channel().close();
      return;
    }
    String site = authenticated.member().site();
    Link known = links.get(site);
    if (known != null && !known.wasProvedBy(authenticated.member())) {
      owner.finished(known, true);
    }
    Link link = linkTo(site);
    Connection connection = new Connection(link, authenticated, new Reassembler(reassembly), loop);
    settings.shaper().attach(loop, authenticated.channel(), site, connection);
    authenticated.channel().pipeline().addLast(connection);
    if (link.offer(connection)) {
      loop.run(() -> requireNonNull(receiver).connected(site));
    }
    settings.descriptors().countUntilClosed(authenticated.channel());
    if (settings.descriptors().areOverdrawn()) {
      retireLeastUsedBut(site);
    }
  }

  /** Two go for the one that came, since the process's other peers may have none to spare. */
  private void retireLeastUsedBut(String site) {
    links.values().stream()
        .filter(link -> !link.site().equals(site) && owner.canSpare(link))
        .sorted(Comparator.comparingLong(link -> link.idleSince().orElseThrow()))
        .limit(2)
        .toList()
        .forEach(Link::retire);
  }

  /**
   * Schedules a review of the links. It is delayed because roster changes come in bursts, and each
   * review looks at every link.
   */
  private void reviewLinksSoon() {
    if (!reviewIsDue) {
      reviewIsDue = true;
      loop.schedule(
          Math.max(0, reviewedAt + REVIEW_GAP_MILLIS - loop.now()), this::closeLinksOfDeparted);
    }
  }

  /**
   * Closes the links to sites that have departed. It also closes those that were proved with a
   * replaced key, which may have been stolen.
   */
  private void closeLinksOfDeparted() {
    reviewIsDue = false;
    reviewedAt = loop.now();
    Roster roster = credentials.roster();
    for (Link link : List.copyOf(links.values())) {
      if (!roster.find(link.site()).map(link::wasProvedBy).orElse(false)) {
        // A site that resigns should still get the acknowledgement of its resignation.
        uplink.writeLastWords(link);
        owner.finished(link, true);
      }
    }
  }

  private void retireIdleLinks() {
    if (!closed) {
      loop.schedule(settings.idleMillis() / 10, this::retireIdleLinks);
      long time = loop.now() - settings.idleMillis();
      List.copyOf(links.values()).forEach(link -> link.retireIfUnusedSince(time));
    }
  }

  private final class LinkEvents implements Link.Owner {
    @Override
    public void read(Link link, @Nullable Frame frame) {
      Receiver events = requireNonNull(receiver);
      if (frame == null) {
        loop.run(() -> events.heard(link.site()));
      } else {
        link.traffic().framesReceived++;
        loop.run(() -> events.received(link.site(), frame));
      }
    }

    @Override
    public void taken(Connection connection) {
      loop.run(() -> connected.accept(connection.authenticated().member().site()));
      if (linkedRuns.add(connection.authenticated().member().site(), connection.run())) {
        connection.say(Contest.newBuilder().setWasDisplaced(true).build());
      }
    }

    @Override
    public void summoned(Connection member, Contest message) {
      String site = member.authenticated().member().site();
      if (message.hasSummons()) {
        member.say(run.challenge(site));
        ownAddress.look();
      } else if (message.hasWasDisplaced()) {
        loop.run(displaced);
      } else {
        ownAddress.afterLook(site, () -> contend(member, message));
      }
    }

    private void contend(Connection member, Contest message) {
      String site = member.authenticated().member().site();
      if (closed) {
        return;
      }
      if (message.hasTwinsChallenge() && !isLeaving) {
        member.say(run.claim(message));
      } else if (message.hasTwinsClaim() && run.mustYieldTo(message.getTwinsClaim(), site)) {
        close();
        yielded.accept(site);
      }
    }

    @Override
    public void finished(Link link, boolean broken) {
      if (isCurrent(link)) {
        remove(link);
        if (broken) {
          loop.run(() -> requireNonNull(receiver).broken(link.site()));
        }
      }
    }

    @Override
    public boolean canSpare(Link link) {
      return link.idleSince().isPresent()
          && !neighbours.get().contains(link.site())
          && canBeDialled(link.site())
          && canBeDialled(credentials.site());
    }

    private boolean canBeDialled(String site) {
      return credentials.roster().find(site).filter(member -> !member.outboundOnly()).isPresent();
    }

    private boolean isCurrent(Link link) {
      return links.get(link.site()) == link;
    }
  }
}
