package org.muster.core.plan;

import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** One query in the series that answers a question, and what to ask after it. */
public sealed interface Pass {
  Plan plan();

  /** Answers the question without a hint. Whatever comes of it is final. */
  record Plain(Plan plan) implements Pass {}

  /**
   * Looks for a hint. Its answer is one column of integers, and is neither stored nor shown.
   *
   * @param next plans the pass that follows from those integers, whatever they are
   * @param plain what to ask if the scout gets no answer
   */
  record Scout(Plan plan, Function<List<Integer>, Pass> next, Plain plain) implements Pass {}

  /**
   * Answers the question with a hint, or fails as {@link Proofs#FAILED}.
   *
   * @param retry plans the pass that follows a failed proof
   * @param plain what to ask after any other failure, which the hint may have caused
   */
  record Hinted(Plan plan, Supplier<Pass> retry, Plain plain) implements Pass {}
}
