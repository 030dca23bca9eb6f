package org.muster.runtime.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.runtime.Disk;

class FileDiskTest {
  @TempDir Path temporary;

  @Test
  void keepsWholeFilesAndForgetsAHalfWrittenOne() throws IOException {
    Path folder = temporary.resolve("a/b");
    FileDisk disk = new FileDisk(folder);
    for (String name : List.of("two", "one", "one")) {
      disk.write(name, ByteString.copyFromUtf8(name + disk.names().size()));
    }
    Path leftByCrash = Files.writeString(folder.resolve(".unfinished-1"), "half");

    FileDisk reopened = new FileDisk(folder);
    assertThat(reopened.names()).containsExactly("one", "two");
    assertThat(reopened.read("one")).contains(ByteString.copyFromUtf8("one2"));
    assertThat(reopened.read("three")).isEmpty();
    assertThat(leftByCrash).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {"-R", "-a"})
  void noCopyOfAFileHasItsStamp(String option) throws Exception {
    Path folder = temporary.resolve("marks");
    FileDisk disk = new FileDisk(folder);
    assertThat(disk.stamp("anchor")).isEqualTo(Disk.NO_STAMP);
    disk.writeStamp("anchor");
    long stamp = disk.stamp("anchor");
    disk.write("another", ByteString.EMPTY);
    assertThat(new FileDisk(folder).stamp("anchor")).isEqualTo(stamp).isNotEqualTo(Disk.NO_STAMP);

    // The kernel's times advance in ticks of up to 10 ms.
    Thread.sleep(30);
    String backUpAndRestore = "cp %s marks copy && cp %s copy/. marks".formatted(option, option);
    Process copying =
        new ProcessBuilder("sh", "-c", backUpAndRestore).directory(temporary.toFile()).start();
    assertThat(copying.waitFor()).isZero();
    assertThat(disk.stamp("anchor")).isNotEqualTo(stamp);
  }

  @Test
  void noNameLeadsOutOfTheFolder() throws IOException {
    FileDisk disk = new FileDisk(temporary);
    for (String name : List.of("", "..", "../key", "/etc/passwd")) {
      assertThatIllegalArgumentException().isThrownBy(() -> disk.read(name));
    }
  }
}
