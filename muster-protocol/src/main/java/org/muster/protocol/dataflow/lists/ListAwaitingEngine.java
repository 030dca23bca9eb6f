package org.muster.protocol.dataflow.lists;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.muster.core.plan.ListReference;
import org.muster.core.query.Bundle;
import org.muster.core.query.Contribution;
import org.muster.core.query.Layout;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.core.runtime.Scope;
import org.muster.protocol.dataflow.engine.Computed;
import org.muster.protocol.dataflow.engine.ContributionFilter;
import org.muster.protocol.dataflow.engine.Engine;

/**
 * An engine that runs a stage only once the query's lists are here, and passes them on in the
 * query. The role that calls it must {@linkplain ListStore#hold hold} them.
 */
public final class ListAwaitingEngine extends ContributionFilter {
  private static final String UNAVAILABLE = "It could not get the question's lists.";

  private final Loop loop;
  private final ListStore store;

  public ListAwaitingEngine(Loop loop, Engine engine, ListStore store) {
    super(engine);
    this.loop = loop;
    this.store = store;
  }

  @Override
  public Cancellable contribute(Query query, Consumer<Contribution> done) {
    return withLists(
        query, full -> engine.contribute(full, done), () -> done.accept(absence(query)));
  }

  @Override
  public Cancellable reduce(
      Query query,
      int stage,
      List<Bundle> blocks,
      Layout layout,
      Consumer<Computed<List<Bundle>>> done) {
    return withLists(
        query,
        full -> engine.reduce(full, stage, blocks, layout, done),
        () -> done.accept(new Computed.PeerFault<>(UNAVAILABLE)));
  }

  @Override
  public Cancellable finish(Query query, List<Bundle> blocks, Consumer<Computed<ByteString>> done) {
    return withLists(
        query,
        full -> engine.finish(full, blocks, done),
        () -> done.accept(new Computed.PeerFault<>(UNAVAILABLE)));
  }

  private Contribution absence(Query query) {
    boolean hadRoom = query.getPlan().getListsList().stream().allMatch(store::hasPlaceFor);
    return Contribution.newBuilder()
        .setAbsent(hadRoom ? MissingSite.Reason.FAILED : MissingSite.Reason.OVERLOADED)
        .build();
  }

  private Cancellable withLists(
      Query query, Function<Query, Cancellable> step, Runnable otherwise) {
    if (query.getPlan().getListsCount() == 0) {
      return step.apply(query);
    }
    Scope scope = new Scope();
    addNextList(query.toBuilder().clearListContents(), scope, step, otherwise);
    return scope;
  }

  private void addNextList(
      Query.Builder query, Scope scope, Function<Query, Cancellable> step, Runnable otherwise) {
    List<ListReference> lists = query.getPlan().getListsList();
    if (query.getListContentsCount() == lists.size()) {
      scope.add(step.apply(query.build()));
      return;
    }
    scope.add(
        store.await(
            ListName.of(lists.get(query.getListContentsCount())),
            content ->
                content.ifPresentOrElse(
                    found -> addNextList(query.addListContents(found), scope, step, otherwise),
                    () -> scope.add(loop.schedule(0, otherwise)))));
  }
}
