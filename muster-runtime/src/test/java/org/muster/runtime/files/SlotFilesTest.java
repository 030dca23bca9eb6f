package org.muster.runtime.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.files.Syncer;
import org.muster.core.runtime.Loop;
import org.muster.runtime.files.Volumes.Volume;
import org.muster.testkit.world.World;

class SlotFilesTest {
  private static final String NAME = "notebook";

  @TempDir Path top;
  private final World world = new World(1);
  private final Loop loop = world.addHost("site").loop();
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final CountedSyncs counted = new CountedSyncs(Integer.MAX_VALUE);

  /** Nothing catches it, so it ends a run wherever that is. */
  private static final class Killed extends Error {
    private static final long serialVersionUID = 1;
  }

  /** One site of a process. */
  private final class Site {
    final Path folder;
    FileDisk disk;

    /** The last content that was confirmed or loaded, and all that were begun after it. */
    final List<Optional<ByteString>> allowed = new ArrayList<>(List.of(Optional.empty()));

    Site(int number) throws IOException {
      folder = Files.createDirectory(top.resolve("site-" + number));
      disk = new FileDisk(folder);
    }

    void start(Volume volume) throws IOException {
      disk = new FileDisk(folder).savingOn(volume);
      confirm(disk.load(NAME));
    }

    void save(ByteString content) {
      allowed.add(Optional.of(content));
      disk.save(
          loop,
          NAME,
          content,
          failure -> {
            if (failure.isEmpty()) {
              confirm(Optional.of(content));
            }
          });
    }

    void confirm(Optional<ByteString> content) {
      assertThat(content).isIn(allowed);
      allowed.subList(0, allowed.indexOf(content)).clear();
    }
  }

  static IntStream seeds() {
    return IntStream.range(0, 20);
  }

  /** The power goes, in thought, before and after every sync. Kills and failed syncs are real. */
  @ParameterizedTest
  @MethodSource("seeds")
  void noLossOfPowerTakesBackWhatWasConfirmedOrLoaded(int seed) throws IOException {
    Random random = new Random(seed);
    List<Site> sites = List.of(new Site(0), new Site(1), new Site(2));
    List<Path> files = sites.stream().map(site -> site.folder.resolve(NAME)).toList();
    try (PowerLossModel model = new PowerLossModel(files, random)) {
      for (int run = 0; run < 12; run++) {
        model.beforeSync = () -> checkLossesOfPower(sites, model);
        model.syncsPerFailure = Integer.MAX_VALUE;
        tasks.clear();
        Volume volume = volumeOn(model);
        for (Site site : sites) {
          site.start(volume);
        }
        model.syncsPerFailure = 12;
        model.beforeSync =
            () -> {
              checkLossesOfPower(sites, model);
              if (random.nextInt(10) == 0) {
                throw new Killed();
              }
            };
        try {
          for (int group = 0; group < 10; group++) {
            sites.stream().filter(_ -> random.nextBoolean()).forEach(s -> s.save(draw(random)));
            runTasks();
            checkLossesOfPower(sites, model);
          }
        } catch (Killed expected) {
          // What it wrote is still in the machine's memory, where the next run finds it.
        }
      }
    }
  }

  private void checkLossesOfPower(List<Site> sites, PowerLossModel model) {
    world.runFor(1);
    try {
      for (Site site : sites) {
        for (int draw = 0; draw < 4; draw++) {
          Optional<ByteString> found =
              model
                  .afterLossOfPower(site.folder.resolve(NAME))
                  .map(bytes -> Slots.contentOf(ByteString.copyFrom(bytes)));
          assertThat(found).isIn(site.allowed);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Some fit a slot to the byte, and some are one byte more. */
  private static ByteString draw(Random random) {
    int[] lengths = {8, 300, 3_000, 4_076, 4_077, 8_172, 9_000};
    byte[] content = new byte[lengths[random.nextInt(lengths.length)]];
    random.nextBytes(content);
    return ByteString.copyFrom(content);
  }

  @Test
  void aSaveTakesOneSyncAlsoAfterARestart() throws IOException {
    save(open(), "first");
    FileDisk disk = open();
    counted.syncs.clear();

    save(disk, "second");
    save(disk, "");

    Set<Path> file = Set.of(top.resolve("state").resolve(NAME));
    assertThat(counted.syncs).containsExactly(file, file);
    assertThat(open().load(NAME)).contains(ByteString.EMPTY);
  }

  @Test
  void aFileOfAnEarlierReleaseIsReadAndThenSavedInSlots() throws IOException {
    String bare = "x".repeat(8_192);
    Files.writeString(Files.createDirectory(top.resolve("state")).resolve(NAME), bare);
    FileDisk disk = open();
    assertThat(disk.load(NAME)).contains(ByteString.copyFromUtf8(bare));

    save(disk, "new");

    assertThat(open().load(NAME)).contains(ByteString.copyFromUtf8("new"));
  }

  /** Nothing outside the folder could bring it forward again, and so hide that it went back. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "cp -a state copy; rm -r state && mv copy state",
        "cp -a state copy; cp -r copy/. state",
        "cp -al state copy; rm -r state && mv copy state",
        "tar cf copy state; tar xf copy"
      })
  void aFolderThatIsPutBackHoldsJustWhatItHeldWhenItWasCopied(String commands) throws Exception {
    FileDisk disk = open();
    save(disk, "1");
    save(disk, "2");
    shell(commands.substring(0, commands.indexOf(';')));
    save(disk, "3");
    save(disk, "4");
    assertThat(open().load(NAME)).contains(ByteString.copyFromUtf8("4"));

    shell(commands.substring(commands.indexOf(';') + 1));

    assertThat(open().load(NAME)).contains(ByteString.copyFromUtf8("2"));
  }

  @Test
  void aHardLinkFromBeforeTheStartKeepsWhatItHolds() throws Exception {
    save(open(), "1");
    shell("cp -al state copy");

    save(open(), "2");

    assertThat(new FileDisk(top.resolve("copy")).load(NAME)).contains(ByteString.copyFromUtf8("1"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aHalfThatIsFlippedOrZeroedIsReported(int saves) throws Exception {
    FileDisk disk = open();
    for (int save = 0; save < saves; save++) {
      save(disk, "content " + save);
    }
    Path file = top.resolve("state").resolve(NAME);
    byte[] sound = Files.readAllBytes(file);
    assertThat(open().wasDamaged(NAME)).isFalse();

    for (int half : List.of(0, sound.length / 2)) {
      byte[] bytes = sound.clone();
      bytes[half + 24] ^= 1;
      Files.write(file, bytes);
      assertThat(open().wasDamaged(NAME)).isTrue();
      Arrays.fill(bytes, half, half + sound.length / 2, (byte) 0);
      Files.write(file, bytes);
      assertThat(open().wasDamaged(NAME)).isTrue();
    }
    save(open(), "mended");
    assertThat(open().wasDamaged(NAME)).isFalse();
  }

  @Test
  void aFileThatIsCutInHalfIsDamagedAndNotOlder() throws Exception {
    FileDisk disk = open();
    for (String content : List.of("large".repeat(1_000), "1", "2", "3")) {
      save(disk, content);
    }
    shell("truncate -s 8192 state/" + NAME);

    ByteString found = open().load(NAME).orElseThrow();

    assertThatThrownBy(() -> Empty.parseFrom(found))
        .isInstanceOf(InvalidProtocolBufferException.class);
    assertThat(found.size()).isEqualTo(8_192);
  }

  @Test
  void aFolderThatIsWipedFailsItsSavesAndComesBackEmpty() throws Exception {
    FileDisk disk = open();
    save(disk, "1");
    shell("rm -r state");

    assertThat(trySave(disk, "2")).isPresent();
    assertThat(open().load(NAME)).isEmpty();
  }

  @Test
  void aFileThatIsDeletedUnderItsPeerIsWrittenAnew() throws Exception {
    FileDisk disk = open();
    save(disk, "1");
    shell("rm state/" + NAME);

    save(disk, "2");

    assertThat(open().load(NAME)).contains(ByteString.copyFromUtf8("2"));
  }

  private FileDisk open() throws IOException {
    FileDisk disk = new FileDisk(top.resolve("state")).savingOn(volumeOn(counted));
    disk.load(NAME);
    return disk;
  }

  private Volume volumeOn(Syncer syncer) {
    return new Volume(
        new GroupCommitter(tasks::add, syncer, GroupCommitter.Gaps.NONE), syncer, _ -> {}, _ -> {});
  }

  private void save(FileDisk disk, String content) {
    assertThat(trySave(disk, content)).isEmpty();
  }

  private Optional<IOException> trySave(FileDisk disk, String content) {
    return world.await(
        1_000,
        done -> {
          disk.save(loop, NAME, ByteString.copyFromUtf8(content), done);
          runTasks();
        });
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  private void shell(String command) throws Exception {
    assertThat(new ProcessBuilder("sh", "-c", command).directory(top.toFile()).start().waitFor())
        .isZero();
  }
}
