package org.muster.peer.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.client.PeerException;
import org.muster.client.Question;
import org.muster.client.lists.ListTable;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.RunningPact;

class LateRepliesIT {
  @RegisterExtension static final RunningPact pact = new RunningPact(PactDesign.of(2));

  /** The pause stands for a start on full cores. The longer list overflows the socket's buffers. */
  @ParameterizedTest
  @ValueSource(ints = {1, 40_000})
  void theTimeBeforeAQuestionIsReadCountsAgainstItsDeadline(int rows) throws Exception {
    ListTable list =
        new ListTable(
            List.of(new ListTable.Column("note", "text")),
            Collections.nCopies(rows, List.of("x".repeat(200))));
    PactSite asker = pact.site(0);
    Question question =
        Question.of("SELECT count(*) FROM flows")
            .withTables(Map.of("notes", list))
            .withMinCoverage(1)
            .withDeadline(Duration.ofSeconds(6));
    pact.site(1).process().pause();
    asker.process().pause();
    Stopwatch waited = Stopwatch.createStarted();
    var reply =
        CompletableFuture.supplyAsync(
            () -> catchThrowableOfType(PeerException.class, () -> asker.client().ask(question)));
    Thread.sleep(5_000);
    asker.process().resume();
    PeerException refusal = reply.join();
    waited.stop();
    pact.site(1).process().resume();

    assertThat(waited.elapsed()).isLessThan(Duration.ofSeconds(7));
    assertThat(refusal.code()).isIn("refused", "overloaded");
  }
}
