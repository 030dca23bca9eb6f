package org.muster.protocol.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.protocol.recovery.LostDiskIT.shell;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.client.Answer;
import org.muster.client.Question;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.TestPact;

/** A real peer that lost its power while it wrote a batch. */
class TornLogIT {
  private static final int PAGE = 4096;

  /** Too many for the batch log, whose torn writes are in BatchLogTest. */
  private static final int ROWS = 17_000;

  private static final String HEADER = "ts,src_ip,dst_ip,src_port,dst_port,proto,packets,bytes\n";

  @Test
  void thePeerStartsByItselfAndAnswersWithEveryAcknowledgedRow(@TempDir Path folder)
      throws Exception {
    try (TestPact pact = TestPact.up(folder.resolve("pact"), PactDesign.of(1))) {
      PactSite site = pact.site(0);
      Path log = Path.of(site.stateDir(), "logs", "logs.duckdb.wal");
      Path note = log.resolveSibling("confirmed");
      Path marks = Path.of(site.pidFile()).resolveSibling(site.site() + ".key.marks");
      Path markedNote = marks.resolve("unwitnessed-note");
      for (int batch = 0; batch < 5; batch++) {
        ingest(site, ROWS);
      }
      site.process().pause();
      long synced = Files.size(log);
      byte[] earlierNote = Files.readAllBytes(note);
      byte[] earlierMark = Files.readAllBytes(markedNote);
      site.process().resume();
      ingest(site, ROWS);
      site.process().kill();

      // As if the power had gone before the last batch's sync: the log has its new length and lacks
      // one of its new pages. The note and the mark follow the sync, so they are as they were.
      try (RandomAccessFile file = new RandomAccessFile(log.toFile(), "rw")) {
        long place = (synced / PAGE + 2) * PAGE;
        byte[] page = new byte[PAGE];
        file.seek(place);
        file.readFully(page);
        assertThat(page).as("the page that is lost").isNotEqualTo(new byte[PAGE]);
        file.seek(place);
        file.write(new byte[PAGE]);
      }
      Files.write(note, earlierNote);
      Files.write(markedNote, earlierMark);
      // The machine's memory goes with the power.
      shell("sh", "-c", "rm -r /dev/shm/muster-$(id -u)/$(stat -c %i $0)-*", marks.toString());
      pact.start(List.of(site));

      Answer answer = site.client().ask(Question.of("SELECT count(*) FROM flows"));
      assertThat(answer.rows().getFirst().getFirst().asLong()).isEqualTo(5 * ROWS);
      assertThat(Path.of(site.logFile())).content().contains("is torn or damaged");
      assertThat(log.resolveSibling("logs.duckdb.wal.torn")).doesNotExist();
    }
  }

  private static void ingest(PactSite site, int rows) throws IOException {
    String csv =
        IntStream.range(0, rows)
            .mapToObj(
                row ->
                    "2027-01-04T13:00:00Z,198.51.100.%d,192.0.2.1,%d,443,6,1,1\n"
                        .formatted(row % 250 + 1, 1024 + row))
            .collect(Collectors.joining("", HEADER, ""));
    site.client().ingest("flows", BodyPublishers.ofString(csv), UUID.randomUUID().toString());
  }
}
