package org.muster.policy;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import org.muster.dataflow.Computed;
import org.muster.dataflow.Engine;
import org.muster.query.Bundle;
import org.muster.query.Contribution;
import org.muster.query.Layout;
import org.muster.query.Query;
import org.muster.runtime.Cancellable;
import org.muster.runtime.Loop;

/**
 * An engine whose contributions obey the site's policy. Its other steps work on rows that other
 * sites have already released, and pass straight through.
 */
public final class GuardedEngine implements Engine {
  /** Runs a plan on the site's logs. */
  public interface Scanner {
    /**
     * @param started called on any thread, when the work has left the queue
     */
    Cancellable contribute(Query query, Runnable started, Consumer<Contribution> done);
  }

  private final Loop loop;
  private final Engine engine;
  private final Scanner scanner;
  private final Policy policy;
  private final Bookkeeper books;

  public GuardedEngine(Loop loop, Engine engine, Scanner scanner, Policy policy, Bookkeeper books) {
    this.loop = loop;
    this.engine = engine;
    this.scanner = scanner;
    this.policy = policy;
    this.books = books;
  }

  @Override
  public Cancellable contribute(Query query, Consumer<Contribution> done) {
    Examination examination = new Examination(loop, policy, books, query, done);
    examination.begin(scanner);
    return examination;
  }

  @Override
  public Cancellable merge(Query query, List<Bundle> bundles, Consumer<Computed<Bundle>> done) {
    return engine.merge(query, bundles, done);
  }

  @Override
  public Cancellable split(
      Query query, Bundle merged, Layout layout, Consumer<Computed<List<Bundle>>> done) {
    return engine.split(query, merged, layout, done);
  }

  @Override
  public Cancellable reduce(
      Query query,
      int stage,
      List<Bundle> slices,
      Layout layout,
      Consumer<Computed<List<Bundle>>> done) {
    return engine.reduce(query, stage, slices, layout, done);
  }

  @Override
  public Cancellable finish(Query query, List<Bundle> slices, Consumer<Computed<ByteString>> done) {
    return engine.finish(query, slices, done);
  }

  @Override
  public Cancellable count(Query query, Bundle contribution, Consumer<Computed<Bundle>> done) {
    return engine.count(query, contribution, done);
  }

  @Override
  public Cancellable sift(
      Query query, Bundle contribution, ByteString filter, Consumer<Computed<Bundle>> done) {
    return engine.sift(query, contribution, filter, done);
  }

  @Override
  public long backlogMillis() {
    return engine.backlogMillis();
  }
}
