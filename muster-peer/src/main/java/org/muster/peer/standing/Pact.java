package org.muster.peer.standing;

import com.google.protobuf.ByteString;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import org.muster.peer.api.Questions;
import org.muster.peer.api.Questions.Question;
import org.muster.peer.api.Verdict;

/** What standing questions need from the running peer. Methods block. */
public interface Pact {
  /**
   * How a question ended, and what it cost.
   *
   * @param budgetShare the largest share of any hourly budget that it took from a site
   * @param members the size of the pact
   */
  record Result(Verdict verdict, double budgetShare, int members) {}

  /** Returns the name of this peer's site. */
  String site();

  boolean isReady();

  /**
   * Asks as {@link Questions#askAndStoreIf} does. An interrupt cancels the query. A local answer's
   * first page is shown to the test too, but is never stored, and costs nothing.
   */
  Result ask(Question question, Predicate<ByteString> isWorthStoring)
      throws InterruptedException, ExecutionException;
}
