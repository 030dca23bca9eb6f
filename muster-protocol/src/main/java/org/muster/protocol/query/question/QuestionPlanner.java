package org.muster.protocol.query.question;

import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.muster.core.plan.Pass;
import org.muster.core.query.Cautions;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.query.wire.QueryResult.Refused;

/**
 * Plans the passes of one question, away from the loop. Both methods are called on the loop and
 * return at once, and {@code done} runs on it later, unless the result is cancelled.
 *
 * <p>If a pass cannot be planned, the planner tells the client why and cancels the {@link Inquiry}.
 */
public interface QuestionPlanner {
  /** A pass, with what the sites and the answer are to be told about it. */
  record Planned(Pass pass, AnnouncedSize size, Cautions cautions) {}

  Cancellable planFirst(Consumer<Planned> done);

  /**
   * Plans a later pass.
   *
   * @param next may take long, so it must not be called on the loop
   * @param earlier the last pass's refusal, if it was refused. It is the client's reply if this
   *     pass is too expensive, since a pact in a better state could have answered with a hint
   */
  Cancellable planNext(Supplier<Pass> next, Optional<Refused> earlier, Consumer<Planned> done);
}
