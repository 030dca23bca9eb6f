package org.muster.peer.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.identity.SigningKey;
import org.muster.core.plan.Table;
import org.muster.core.roster.Charter;
import org.muster.core.roster.CharterRules;
import org.muster.core.roster.SiteDetails;
import org.muster.core.roster.Steward;
import org.muster.peer.enrolment.NewSite;
import org.muster.store.SampleRows;
import org.muster.store.SiteStore;

class BackupTest {
  private static final String FLOWS =
      "ts,src_ip,dst_ip,proto,packets,bytes\n2027-01-04T13:00:00Z,::1,::2,6,1,100\n";

  @TempDir Path root;
  private final Charter.Builder charter =
      Charter.newBuilder()
          .setVersion(CharterRules.VERSION)
          .setSignaturesNeeded(1)
          .addStewards(
              Steward.newBuilder().setName("ada").setPublicKey(SigningKey.generate().publicKey()));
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
      Backup.write(root.resolve("old/muster.toml"), archive, false);
    }
  }

  @Test
  void aBareMachineGetsTheKeyAndTheStateBack() throws IOException {
    Restoration.run(archive, root.resolve("new/muster.toml"), false);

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
    assertThat(StateFolder.isRestored(root.resolve("new/state"))).isTrue();
    assertThat(Files.getPosixFilePermissions(archive))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    try (SiteStore store = SiteStore.open(root.resolve("new/state/logs"), "clinic")) {
      assertThat(store.head().snapshot()).isEqualTo(snapshot);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBackupWithASettingThatIsGoneIsRestored(boolean isConfigured) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(archive)) {
      Path archived = zip.getPath(Layout.CONFIGURATION);
      String text = Files.readString(archived);
      Files.writeString(
          archived,
          text.contains("\n[policy]\n")
              ? text.replace("\n[policy]\n", "\n[policy]\ngateways = false\n")
              : text + "\n[policy]\ngateways = false\n");
    }
    if (isConfigured) {
      create("clinic", root.resolve("new"));
    }

    Restoration.run(archive, root.resolve("new/muster.toml"), false);

    try (SiteStore store = SiteStore.open(root.resolve("new/state/logs"), "clinic")) {
      assertThat(store.head().snapshot()).isEqualTo(snapshot);
    }
  }

  @Test
  void aNewerKeyIsKept() throws IOException {
    Path configuration = create("clinic", root.resolve("new"));
    byte[] key = Files.readAllBytes(root.resolve("new/site.key"));

    assertThat(Restoration.run(archive, configuration, false)).isEmpty();
    assertThat(root.resolve("new/site.key")).hasBinaryContent(key);
  }

  @Test
  void anotherSiteIsRefused() throws IOException {
    Path configuration = create("college", root.resolve("new"));

    assertThatThrownBy(() -> Restoration.run(archive, configuration, false))
        .hasMessageContaining("another site");
  }

  @Test
  void aDamagedBackupRestoresNothingAndAWholeOneStillCan() throws IOException {
    Path damaged = root.resolve("damaged.zip");
    Files.writeString(
        damaged,
        Files.readString(archive, ISO_8859_1).replace("content of audit", "CONTENT of audit"),
        ISO_8859_1);

    assertThatThrownBy(() -> Restoration.run(damaged, root.resolve("new/muster.toml"), false))
        .hasMessageContaining("fails its checksum");
    assertThat(root.resolve("new/state/logs")).doesNotExist();

    Restoration.run(archive, root.resolve("new/muster.toml"), false);
    assertThat(root.resolve("new/state/logs")).exists();
  }

  @Test
  void aStoreThatLacksTheArchivesBatchesReplacesItOnlyByForce() throws IOException {
    Path logs = root.resolve("old/state/logs");
    for (boolean fromEarlierRelease : List.of(false, true)) {
      if (fromEarlierRelease) {
        rewrite(Map.of());
      }
      byte[] good = Files.readAllBytes(archive);
      MoreFiles.deleteRecursively(logs);
      append(logs, FLOWS);
      append(logs, FLOWS);

      assertThatThrownBy(() -> backUpAgain(false)).hasMessageContaining("no longer has");
      assertThat(archive).hasBinaryContent(good);
    }
    backUpAgain(true);
    append(logs, FLOWS);
    backUpAgain(false);
  }

  @ParameterizedTest
  @CsvSource({"site.key,", "site.key, ''", "site.key, junk", "charter,", "charter, ''"})
  void aSiteThatHasLostAFileOfItsIdentityReplacesTheArchiveOnlyByForce(String name, String left)
      throws IOException {
    byte[] good = Files.readAllBytes(archive);
    Path file = root.resolve("old").resolve(name);
    if (left == null) {
      Files.delete(file);
    } else {
      Files.writeString(file, left);
    }

    assertThatThrownBy(() -> backUpAgain(false)).hasMessageContainingAll(name, "--force");
    assertThat(archive).hasBinaryContent(good);
    backUpAgain(true);
  }

  @ParameterizedTest
  @CsvSource({"site.key", "charter", "admission"})
  void norOneWhoseDamagedFileLooksSound(String name) throws IOException {
    byte[] good = Files.readAllBytes(archive);
    Path file = root.resolve("old").resolve(name);
    Files.deleteIfExists(file);
    switch (name) {
      case "site.key" -> SigningKey.generate().write(file);
      case "charter" -> {
        charter.getStewardsBuilder(0).setName("adb");
        Files.write(file, charter.build().toByteArray());
      }
      default -> Files.writeString(file, "junk");
    }

    assertThatThrownBy(() -> backUpAgain(false)).hasMessageContainingAll(name, "--force");
    assertThat(archive).hasBinaryContent(good);
  }

  @ParameterizedTest
  @CsvSource({"site.key", "muster.toml", "charter"})
  void anArchiveNeverReplacesOneOfTheSitesOwnFiles(String name) throws IOException {
    Path file = root.resolve("old").resolve(name);
    byte[] content = Files.readAllBytes(file);
    Path link = Files.createSymbolicLink(root.resolve("link"), root.resolve("old"));

    for (boolean force : List.of(false, true)) {
      assertThatThrownBy(
              () -> Backup.write(root.resolve("old/muster.toml"), link.resolve(name), force))
          .hasMessageContaining("own files");
    }
    assertThat(file).hasBinaryContent(content);
  }

  @Test
  void norAnyOtherFileThatWasNeverAnArchive() throws IOException {
    Path key = Files.writeString(root.resolve("steward.key"), "secret");

    assertThatThrownBy(() -> Backup.write(root.resolve("old/muster.toml"), key, false))
        .hasMessageContainingAll("is no backup", "--force");
    assertThat(key).hasContent("secret");
  }

  @Test
  void aSiteThatHasLostItsAuditLogKeepsItsArchive() throws IOException {
    Path audit = root.resolve("old/state/audit");
    Files.move(
        audit.resolve("2027-01-04T13.jsonl"),
        audit.resolve("2027-01-04T13.0123456789abcdef.jsonl"));
    backUpAgain(false);
    byte[] good = Files.readAllBytes(archive);
    MoreFiles.deleteRecursively(audit);
    assertThatThrownBy(() -> backUpAgain(false)).hasMessageContainingAll("audit", "--force");

    Files.createDirectory(audit);
    Files.writeString(audit.resolve("2027-01-04T13.de311d946d762023.jsonl"), "new ".repeat(100));
    assertThatThrownBy(() -> backUpAgain(false)).hasMessageContainingAll("audit", "--force");
    assertThat(archive).hasBinaryContent(good);
  }

  @Test
  void anAuditLogThatWasCompressedOrHasMovedOnIsNotLost() throws IOException {
    Path audit = root.resolve("old/state/audit");
    Files.delete(audit.resolve("2027-01-04T13.jsonl"));
    Path closed = Files.createDirectory(audit.resolve("2027-01-04T13"));
    Files.writeString(closed.resolve("college.jsonl.gz"), "short");
    backUpAgain(false);

    MoreFiles.deleteRecursively(closed);
    Files.writeString(audit.resolve("2027-02-01T00.jsonl"), "full".repeat(200_000));
    Path file = root.resolve("old/muster.toml");
    Files.writeString(
        file, Files.readString(file).replace("[policy]", "[policy]\naudit_megabytes = 1"));
    backUpAgain(false);
  }

  @Test
  void aSiteWithoutLogsKeepsItsArchiveAfterALostDiskToo() throws IOException {
    Path logs = root.resolve("old/state/logs");
    MoreFiles.deleteRecursively(logs);
    SiteStore.open(logs, "clinic").close();
    Files.delete(archive);
    backUpAgain(false);
    backUpAgain(false);

    MoreFiles.deleteRecursively(root.resolve("old/state"));
    SiteStore.open(logs, "clinic").close();

    assertThatThrownBy(() -> backUpAgain(false)).hasMessageContaining("no longer has");
  }

  @Test
  void aDamagedStoreDoesNotReplaceTheArchive() throws Exception {
    Path logs = root.resolve("old/state/logs");
    StringBuilder many = new StringBuilder(FLOWS);
    for (long row = 0; row < 100_000; row++) {
      many.append("2027-01-04T13:00:00Z,::1,::2,6,1,").append(row * row * row).append('\n');
    }
    append(logs, many.toString());
    backUpAgain(false);
    byte[] good = Files.readAllBytes(archive);
    SampleRows.damageFlows(logs, "clinic", "bytes");

    assertThatThrownBy(() -> backUpAgain(false)).hasMessageContaining("Corrupt database file");
    assertThat(archive).hasBinaryContent(good);
  }

  @Test
  void aBackupThatHasStalledDoesNotReplaceALaterOne() throws IOException {
    Path monday = root.resolve("monday.zip");
    try (Draft stalled = Draft.begin(root, "backup.zip");
        Draft unrelated = Draft.begin(root, "monday.zip")) {
      backUpAgain(false);
      byte[] later = Files.readAllBytes(archive);

      assertThatThrownBy(() -> stalled.replace(archive)).hasMessageContaining("later backup");
      assertThat(archive).hasBinaryContent(later);
      unrelated.replace(monday);
    }
  }

  @Test
  void aBackupDeletesWhatStoppedOnesHaveLeft() throws IOException {
    Files.createFile(root.resolve("backup.zip.123.partial"));
    Files.createFile(root.resolve("monday.zip.456.muster.partial"));
    Files.createDirectories(root.resolve("monday.zip.456.muster.partial.logs/part"));
    Path anothers = Files.createFile(root.resolve("film.789.partial"));

    backUpAgain(false);

    assertThat(Backup.list(root)).containsExactly(archive, anothers, root.resolve("old"));
  }

  @Test
  void aRestoreThatWasCutShortKeepsThePeerAwayAndCanBeRunAgain() throws IOException {
    Path state = root.resolve("new/state");
    Restoration.run(archive, root.resolve("new/muster.toml"), false);
    Path unpacking = Files.createDirectory(state.resolve(Layout.UNPACKING));
    Files.move(state.resolve("audit"), unpacking.resolve("audit"));

    assertThatThrownBy(() -> StateFolder.prepare(state)).hasMessageContaining("not finished");
    Restoration.run(archive, root.resolve("new/muster.toml"), false);

    StateFolder.prepare(state);
    assertThat(state.resolve("audit/2027-01-04T13.jsonl")).exists();
  }

  @Test
  void aRestoreThatFailsAtTheKeyCanBeRunAgain() throws IOException {
    Path configuration = create("clinic", root.resolve("new"));
    Files.delete(root.resolve("new/site.key"));
    Path obstacle = Files.createDirectories(root.resolve("new/.site.key.draft/obstacle"));

    assertThatThrownBy(() -> Restoration.run(archive, configuration, false))
        .isInstanceOf(IOException.class);
    Files.delete(obstacle);
    Restoration.run(archive, configuration, false);

    assertThat(root.resolve("new/site.key")).hasSameBinaryContentAs(root.resolve("old/site.key"));
  }

  /** An earlier release left such a key if the disk was full. */
  @Test
  void anEmptyKeyIsReplaced() throws IOException {
    Path configuration = create("clinic", root.resolve("new"));
    Files.write(root.resolve("new/site.key"), new byte[0]);

    Restoration.run(archive, configuration, false);

    assertThat(root.resolve("new/site.key")).hasSameBinaryContentAs(root.resolve("old/site.key"));
  }

  @Test
  void anArchiveCannotChooseWhereFilesAreWritten() throws IOException {
    String honest = Files.readString(root.resolve("old/muster.toml"));
    Path victim = root.resolve("cron.d/job");
    for (String setting : List.of("key", "state_dir")) {
      String line = setting + " = \"" + victim + "\"";
      rewrite(Map.of(Layout.CONFIGURATION, honest.replaceAll("(?m)^" + setting + " =.*", line)));

      assertThatThrownBy(() -> Restoration.run(archive, root.resolve("new/muster.toml"), false))
          .hasMessageContaining("--trust-paths");
      assertThat(victim.getParent()).doesNotExist();
    }
    Restoration.run(archive, root.resolve("new/muster.toml"), true);
    assertThat(victim.resolve("logs")).exists();
  }

  @ParameterizedTest
  @CsvSource({"key, .bash_profile", "state_dir, .ssh", "state_dir, bin", "state_dir, ../a/muster"})
  void anArchiveCannotChooseNamesBesideTheConfiguration(String setting, String name)
      throws IOException {
    String honest = Files.readString(root.resolve("old/muster.toml"));
    String line = setting + " = \"" + name + "\"";
    rewrite(Map.of(Layout.CONFIGURATION, honest.replaceAll("(?m)^" + setting + " =.*", line)));

    assertThatThrownBy(() -> Restoration.run(archive, root.resolve("home/muster.toml"), false))
        .hasMessageContaining("--trust-paths");
    assertThat(root.resolve("home")).doesNotExist();
  }

  @Test
  void otherUsersCannotEnterTheStateFolder() throws IOException {
    Path wide = root.resolve("old/state");
    Files.setPosixFilePermissions(wide, PosixFilePermissions.fromString("rwxr-xr-x"));
    StateFolder.prepare(wide);
    StateFolder.prepare(root.resolve("fresh"));
    Restoration.run(archive, root.resolve("new/muster.toml"), false);

    assertThat(Stream.of(wide, root.resolve("fresh"), root.resolve("new/state")))
        .extracting(folder -> PosixFilePermissions.toString(Files.getPosixFilePermissions(folder)))
        .containsExactly("rwxr-x---", "rwx------", "rwx------");
  }

  private void backUpAgain(boolean force) throws IOException {
    Backup.write(root.resolve("old/muster.toml"), archive, force);
  }

  private static void append(Path logs, String csv) throws IOException {
    try (SiteStore store = SiteStore.open(logs, "clinic")) {
      store.appendCsv(Table.FLOWS, new ByteArrayInputStream(csv.getBytes(ISO_8859_1)), null);
    }
  }

  /** Writes the archive anew, without its comment, and with other content for some entries. */
  private void rewrite(Map<String, String> changed) throws IOException {
    Path before = Files.move(archive, root.resolve("before.zip"));
    try (ZipFile source = new ZipFile(before.toFile());
        ZipOutputStream target = new ZipOutputStream(Files.newOutputStream(archive))) {
      for (ZipEntry entry : Collections.list(source.entries())) {
        target.putNextEntry(new ZipEntry(entry.getName()));
        String text = changed.get(entry.getName());
        target.write(
            text == null ? source.getInputStream(entry).readAllBytes() : text.getBytes(ISO_8859_1));
      }
    }
    Files.delete(before);
  }

  private Path create(String name, Path folder) throws IOException {
    HostAndPort address = HostAndPort.fromString("127.0.0.1:7400");
    SiteDetails details =
        SiteDetails.newBuilder()
            .setSite(name)
            .setKind("cert")
            .setRegion("eu")
            .setAddress(address.toString())
            .setLinkMegabits(100)
            .build();
    SiteDetails withKey =
        new NewSite(details, Path.of("state"), address, address, address, List.of(), List.of())
            .writeInto(folder);
    if (charter.getFoundersCount() == 0) {
      charter.addFounders(withKey);
    }
    Files.write(folder.resolve("charter"), charter.build().toByteArray());
    return folder.resolve("muster.toml");
  }
}
