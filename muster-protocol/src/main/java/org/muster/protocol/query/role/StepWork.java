package org.muster.protocol.query.role;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.muster.core.execution.Computed;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.core.query.Layout;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.query.wire.Topology;

/** The engine's work for a step, which its holder and its checker must ask for in the same way. */
public record StepWork(Context context, Query query, Layout layout) {
  /** Deals a seal's merged rows into its blocks. It may give them before it returns. */
  public Cancellable deal(Bundle merged, Consumer<Computed<List<Bundle>>> done) {
    Consumer<Computed<List<Bundle>>> dealt = onlyReceived(0, done);
    if (layout.getPartitions() > 1) {
      return context.engine().split(query, merged, layout, dealt);
    }
    dealt.accept(new Computed.Value<>(List.of(merged)));
    return Cancellable.NOTHING;
  }

  public Cancellable reduce(int stage, List<Bundle> blocks, Consumer<Computed<List<Bundle>>> done) {
    return withLists(
        full -> context.engine().reduce(full, stage, blocks, layout, onlyReceived(stage, done)),
        done);
  }

  public Cancellable finish(List<Bundle> blocks, Consumer<Computed<ByteString>> done) {
    return withLists(full -> context.engine().finish(full, blocks, done), done);
  }

  /** An answer's rows in the form of a block, so that they can be pushed. */
  public static Bundle blockOf(ByteString rows) {
    return Bundle.newBuilder().addBatches(Batch.newBuilder().setData(rows)).build();
  }

  private Consumer<Computed<List<Bundle>>> onlyReceived(
      int stage, Consumer<Computed<List<Bundle>>> done) {
    int receivers = new Topology(query.getPlan(), layout.getPartitions()).receivers(stage);
    return all -> done.accept(all.map(blocks -> blocks.subList(0, receivers)));
  }

  private <T> Cancellable withLists(Function<Query, Cancellable> step, Consumer<Computed<T>> done) {
    Computed<T> unavailable = new Computed.PeerFault<>("It could not get the question's lists.");
    return context.lists().withContents(query, step, () -> done.accept(unavailable));
  }
}
