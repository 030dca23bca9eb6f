package org.muster.runtime.files;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.runtime.Disk;

class FannedDiskTest {
  @TempDir Path root;

  @Test
  void listsByAPrefixOfAnyLength() throws IOException {
    Disk disk = new FannedDisk(root);
    for (String name : List.of("abc1", "abc2", "abd1", "fff1")) {
      disk.write(name, copyFromUtf8(name));
    }
    Files.createDirectory(root.resolve("lost+found"));

    Disk reopened = new FannedDisk(root);
    assertThat(reopened.names()).containsExactly("abc1", "abc2", "abd1", "fff1");
    assertThat(names(reopened, "ab")).containsExactlyInAnyOrder("abc1", "abc2", "abd1");
    assertThat(names(reopened, "abc")).containsExactlyInAnyOrder("abc1", "abc2");
    assertThat(names(reopened, "abc2")).containsExactly("abc2");
    assertThat(names(reopened, "000")).isEmpty();
    assertThat(reopened.has("abd1")).isTrue();
    assertThat(reopened.has("abd2")).isFalse();
    assertThat(reopened.read("0001")).isEmpty();
  }

  @Test
  void takesOverAFlatFolderEvenIfAnEarlierTryWasCutShort() throws IOException {
    new FannedDisk(root).write("abc1", copyFromUtf8("abc1"));
    Disk flat = new FileDisk(root);
    flat.write("abc2", copyFromUtf8("abc2"));
    flat.write("fff1", copyFromUtf8("fff1"));

    Disk disk = new FannedDisk(root);
    assertThat(disk.names()).containsExactly("abc1", "abc2", "fff1");
    for (String name : disk.names()) {
      assertThat(disk.read(name)).contains(copyFromUtf8(name));
    }
    assertThat(flat.names()).containsExactly("abc", "fff");
  }

  /** A link to itself cannot be looked up, not even by root. */
  @Test
  void whatCannotBeLookedUpDoesNotPassForAbsent() throws IOException {
    Disk disk = new FannedDisk(root);
    Files.createSymbolicLink(root.resolve("abc"), root.resolve("abc"));

    assertThatIOException().isThrownBy(() -> names(disk, "abc"));
    assertThat(disk.lacks("abc1")).isFalse();
    assertThat(disk.lacks("abd1")).isTrue();
  }

  @Test
  void noNameLeadsOutOfTheFolder() throws IOException {
    Disk disk = new FannedDisk(root);
    for (String name : List.of("", "..", "../key", "/etc/passwd", "abc/../../key")) {
      assertThatIllegalArgumentException().isThrownBy(() -> disk.read(name));
    }
  }

  private static List<String> names(Disk disk, String prefix) throws IOException {
    List<String> names = new ArrayList<>();
    disk.forEachName(prefix, names::add);
    return names;
  }
}
