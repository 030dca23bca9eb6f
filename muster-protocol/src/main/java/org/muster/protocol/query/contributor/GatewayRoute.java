package org.muster.protocol.query.contributor;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.muster.core.query.Audience;
import org.muster.core.query.Precedence;
import org.muster.core.query.Query;
import org.muster.core.roster.Roster;
import org.muster.core.runtime.Scope;
import org.muster.protocol.dht.Key;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.query.role.Context;
import org.muster.protocol.query.role.Counters.Counter;
import org.muster.protocol.query.wire.DeltaGroup;
import org.muster.protocol.query.wire.GatewayRequest;
import org.muster.protocol.query.wire.Procedures;

/**
 * Sends this site's waiting contributions through one cell-mate, its {@link Gateway}, so that those
 * for different aggregators can be deltas of one another.
 *
 * <p>The gateway is not trusted. An aggregator ends its request only once it has rows that match
 * the site's signature. A contribution whose request is still open after a while is sent directly.
 * journal/gateway.md has the measurements.
 */
final class GatewayRoute {
  /** The site draws a new gateway this often, so that no member sees many of its contributions. */
  private static final long TERM_MILLIS = 4_000;

  /** How long the rows have to arrive, once this site's link has had the time to send them. */
  private static final long PATIENCE_MILLIS = 3_000;

  private static final long SHUNNED_MILLIS = 60_000;

  private final Context context;

  /** Those that have lately failed to deliver most of a group. */
  private final Set<String> shunned = new HashSet<>();

  private long slot;
  private long termEndsAt = Long.MIN_VALUE;

  GatewayRoute(Context context) {
    this.context = context;
  }

  /** The present gateway, which may carry this query's rows. */
  Optional<String> gatewayFor(Query query) {
    if (!context.policy().allowsGateways()) {
      return Optional.empty();
    }
    if (context.loop().now() >= termEndsAt) {
      termEndsAt = context.loop().now() + TERM_MILLIS;
      slot = context.loop().random().nextLong();
    }
    Roster roster = context.overlay().roster();
    Cells cells = Cells.of(roster);
    return context
        .dht()
        .choose(
            Key.inCell(cells.bits(), cells.cellOf(context.self()), slot),
            site ->
                !site.equals(context.self())
                    && !shunned.contains(site)
                    && roster.find(site).filter(Cells::isFast).isPresent()
                    && mayCarry(site, query));
  }

  boolean mayCarry(String gateway, Query query) {
    return !gateway.equals(query.getAskingSite())
        && Cells.areMates(gateway, context.self(), query.getCellBits())
        && !Audience.of(query).excludes(gateway, context.overlay().roster());
  }

  /**
   * Names the gateway in the audit log, and then sends it the group.
   *
   * @param queued runs once, when the link has been given the group or never will be
   * @param undelivered gets the contributions that must be sent directly after all
   */
  void send(
      String gateway,
      List<Delivery> group,
      DeltaGroup message,
      Runnable queued,
      Consumer<List<Delivery>> undelivered) {
    new Trip(gateway, group, message, queued, undelivered).start();
  }

  private final class Trip {
    private final String gateway;
    private final List<Delivery> group;
    private final DeltaGroup message;
    private final Consumer<List<Delivery>> undelivered;
    private final Scope scope = new Scope();

    /** Is cancelled when the link is free for the next group. */
    private final Scope logging = new Scope();

    private int unlogged;

    Trip(
        String gateway,
        List<Delivery> group,
        DeltaGroup message,
        Runnable queued,
        Consumer<List<Delivery>> undelivered) {
      this.gateway = gateway;
      this.group = group;
      this.message = message;
      this.undelivered = undelivered;
      unlogged = group.size();
      logging.add(() -> context.loop().execute(queued));
      scope.add(logging);
    }

    void start() {
      logging.add(context.loop().schedule(PATIENCE_MILLIS, this::giveUp));
      for (Delivery delivery : group) {
        delivery.whenCancelled(this::endIfDelivered);
        context.policy().forwarding(delivery.query(), List.of(gateway), this::logged);
      }
    }

    private void logged(boolean isOnDisk) {
      if (!isOnDisk) {
        giveUp();
      } else if (--unlogged == 0 && !scope.isCancelled()) {
        call();
        logging.cancel();
      }
    }

    private void call() {
      context.counters().add(Counter.CONTRIBUTIONS_AS_DELTAS, group.size() - 1);
      context.counters().add(Counter.CONTRIBUTIONS_THROUGH_GATEWAYS, group.size());
      long precedence = Precedence.of(group.getFirst().query());
      GatewayRequest request =
          GatewayRequest.newBuilder()
              .setGroup(message)
              .addAllAggregators(group.stream().map(Delivery::aggregator).toList())
              .setPrecedence(precedence)
              .build();
      scope.add(
          context.dht().call(gateway, Procedures.GATEWAY, request, precedence, _ -> failed()));
      for (int part = 0; part < group.size(); part++) {
        group.get(part).reportBlock(message.getParts(part).getBlock());
      }
      long patience = context.overlay().links().backlogMillis() + PATIENCE_MILLIS;
      scope.add(context.loop().schedule(patience, this::failed));
    }

    private void endIfDelivered() {
      if (open().isEmpty()) {
        scope.cancel();
      }
    }

    /** If only a few are left, their aggregators are the likelier cause. */
    private void failed() {
      if (2 * open().size() > group.size() && shunned.add(gateway)) {
        var _ = context.loop().schedule(SHUNNED_MILLIS, () -> shunned.remove(gateway));
      }
      giveUp();
    }

    private void giveUp() {
      if (!scope.isCancelled()) {
        scope.cancel();
        undelivered.accept(open());
      }
    }

    private List<Delivery> open() {
      return group.stream().filter(delivery -> !delivery.isCancelled()).toList();
    }
  }
}
