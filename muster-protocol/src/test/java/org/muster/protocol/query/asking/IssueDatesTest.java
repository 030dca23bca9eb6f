package org.muster.protocol.query.asking;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.muster.core.query.Chain;
import org.muster.core.query.Decline;
import org.muster.core.query.Outcome;
import org.muster.core.query.PackedAnswer;
import org.muster.core.runtime.Loop;
import org.muster.protocol.query.wire.QueryResult;
import org.muster.testkit.world.World;

/** The site's clock was three hours fast, and has been put right. */
class IssueDatesTest {
  private final World world = new World(1);
  private final Loop loop = world.addHost("site").loop();
  private final long latest = loop.wallClock() + Duration.ofHours(3).toMillis();
  private final IssueDates dates = new IssueDates(loop);

  IssueDatesTest() {
    dates.bound(() -> 0, () -> latest);
  }

  @Test
  void noQuestionIsDatedAheadWithoutNeed() {
    dates.learnFrom(new QueryResult.Refused(declinedFor(Decline.Rule.QUESTIONS)));
    assertThat(dates.next()).isEqualTo(loop.wallClock());
  }

  @Test
  void afterARefusalAsAReplayQuestionsAreDatedAfterTheLatestUntilTheClockPassesIt() {
    dates.learnFrom(new QueryResult.Refused(declinedFor(Decline.Rule.REPLAY)));
    assertThat(dates.next()).isGreaterThan(latest);
    world.runFor(Duration.ofHours(4).toMillis());
    assertThat(dates.next()).isEqualTo(loop.wallClock());
  }

  @Test
  void anAnswerThatLacksASiteForThatReasonHasTheSameEffect() {
    dates.learnFrom(
        new QueryResult.Answered(
            PackedAnswer.getDefaultInstance(),
            declinedFor(Decline.Rule.REPLAY),
            List.of(),
            Chain.getDefaultInstance()));
    assertThat(dates.next()).isGreaterThan(latest);
  }

  private static Outcome.Refusal declinedFor(Decline.Rule rule) {
    Outcome.Refusal.Builder refusal = Outcome.Refusal.newBuilder();
    refusal.addMissingBuilder().getDeclineBuilder().setRule(rule);
    return refusal.build();
  }
}
