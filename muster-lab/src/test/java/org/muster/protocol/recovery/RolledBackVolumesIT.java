package org.muster.protocol.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.muster.protocol.recovery.LostDiskIT.ingest;
import static org.muster.protocol.recovery.LostDiskIT.shell;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.client.Question;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.TestPact;

/** Hard links play the snapshot of the marks, since they keep the inodes as a volume's does. */
class RolledBackVolumesIT {
  private static final Question COUNT =
      Question.of("SELECT count(*) FROM flows").withMinCoverage(1);

  @Test
  void sitesThatAreAllRolledBackWithoutARebootAreNotCountedUnasked(@TempDir Path folder)
      throws Exception {
    try (TestPact pact = TestPact.up(folder.resolve("pact"), PactDesign.of(3))) {
      ingestAndRestart(pact, "cp -al $0 $0.image && cp -a $1 $1.image");
      assertThat(pact.site(0).client().ask(COUNT).manifest().covered()).hasSize(3);

      ingestAndRestart(pact, "cp -alf $0.image/. $0 && rm -r $1 && mv $1.image $1");
      assertThatThrownBy(() -> pact.site(0).client().ask(COUNT)).hasMessageContaining("cover");

      for (PactSite site : pact.sites()) {
        site.client().acceptLoss(false);
      }
      assertThat(pact.site(0).client().ask(COUNT).manifest().covered()).hasSize(3);
    }
  }

  /** The command gets each site's marks as $0, and its state as $1. */
  private static void ingestAndRestart(TestPact pact, String whileDown) throws Exception {
    for (PactSite site : pact.sites()) {
      ingest(site, 1);
    }
    for (PactSite site : pact.sites()) {
      site.process().stop();
      Path marks = Path.of(site.pidFile()).resolveSibling(site.site() + ".key.marks");
      shell("sh", "-c", whileDown, marks.toString(), site.stateDir());
    }
    pact.start(pact.sites());
  }
}
