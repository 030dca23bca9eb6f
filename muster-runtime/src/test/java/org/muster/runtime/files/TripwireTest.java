package org.muster.runtime.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.files.Committer;
import org.muster.core.files.Syncer;
import org.muster.core.runtime.Loop;
import org.muster.runtime.files.Volumes.Volume;
import org.muster.testkit.world.World;

class TripwireTest {
  private static final Syncer NO_SYNCS = new CountedSyncs(0);

  @TempDir Path marks;
  @TempDir Path state;
  @TempDir Path backup;
  @TempDir Path memory;

  private final World world = new World(1);
  private final Loop loop = world.addHost("site").loop();
  private Tripwire tripwire;
  private long stamp;

  @BeforeEach
  void startForTheFirstTime() throws IOException {
    tripwire = new Tripwire(marks, memory, 0, Runnable::run);
    tripwire.ownDisk().writeStamp("anchor");
    stamp = new FileDisk(marks).stamp("anchor");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a mark",
        "a saved mark",
        "a write to the state",
        "a save to the state",
        "a start"
      })
  void aRestoreThatSkipsUnchangedFilesChangesTheStampOnce(String lost) throws Exception {
    copyChangedFiles(marks, backup);
    switch (lost) {
      case "a mark" -> tripwire.ownDisk().write("note", ByteString.EMPTY);
      case "a write to the state" -> tripwire.cover(state).write("notebook", ByteString.EMPTY);
      case "a saved mark" -> save(saving(tripwire.ownDisk()), "1");
      case "a save to the state" -> save(saving(tripwire.cover(state)), "1");
      default -> stampAtNextStart();
    }
    copyChangedFiles(backup, marks);
    assertThat(new FileDisk(marks).stamp("anchor")).isEqualTo(stamp);

    long changed = stampAtNextStart();
    assertThat(changed).isNotEqualTo(stamp);
    assertThat(stampAtNextStart()).isEqualTo(changed);
  }

  @Test
  void writesRestartsAndBackupsLeaveTheStampAlone() throws Exception {
    for (int run = 0; run < 3; run++) {
      tripwire.ownDisk().write("note", ByteString.EMPTY);
      copyChangedFiles(marks, backup);
      assertThat(stampAtNextStart()).isEqualTo(stamp);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"chown -R $(id -u) .", "chmod -R go-rwx .", "cp -al . $0"})
  void soDoesWhatOnlyTouchesTheInodes(String command) throws Exception {
    shell(command);
    assertThat(stampAtNextStart()).isEqualTo(stamp);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cp -a . $0 && cp -a $0/. .",
        "cp -rL . $0 && rm * && cp -r $0/. .",
        "tar cf $0/all.tar . && tar xf $0/all.tar"
      })
  void filesThatArePutBackChangeTheStampThoughNoWriteCameBetween(String command) throws Exception {
    shell(command);
    assertThat(stampAtNextStart()).isNotEqualTo(stamp);
  }

  /** The files' contents go back, and no time shows it. */
  @ParameterizedTest
  @ValueSource(strings = {"printf 1 > note", "rm note"})
  void aRollbackWithoutARebootChangesTheStampOnce(String rollback) throws Exception {
    tripwire.ownDisk().write("note", ByteString.copyFromUtf8("1"));
    tripwire.ownDisk().write("note", ByteString.copyFromUtf8("2"));
    shell(rollback);

    long changed = stampAtNextStart();
    assertThat(changed).isNotEqualTo(stamp);
    assertThat(stampAtNextStart()).isEqualTo(changed);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "2"})
  void aWriteThatWasCutShortIsNoRollback(String found) throws Exception {
    tripwire.ownDisk().write("note", ByteString.copyFromUtf8("1"));
    new FolderMemory(marks, memory, 0)
        .beforeWrite(marks.resolve("note"), ByteString.copyFromUtf8("2"));
    Files.writeString(marks.resolve("note"), found);

    assertThat(stampAtNextStart()).isEqualTo(stamp);
  }

  @ParameterizedTest
  @ValueSource(strings = {"cp note $0", "cp -l note $0"})
  void aSavedMarkThatIsSetBackChangesTheStamp(String snapshot) throws Exception {
    FileDisk disk = saving(tripwire.ownDisk());
    save(disk, "1");
    shell(snapshot);
    save(disk, "2");
    assertThat(stampAtNextStart()).isEqualTo(stamp);

    shell("cat $0/note > note");

    assertThat(stampAtNextStart()).isNotEqualTo(stamp);
  }

  @Test
  void aSaveThatIsLostBeforeItsSyncIsNoRollback() throws Exception {
    FileDisk disk = saving(tripwire.ownDisk());
    save(disk, "1");
    shell("cp note $0");
    Committer neverSyncs = (first, _) -> assertThatNoException().isThrownBy(first::run);
    disk = tripwire.ownDisk().savingOn(new Volume(neverSyncs, NO_SYNCS, _ -> {}, _ -> {}));
    disk.load("note");
    disk.save(loop, "note", ByteString.copyFromUtf8("2"), _ -> {});
    assertThat(new FileDisk(marks).load("note")).contains(ByteString.copyFromUtf8("2"));
    assertThat(stampAtNextStart()).isEqualTo(stamp);

    shell("cat $0/note > note");

    assertThat(stampAtNextStart()).isEqualTo(stamp);
  }

  private static FileDisk saving(FileDisk disk) {
    return disk.savingOn(
        new Volume(
            new GroupCommitter(Runnable::run, NO_SYNCS, GroupCommitter.Gaps.NONE),
            NO_SYNCS,
            _ -> {},
            _ -> {}));
  }

  private void save(FileDisk disk, String content) {
    Optional<IOException> failure =
        world.await(1_000, done -> disk.save(loop, "note", ByteString.copyFromUtf8(content), done));
    assertThat(failure).isEmpty();
  }

  @Test
  void aRollbackIsNoticedThoughNothingWasWrittenSinceTheReboot() throws Exception {
    tripwire.ownDisk().write("note", ByteString.copyFromUtf8("2"));
    shell("rm -r " + memory + "/*");
    assertThat(new Tripwire(marks, memory, 0, Runnable::run).ownDisk().read("note")).isPresent();

    Files.writeString(marks.resolve("note"), "1");

    assertThat(stampAtNextStart()).isNotEqualTo(stamp);
  }

  @Test
  void aMachineThatLosesItsMemoryOrHasNoneGoesOn() throws Exception {
    tripwire.ownDisk().write("note", ByteString.copyFromUtf8("1"));
    shell("rm -r " + memory + "/*");
    tripwire.ownDisk().write("note", ByteString.copyFromUtf8("2"));
    assertThat(stampAtNextStart()).isEqualTo(stamp);

    Path noFolder = Files.createFile(memory.resolve("file"));
    assertThat(new Tripwire(marks, noFolder, 0, Runnable::run).ownDisk().stamp("anchor"))
        .isEqualTo(stamp);
  }

  @Test
  void theBootChangesOnlyWithLostMemoryOrAJumpOfTheClock() throws Exception {
    long first = tripwire.ownDisk().boot();
    assertThat(bootAt(0)).isEqualTo(first);
    assertThat(bootAt(5)).isEqualTo(first);
    assertThat(bootAt(-3_600)).isEqualTo(first);

    long afterJump = bootAt(0);
    shell("rm -r " + memory + "/*");
    long afterReboot = bootAt(0);

    assertThat(List.of(0L, first, afterJump, afterReboot)).doesNotHaveDuplicates();
    assertThat(bootAt(0)).isEqualTo(afterReboot);
  }

  @Test
  void anUpgradeFromAReleaseThatKeptNoBootIsNoReboot() throws Exception {
    shell("rm " + memory + "/*/*.boot");
    assertThat(List.of(bootAt(0), bootAt(0))).containsOnly(0L);
  }

  @Test
  void withoutMemoryEveryStartIsAReboot() throws Exception {
    memory = Files.createFile(memory.resolve("file"));
    assertThat(List.of(0L, bootAt(0), bootAt(0))).doesNotHaveDuplicates();
  }

  private long bootAt(long bootSeconds) throws IOException {
    return new Tripwire(marks, memory, bootSeconds, Runnable::run).ownDisk().boot();
  }

  @Test
  void marksOfStateFormat3KeepTheirStamp() throws Exception {
    shell("rm anchor && touch -d 2000-01-01T00:00:00Z anchor && truncate -s 7 tripwire");
    Instant changed =
        ((FileTime) Files.getAttribute(marks.resolve("anchor"), "unix:ctime")).toInstant();

    assertThat(stampAtNextStart())
        .isEqualTo(ChronoUnit.MICROS.between(Instant.parse("2000-01-01T00:00:00Z"), changed));
  }

  /** Runs the command in the marks' folder, with the backup's as $0. */
  private void shell(String command) throws Exception {
    Thread.sleep(50);
    ProcessBuilder shell = new ProcessBuilder("sh", "-c", command, backup.toString());
    assertThat(shell.directory(marks.toFile()).start().waitFor()).isZero();
  }

  @Test
  void aWriteToTheStateDoesNotWaitForTheDiskOfTheMarks() throws Exception {
    List<Runnable> stalled = new ArrayList<>();
    FileDisk disk = new Tripwire(marks, memory, 0, stalled::add).cover(state);
    long length = Files.size(marks.resolve("tripwire"));

    disk.write("notebook", ByteString.EMPTY);
    disk.write("roster", ByteString.EMPTY);
    assertThat(marks.resolve("tripwire")).hasSize(length);

    assertThat(stalled).singleElement().satisfies(Runnable::run);
    assertThat(marks.resolve("tripwire")).hasSize(length + 1);
    disk.write("notebook", ByteString.EMPTY);
    assertThat(stalled).hasSize(2);
  }

  private long stampAtNextStart() throws Exception {
    Thread.sleep(50);
    return new Tripwire(marks, memory, 0, Runnable::run).ownDisk().stamp("anchor");
  }

  /** Does what {@code rsync -a} does, which leaves a link alone that leads where it should. */
  private static void copyChangedFiles(Path from, Path to) throws Exception {
    Thread.sleep(50);
    for (String name : new FileDisk(from).names()) {
      Path source = from.resolve(name);
      Path target = to.resolve(name);
      if (Files.isSymbolicLink(source) || Files.isSymbolicLink(target)) {
        continue;
      }
      if (Files.notExists(target) || !looks(source).equals(looks(target))) {
        Files.copy(
            source,
            target,
            StandardCopyOption.REPLACE_EXISTING,
            StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }

  private static List<Long> looks(Path file) throws IOException {
    return List.of(Files.size(file), Files.getLastModifiedTime(file).toInstant().getEpochSecond());
  }
}
