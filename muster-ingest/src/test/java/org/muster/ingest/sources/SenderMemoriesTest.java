package org.muster.ingest.sources;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.runtime.Disk;
import org.muster.ingest.Findings;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.SenderMemory;
import org.muster.runtime.files.FileDisk;

class SenderMemoriesTest {
  private long writtenBytes;

  @Test
  void aSmallChangeCostsASmallWrite(@TempDir Path folder) throws IOException {
    Disk disk = counting(new FileDisk(folder));
    try (SenderMemories memories = new SenderMemories(disk)) {
      SenderMemory memory = memories.of("asa");
      for (int id = 0; id < 10_000; id++) {
        read(memory, "302013: Built outbound", id, "");
      }
      memories.saveNow("asa");
      long before = writtenBytes;
      for (int id = 0; id < 100; id++) {
        read(memory, "302014: Teardown", id, " duration 0:00:01 bytes 5");
        memories.saveNow("asa");
      }
      assertThat(writtenBytes - before).isLessThan(200_000);

      try (SenderMemories afterACrash = new SenderMemories(disk)) {
        assertThat(afterACrash.of("asa").save()).isEqualTo(memory.save());
      }
    }
  }

  @Test
  void everySaveOutlastsACrash(@TempDir Path folder) throws IOException {
    Disk disk = new FileDisk(folder);
    SenderMemory all = new SenderMemory();
    for (int id = 0; id < 12; id++) {
      try (SenderMemories memories = new SenderMemories(disk)) {
        assertThat(memories.of("asa").save()).isEqualTo(all.save());
        for (int more = 0; more < id; more++) {
          read(all, "302013: Built inbound", 100 * id + more, "");
          read(memories.of("asa"), "302013: Built inbound", 100 * id + more, "");
          memories.saveNow("asa");
        }
      }
    }
  }

  private static void read(SenderMemory memory, String message, int id, String rest) {
    String line =
        "2027-01-04T11:00:00Z fw : %%ASA-6-%s TCP connection %d for a:192.0.2.1/9 to b:192.0.2.2/22%s"
            .formatted(message, id, rest);
    LogFormat.ASA
        .newParser("", Findings.OPTIONS)
        .knowing(memory)
        .accept(line, () -> "", new Findings());
  }

  private Disk counting(Disk disk) {
    return Reflection.newProxy(
        Disk.class,
        (_, method, arguments) -> {
          if (method.getName().equals("write")) {
            writtenBytes += ((ByteString) arguments[1]).size();
          }
          return method.invoke(disk, arguments);
        });
  }
}
