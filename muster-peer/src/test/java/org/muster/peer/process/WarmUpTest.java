package org.muster.peer.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.ByteSource;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.memory.PeerMemory;
import org.muster.core.plan.Table;
import org.muster.engine.SiteProfile;
import org.muster.peer.warming.RehearsalLogs;
import org.muster.store.SiteStore;
import org.muster.store.batches.LogBatch;

class WarmUpTest {
  private static final SiteProfile SITE = new SiteProfile("site", "isp", "eu");

  @Test
  void loadsNewBatchesOnlyWhileNoQuestionComes(@TempDir Path folder) throws IOException {
    try (SharedResources resources = new SharedResources(1, 1, folder.resolve("spill"));
        SiteStore store = SiteStore.open(folder.resolve("logs"), SITE.site());
        WarmUp warmUp = new WarmUp(resources, resources.loops.newLoop(), store, SITE)) {
      warmUp.renewIfUnasked(0).join();
      long before = heldBytes();
      byte[] flows = new RehearsalLogs(1, 20_000).flows(20_000, Duration.ofMinutes(5));
      store.append(LogBatch.ofCsv(Table.FLOWS, ByteSource.wrap(flows)));

      warmUp.renewIfUnasked(1).join();
      assertThat(heldBytes()).isLessThanOrEqualTo(before);
      warmUp.renewIfUnasked(1).join();
      assertThat(heldBytes()).isGreaterThan(before + 200_000);
    }
  }

  @Test
  void aRestartedSiteLetsQuestionsInWhenItHasLoadedTheWholeHour(@TempDir Path folder)
      throws IOException {
    try (SharedResources resources = new SharedResources(1, 1, folder.resolve("spill"));
        SiteStore store = SiteStore.open(folder.resolve("logs"), SITE.site());
        WarmUp warmUp = new WarmUp(resources, resources.loops.newLoop(), store, SITE)) {
      byte[] flows = new RehearsalLogs(1, 20_000).flows(100_000, Duration.ofHours(1));
      store.append(LogBatch.ofCsv(Table.FLOWS, ByteSource.wrap(flows)));

      // It is never late, however slow this machine is.
      warmUp.begin(false, Duration.ofHours(-1), () -> 0);
      warmUp.await();
      assertThat(warmUp.letsQuestionIn()).isTrue();
      long whenCounted = heldBytes();
      warmUp.renewIfUnasked(0).join();
      assertThat(heldBytes()).isLessThan(whenCounted + 200_000);
    }
  }

  private static long heldBytes() {
    return PeerMemory.OF_THIS_PROCESS.describe().parts().getFirst().parts().stream()
        .filter(share -> share.name().equals("kept_rows"))
        .mapToLong(share -> share.heldBytes().orElseThrow())
        .sum();
  }
}
