package org.muster.protocol.query.wire;

import java.util.Optional;
import org.muster.core.query.Outcome;
import org.muster.core.query.Outcome.Refusal;
import org.muster.core.query.Standing;

/**
 * What a root tells the asking peer. Each kind travels as an {@link Outcome}, whose fields only
 * this file reads and writes.
 */
public sealed interface RootReport permits RootReport.Running, RootReport.Resigned, QueryResult {
  /**
   * The root has taken the query on, and has no result yet.
   *
   * @param reached the sites reached so far, which the root sends when time gets short
   * @param wantsBackup the root is stuck on its own work, so a second root should start
   * @param standing decides how the question counts in the line
   */
  record Running(Optional<Refusal> reached, boolean wantsBackup, Standing standing)
      implements RootReport {}

  /**
   * The asking peer should try another root.
   *
   * @param isOutdated this root's release cannot compute the plan, so asking it again is no use
   */
  record Resigned(boolean isOutdated) implements RootReport {}

  static RootReport decode(Outcome outcome) {
    Refusal refusal = outcome.getRefusal();
    return switch (outcome.getKindCase()) {
      case KIND_NOT_SET ->
          new Running(
              outcome.hasUnlessStored() ? Optional.of(outcome.getUnlessStored()) : Optional.empty(),
              outcome.getWantsBackup(),
              outcome.getStanding());
      case ANSWER ->
          new QueryResult.Answered(
              outcome.getAnswer(),
              outcome.getUnlessStored(),
              outcome.getNewcomersList(),
              outcome.getChain());
      case REFUSAL ->
          refusal.getResigned() || refusal.getOutdated()
              ? new Resigned(refusal.getOutdated())
              : new QueryResult.Refused(refusal);
      case FAILURE -> new QueryResult.Failed(outcome.getFailure(), outcome.getCause());
      case OVERLOADED -> new QueryResult.Overloaded(outcome.getOverloaded());
    };
  }

  default Outcome encode() {
    Outcome.Builder outcome = Outcome.newBuilder();
    switch (this) {
      case Running running -> {
        running.reached().ifPresent(outcome::setUnlessStored);
        outcome.setWantsBackup(running.wantsBackup()).setStanding(running.standing());
      }
      case Resigned resigned ->
          outcome.getRefusalBuilder().setResigned(true).setOutdated(resigned.isOutdated());
      case QueryResult.Answered answered ->
          outcome
              .setAnswer(answered.answer())
              .setChain(answered.chain())
              .setUnlessStored(answered.reached())
              .addAllNewcomers(answered.newcomers());
      case QueryResult.Refused refused -> outcome.setRefusal(refused.refusal());
      case QueryResult.Failed failed ->
          outcome.setFailure(failed.message()).setCause(failed.cause());
      case QueryResult.Overloaded overloaded -> outcome.setOverloaded(overloaded.message());
    }
    return outcome.build();
  }
}
