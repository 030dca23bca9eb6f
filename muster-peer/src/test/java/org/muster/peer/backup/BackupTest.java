package org.muster.peer.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.plan.Table;
import org.muster.core.roster.SiteDetails;
import org.muster.peer.enrolment.NewSite;
import org.muster.store.SiteStore;

class BackupTest {
  private static final String FLOWS =
      "ts,src_ip,dst_ip,proto,packets,bytes\n2027-01-04T13:00:00Z,::1,::2,6,1,100\n";

  @TempDir Path root;
  private Path archive;
  private ByteString snapshot;

  @BeforeEach
  void backUp() throws IOException {
    Path state = create("clinic", root.resolve("old")).resolveSibling("state");
    archive = root.resolve("backup.zip");
    for (String file :
        List.of("answers/abc/abcdef", "audit/2027-01-04T13.jsonl", "spill/scratch")) {
      Files.createDirectories(state.resolve(file).getParent());
      Files.writeString(state.resolve(file), "content of " + file);
    }
    try (SiteStore store = SiteStore.open(state.resolve("logs"), "clinic")) {
      snapshot =
          store
              .appendCsv(Table.FLOWS, new ByteArrayInputStream(FLOWS.getBytes(ISO_8859_1)), null)
              .snapshot();
      Backup.write(root.resolve("old/muster.toml"), archive);
    }
  }

  @Test
  void aBareMachineGetsTheKeyAndTheStateBack() throws IOException {
    Restoration.run(archive, root.resolve("new/muster.toml"));

    for (String file :
        List.of(
            "site.key",
            "token",
            "charter",
            "muster.toml",
            "state/answers/abc/abcdef",
            "state/audit/2027-01-04T13.jsonl")) {
      assertThat(root.resolve("new").resolve(file))
          .hasSameBinaryContentAs(root.resolve("old").resolve(file));
    }
    assertThat(root.resolve("new/state/spill")).doesNotExist();
    assertThat(Files.getPosixFilePermissions(archive))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    try (SiteStore store = SiteStore.open(root.resolve("new/state/logs"), "clinic")) {
      assertThat(store.head().snapshot()).isEqualTo(snapshot);
    }
  }

  @Test
  void aNewerKeyIsKept() throws IOException {
    Path configuration = create("clinic", root.resolve("new"));
    byte[] key = Files.readAllBytes(root.resolve("new/site.key"));

    assertThat(Restoration.run(archive, configuration)).isEmpty();
    assertThat(root.resolve("new/site.key")).hasBinaryContent(key);
  }

  @Test
  void anotherSiteIsRefused() throws IOException {
    Path configuration = create("college", root.resolve("new"));

    assertThatThrownBy(() -> Restoration.run(archive, configuration))
        .hasMessageContaining("another site");
  }

  @Test
  void aDamagedBackupRestoresNothingAndAWholeOneStillCan() throws IOException {
    Path damaged = root.resolve("damaged.zip");
    Files.writeString(
        damaged,
        Files.readString(archive, ISO_8859_1).replace("content of audit", "CONTENT of audit"),
        ISO_8859_1);

    assertThatThrownBy(() -> Restoration.run(damaged, root.resolve("new/muster.toml")))
        .hasMessageContaining("fails its checksum");
    assertThat(root.resolve("new/state/logs")).doesNotExist();

    Restoration.run(archive, root.resolve("new/muster.toml"));
    assertThat(root.resolve("new/state/logs")).exists();
  }

  private static Path create(String name, Path folder) throws IOException {
    HostAndPort address = HostAndPort.fromString("127.0.0.1:7400");
    SiteDetails details =
        SiteDetails.newBuilder()
            .setSite(name)
            .setKind("cert")
            .setRegion("eu")
            .setAddress(address.toString())
            .setLinkMegabits(100)
            .build();
    new NewSite(details, Path.of("state"), address, address, address, List.of(), List.of())
        .writeInto(folder);
    Files.writeString(folder.resolve("charter"), "the charter");
    return folder.resolve("muster.toml");
  }
}
