package org.muster.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.query.Contribution;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Query;
import org.muster.core.runtime.Loop;
import org.muster.runtime.loop.EventLoops;
import org.muster.sql.Planner;

class InternalErrorTest {
  @Test
  void aPeerGivesNoResultOnceACallbackHasThrown(@TempDir Path folder) throws IOException {
    Query query =
        Query.newBuilder()
            .setPlan(new Planner().plan("SELECT count(*) FROM flows", Instant.EPOCH))
            .build();
    try (LocalPact pact = new LocalPact(folder, 1);
        EventLoops loops = new EventLoops(1)) {
      Loop loop = loops.newLoop();
      LocalEngine engine =
          new LocalEngine(
              loop, pact.workers(), pact.store(0), new SiteProfile("site-0000", "isp", "eu"));
      CompletableFuture<Contribution> made = new CompletableFuture<>();

      loop.execute(
          () -> {
            throw new IllegalStateException("a planted bug");
          });
      loop.execute(() -> engine.contribute(query, 0, () -> {}, made::complete));

      assertThat(made.join().getAbsent()).isEqualTo(MissingSite.Reason.FAILED);
      assertThat(pact.contribute(0, query).hasRows()).isTrue();
    }
  }
}
