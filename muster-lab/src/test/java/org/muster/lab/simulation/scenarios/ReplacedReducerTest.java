package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.muster.core.transport.Frame;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.pact.Faults.Outage;
import org.muster.lab.simulation.pact.FramePurposes;
import org.muster.lab.simulation.pact.Reply;
import org.muster.lab.simulation.pact.Site;
import org.muster.protocol.query.wire.Exhibit;

class ReplacedReducerTest {
  private final Trial trial = new Run(Setup.of(1), _ -> {}, false).found(48, 1, 1);

  @Test
  void theOtherReducersDoNotReduceTheirRowsAgain() {
    trial.world.runFor(20_000);
    Set<String> checkersOfReducers = new HashSet<>();
    FramePurposes.Listener log =
        (_, to, purpose, frame) -> {
          if (purpose.equals("exhibit") && stageShownIn(frame) > 0) {
            checkersOfReducers.add(to);
          }
        };
    trial.world.network().observe(new FramePurposes(log));
    List<Reply> replies = new ArrayList<>();
    trial.clients.ask(trial.anyServing(), Shape.FLAGSHIP, Trial.TERMS, replies::add);
    trial.world.runUntil(10_000, () -> trial.pact.counters().getOrDefault("rounds", 0L) > 0);
    List<Site> reducers =
        trial.pact.sites().stream()
            .filter(site -> count(site, "partitions_held") > 0 && count(site, "roots_held") == 0)
            .toList();

    trial.faults.strike(reducers.getLast(), Outage.PAUSE);
    trial.awaitReplies();

    assertThat(replies).singleElement().isInstanceOf(Reply.Answered.class);
    // A checker gives its engine other partitions' rows too.
    assertThat(reducers.subList(0, reducers.size() - 1))
        .allMatch(survivor -> count(survivor, "partitions_reduced") == 2)
        .filteredOn(survivor -> !checkersOfReducers.contains(survivor.name()))
        .isNotEmpty()
        // The counter has the rows of both rounds, and the model those that the engine was given.
        .allMatch(
            survivor -> 2 * survivor.model().rowsRehashed() == count(survivor, "rehashed_rows_in"));
  }

  private static int stageShownIn(Frame frame) {
    try {
      return Exhibit.parseFrom(frame.getRequest().getBody()).getStep().getAttestation().getStage();
    } catch (InvalidProtocolBufferException malformed) {
      throw new UncheckedIOException(malformed);
    }
  }

  private static long count(Site site, String counter) {
    return site.counters().getOrDefault(counter, 0L);
  }
}
