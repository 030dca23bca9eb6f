package org.muster.protocol.query.question;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.muster.core.plan.Pass;
import org.muster.core.query.MissingSite;
import org.muster.core.query.PackedAnswer;
import org.muster.core.query.Terms;
import org.muster.protocol.answers.AnswerCodec;
import org.muster.protocol.query.wire.QueryResult;
import org.muster.protocol.query.wire.QueryResult.Answered;
import org.muster.protocol.query.wire.QueryResult.Failed;
import org.muster.protocol.query.wire.QueryResult.Overloaded;
import org.muster.protocol.query.wire.QueryResult.Refused;
import org.muster.protocol.scheduling.AskerTimetable;
import org.muster.protocol.verification.SignedAnswer;

/** How the asking peer goes from one pass of a question to the next. */
final class PassRules {
  /** A scout has at most 100,000 rows, of one integer each. */
  private static final int MOST_SCOUT_BYTES = 2 << 20;

  private static final ObjectMapper JSON = new ObjectMapper();

  private PassRules() {}

  /** How much of the question's remaining time this pass may take. */
  static long millisFor(Pass pass, long remainingMillis, long planningMillis) {
    return pass instanceof Pass.Scout
        ? AskerTimetable.scoutMillis(remainingMillis, planningMillis)
        : remainingMillis;
  }

  /**
   * The terms of this pass. A scout does not wait for sites that are away, since the pass that
   * answers can do that, and most of the sites give as good a hint as all do.
   */
  static Terms termsFor(Pass pass, Terms asked) {
    return pass instanceof Pass.Scout
        ? asked.toBuilder().setMinCoverage(asked.getMinCoverage() / 2).clearRequireSites().build()
        : asked;
  }

  /**
   * What follows a pass's result. Empty if the result is the question's. The supplier plans the
   * next pass, so it must not be called on the loop.
   */
  static Optional<Supplier<Pass>> after(Pass pass, QueryResult result) {
    return switch (pass) {
      case Pass.Plain _ -> Optional.empty();
      case Pass.Scout scout -> afterScout(scout, result);
      case Pass.Hinted hinted -> afterHinted(hinted, result);
    };
  }

  private static Optional<Supplier<Pass>> afterScout(Pass.Scout scout, QueryResult result) {
    return switch (result) {
      case Answered answered -> Optional.of(() -> following(scout, answered.answer()));
      case Refused _, Failed _ -> Optional.of(scout::plain);
      // The plain plan would cost an overloaded pact still more.
      case Overloaded _ -> Optional.empty();
    };
  }

  private static Optional<Supplier<Pass>> afterHinted(Pass.Hinted hinted, QueryResult result) {
    return switch (result) {
      case Failed failed when failed.cause().getUnproved() -> Optional.of(hinted.retry());
      // The hint may have caused the failure.
      case Failed _ -> Optional.of(hinted::plain);
      // Sites may charge the plain plan to another of their budgets.
      case Refused refused when wasDeclined(refused) -> Optional.of(hinted::plain);
      case Answered _, Refused _, Overloaded _ -> Optional.empty();
    };
  }

  /** Whether most of a refusal's missing sites declined the query under their policies. */
  private static boolean wasDeclined(Refused refused) {
    List<MissingSite> missing = refused.refusal().getMissingList();
    return 2
            * missing.stream()
                .filter(site -> site.getReason() == MissingSite.Reason.DECLINED)
                .count()
        > missing.size();
  }

  /**
   * Plans the pass after a scout from the scout's rows. Other members computed those, so they may
   * be malformed.
   */
  private static Pass following(Pass.Scout scout, PackedAnswer answer) {
    JsonNode rows;
    try {
      ByteString text = SignedAnswer.parse(AnswerCodec.open(answer)).rows();
      if (text.size() > MOST_SCOUT_BYTES) {
        return scout.plain();
      }
      rows = JSON.readTree(text.newInput());
    } catch (IOException malformed) {
      return scout.plain();
    }
    return scout.next().apply(rows.valueStream().map(row -> row.path(0).asInt()).toList());
  }
}
