package org.muster.site.policy;

import java.util.function.Consumer;
import org.muster.core.query.Contribution;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.protocol.dataflow.contributor.ContributionFilter;
import org.muster.protocol.dataflow.seams.Engine;

/**
 * An engine whose contributions obey the site's policy. Its other steps work on rows that other
 * sites have already released, and pass straight through.
 */
public final class GuardedEngine extends ContributionFilter {
  /** Runs a plan on the site's logs. */
  public interface Scanner {
    /**
     * Computes this site's part of a query.
     *
     * @param started called on any thread, when the work has left the queue
     */
    Cancellable contribute(Query query, Runnable started, Consumer<Contribution> done);
  }

  private final Loop loop;

  private final Scanner scanner;
  private final Policy policy;
  private final Bookkeeper books;

  public GuardedEngine(Loop loop, Engine engine, Scanner scanner, Policy policy, Bookkeeper books) {
    super(engine);
    this.loop = loop;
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
}
