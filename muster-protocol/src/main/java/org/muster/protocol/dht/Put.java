package org.muster.protocol.dht;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterables;
import com.google.protobuf.MessageLite;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.protocol.overlay.FailureDetector;
import org.muster.protocol.overlay.Procedure;
import org.muster.protocol.overlay.Session;
import org.slf4j.LoggerFactory;

/**
 * An item that is kept at a live owner of its key. This is the failover of every role in a query.
 *
 * <p>When no {@link Holder} is live, the item is put at the next owner. Earlier holders keep it,
 * since a suspicion may be wrong, so it is up to the listener to take one holder's results.
 *
 * <p>A failover runs from {@code HolderListener.silent} through {@link #review} to {@code
 * addHolder}. The <em>last resort</em> is a site that gets the item only if no other owner can. In
 * a query it is the asking peer.
 */
public final class Put<Q extends MessageLite, R extends MessageLite> implements Cancellable {
  /**
   * How long before a site that declined the item may be offered it again. It may only have been
   * starting, as a whole cell can at once.
   */
  private static final long ASK_AGAIN_MILLIS = 200;

  /** How many suspected owners are dialled afresh when no other is left. */
  private static final int SECOND_LOOKS = 3;

  private static final int MOST_PROBED = 256;

  /** Supplies the item, and hears from its holders. */
  public interface Listener<Q, R> {
    /** The item as that holder should have it now. */
    Q itemFor(Holder holder);

    void reported(Holder holder, R report);

    /**
     * The holder's last reply. Its site may be given the item again, when all others have had their
     * turn, unless it is {@link #dismiss dismissed}.
     */
    void replied(Holder holder, R reply);

    /**
     * A holder has ended or changed its state, or the redialling of a suspected owner has ended.
     */
    void changed();

    /** How long a holder that has stalled just now still counts as live. */
    default long patienceWith(Holder holder) {
      return 0;
    }

    /** Whether the item has done its job, as things stand. A lost holder is then not replaced. */
    default boolean hasServed() {
      return false;
    }
  }

  private final Dht dht;
  private final Loop loop;
  private final FailureDetector detector;
  private final Key key;
  private final Procedure<Q, R> namespace;
  private final long order;
  private final @Nullable String lastResort;
  private final Listener<Q, R> listener;
  private final Map<Holder, Session<Q>> sessions = new LinkedHashMap<>();
  private final Map<String, Long> declinedAt = new LinkedHashMap<>();
  private final Set<String> dismissed = new HashSet<>();
  private final Set<String> hasForgotten = new HashSet<>();
  private Predicate<String> isAvoided = _ -> false;
  private String lastLoss = "none";
  private int appointed;

  private boolean lookedAgain;
  private int openLooks;
  private boolean cancelled;

  Put(
      Dht dht,
      Key key,
      Procedure<Q, R> namespace,
      long order,
      @Nullable String lastResort,
      Listener<Q, R> listener) {
    this.dht = dht;
    this.loop = dht.overlay().loop();
    this.detector = dht.overlay().detector();
    this.key = key;
    this.namespace = namespace;
    this.order = order;
    this.lastResort = lastResort;
    this.listener = listener;
  }

  /** The holders that have not ended, oldest first. */
  public List<Holder> holders() {
    return List.copyOf(sessions.keySet());
  }

  public boolean isHeld() {
    return sessions.keySet().stream().anyMatch(Holder::isLive);
  }

  /** Whether there is more than one live holder. */
  public boolean hasBackup() {
    return sessions.keySet().stream().filter(Holder::isLive).count() > 1;
  }

  /** Whether there is no live holder, and some suspected owners are being dialled again. */
  public boolean isSeeking() {
    return !isHeld() && openLooks > 0;
  }

  /** How many holders there have been. */
  public int appointed() {
    return appointed;
  }

  /**
   * Finds a holder unless there is a live one. The last resort does not count as one, so the search
   * goes on while it holds the item. Call this at the start, and then now and then.
   */
  public void review() {
    if (cancelled
        || isHeldByAnother()
        || listener.hasServed()
        || (addHolder("failover", _ -> true) && isHeldByAnother())) {
      return;
    }

    if (!lookedAgain) {
      // A whole cell is too much to leave out on a suspicion that may be seconds old.
      lookedAgain = true;
      for (String owner : Iterables.limit(dht.owners(key), MOST_PROBED)) {
        if (openLooks < SECOND_LOOKS && detector.takeSecondLook(owner, this::lookEnded)) {
          openLooks++;
        }
      }
    }
  }

  /** Puts the item at one more owner, beside the live ones. Says whether there was one to take. */
  public boolean backUp() {
    return !cancelled && addHolder("backup", _ -> true);
  }

  /** Like {@link #backUp}, but never puts the item at the last resort. */
  public boolean backUpAtAnother() {
    return !cancelled && addHolder("backup", site -> !site.equals(lastResort));
  }

  /** Sends each holder its item again, if that has changed. Renewals need no call. */
  public void update() {
    sessions.forEach((holder, session) -> session.update(listener.itemFor(holder)));
  }

  /** Takes the item from a holder that is no longer needed. Its site may be given it again. */
  public void release(Holder holder) {
    holder.state = Holder.State.ENDED;
    Session<Q> session = sessions.remove(holder);
    if (session != null) {
      session.cancel();
    }
  }

  /** Takes the item from a holder whose site may be given it again once the others have had it. */
  public void decline(Holder holder) {
    declinedAt.put(holder.site(), loop.now());
    release(holder);
    changed();
  }

  /** Gives the item to such a site only when no other owner is left that has not had it. */
  public void avoid(Predicate<String> sites) {
    isAvoided = sites;
  }

  /** Never gives the item to that site. */
  public void exclude(String site) {
    dismissed.add(site);
  }

  /** Takes the item from a holder, and never gives it to that site again. */
  public void dismiss(Holder holder) {
    lastLoss = "dismissed";
    exclude(holder.site());
    release(holder);
    changed();
  }

  @Override
  public void cancel() {
    cancelled = true;
    holders().forEach(this::release);
  }

  private boolean isHeldByAnother() {
    return sessions.keySet().stream()
        .anyMatch(holder -> holder.isLive() && !holder.site().equals(lastResort));
  }

  private boolean addHolder(String cause, Predicate<String> isAllowed) {
    if (appointed > 0) {
      // Failures come together. Probing the successors now keeps their timeouts from adding up.
      int probed = (int) Math.min(MOST_PROBED, 1L << Math.min(2 * appointed - 1, Integer.SIZE));
      FluentIterable.from(dht.owners(key))
          .filter(site -> isUntried(site) && !detector.suspects(site))
          .limit(probed)
          .forEach(site -> detector.check(site, 0));
    }
    Optional<String> best =
        dht.choose(key, site -> isUntried(site) && !isAvoided.test(site))
            .or(() -> dht.choose(key, this::isUntried))
            .or(
                () ->
                    dht.choose(
                        key,
                        site ->
                            isFree(site) && !declinedAt.containsKey(site) && isAllowed.test(site)))
            .or(() -> firstToHaveDeclined(isAllowed));
    best.ifPresent(
        site -> {
          if (appointed++ > 0) {
            LoggerFactory.getLogger(Put.class)
                .info(
                    "event={} site={} role={} cell={} to={} attempt={} earlier={} last_loss={}",
                    cause,
                    dht.overlay().self(),
                    namespace.name(),
                    key.cell(),
                    site,
                    appointed,
                    sessions.keySet().stream().map(Holder::site).toList(),
                    lastLoss);
          }
          Holder holder = new Holder(site, loop.random().nextLong(), loop.now());
          sessions.put(
              holder,
              dht.put(
                  site, namespace, listener.itemFor(holder), order, new HolderListener(holder)));
        });
    return best.isPresent();
  }

  private boolean isUntried(String site) {
    return isFree(site) && !declinedAt.containsKey(site) && !site.equals(lastResort);
  }

  private boolean isFree(String site) {
    return !dismissed.contains(site)
        && sessions.keySet().stream().noneMatch(holder -> holder.site().equals(site));
  }

  private Optional<String> firstToHaveDeclined(Predicate<String> isAllowed) {
    return declinedAt.entrySet().stream()
        .filter(declined -> declined.getValue() <= loop.now() - ASK_AGAIN_MILLIS)
        .sorted(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .filter(site -> isFree(site) && isAllowed.test(site) && !detector.suspects(site))
        .findFirst();
  }

  private void lookEnded() {
    openLooks--;
    changed();
  }

  private void changed() {
    if (!cancelled) {
      review();
      listener.changed();
    }
  }

  /** Turns what one session hears into its holder's state. */
  private final class HolderListener implements Session.Listener<R> {
    private final Holder holder;
    private Cancellable waiting = Cancellable.NOTHING;

    HolderListener(Holder holder) {
      this.holder = holder;
    }

    @Override
    public void reported(R report) {
      listener.reported(holder, report);
    }

    @Override
    public void replied(R reply) {
      lastLoss = "resigned";
      release(holder);
      declinedAt.put(holder.site(), loop.now());
      listener.replied(holder, reply);
      changed();
    }

    @Override
    public void forgotten() {
      lastLoss = "forgot";
      // The first time may be a lost frame or a restart, so the site may get the item again at
      // once. After that it waits until the other owners have had their turn.
      if (hasForgotten.add(holder.site())) {
        release(holder);
        changed();
      } else {
        decline(holder);
      }
    }

    @Override
    public void silent() {
      boolean isStalled = detector.isAcknowledged(holder.site());
      long millis =
          Math.min(
              listener.patienceWith(holder), detector.mayBeBusyUntil(holder.site()) - loop.now());
      waiting.cancel();
      if (isStalled && holder.isLive() && millis > 0) {
        waiting = loop.schedule(millis, () -> lose("stalled"));
      } else {
        lose(isStalled ? "stalled" : "unreachable");
      }
    }

    private void lose(String how) {
      if (holder.state != Holder.State.ENDED) {
        lastLoss = how;
        holder.state = Holder.State.SILENT;
        changed();
      }
    }

    @Override
    public void back() {
      waiting.cancel();
      holder.state = Holder.State.LIVE;
      changed();
    }
  }
}
