package org.muster.protocol.filter;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.FilterKind;
import org.muster.core.plan.FilterRole;
import org.muster.core.query.Contribution;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.protocol.ProtocolStack;
import org.muster.protocol.dataflow.engine.ContributionFilter;
import org.muster.protocol.dataflow.engine.Engine;

/**
 * One peer's part in leased filters. It has no messages of its own. Every query asks every site for
 * a contribution, so it learns all that it needs from the plans that pass through it to the engine.
 */
public final class LeasedFilters extends ContributionFilter {
  private final Loop loop;
  private final FilterWork work;
  private final Map<FilterKind, FilterSeries> series = new LinkedHashMap<>();
  private @Nullable ProtocolStack stack;

  public LeasedFilters(Loop loop, Engine engine, FilterWork work) {
    super(engine);
    this.loop = loop;
    this.work = work;
  }

  /** Must be called before the stack, whose engine this is, starts. */
  public void attachTo(ProtocolStack owner) {
    stack = owner;
  }

  /** The leases and amendments that a question asked here should use, for each kind with any. */
  public ImmutableMap<FilterKind, FilterRole.Use> offers() {
    ImmutableMap.Builder<FilterKind, FilterRole.Use> offers = ImmutableMap.builder();
    series.forEach((kind, each) -> each.offer().ifPresent(use -> offers.put(kind, use)));
    return offers.buildOrThrow();
  }

  @Override
  public Cancellable contribute(Query query, Consumer<Contribution> done) {
    FilterRole role = query.getPlan().getFilter();
    if (!role.hasKind() || !work.knows(role.getKind())) {
      return engine.contribute(query, done);
    }
    FilterSeries known = series.computeIfAbsent(role.getKind(), _ -> new FilterSeries(loop, work));
    String asker = query.getAskingSite();
    switch (role.getRoleCase()) {
      case REQUEST -> {
        known
            .lease(role.getRequest().getFailedLease())
            .ifPresent(lease -> lease.noteFailure(asker));
        countQuestion(role.getKind(), known);
      }
      case USE -> {
        role.getUse().getLeasesList().stream()
            .findFirst()
            .flatMap(known::lease)
            .ifPresent(newest -> newest.amend(asker, role.getUse().getDiscoveriesList()));
        known.retries.note(asker, role.getUse().getDiscoveriesCount() > 0);
        countQuestion(role.getKind(), known);
      }
      case BUILD -> {
        if (hasTurn(asker, role.getBuild().getTurn())
            && Turns.isRecent(Turns.at(query.getAsOfMillis()), loop.wallClock())) {
          return engine.contribute(query, keeping(known, query).andThen(done));
        }
      }
      case PUBLICATION -> {
        if (hasTurn(asker, role.getPublication().getTurn())) {
          known.published(asker, role);
        }
      }
      case ROLE_NOT_SET -> {}
    }
    return engine.contribute(query, done);
  }

  private static Consumer<Contribution> keeping(FilterSeries known, Query build) {
    return contribution -> {
      if (contribution.hasRows()) {
        known.reported(build, contribution.getRows());
      }
    };
  }

  private void countQuestion(FilterKind kind, FilterSeries known) {
    long turn = Turns.at(loop.wallClock());
    if (known.callsForBuild(turn) && hasTurn(stack().overlay().self(), turn)) {
      new Builds(loop, stack(), work).start(kind, turn);
    }
  }

  private boolean hasTurn(String member, long turn) {
    return Turns.isRecent(turn, loop.wallClock())
        && Turns.builderOf(turn, stack().overlay().roster()).equals(member);
  }

  private ProtocolStack stack() {
    return requireNonNull(stack, "It has not been attached to a stack");
  }
}
