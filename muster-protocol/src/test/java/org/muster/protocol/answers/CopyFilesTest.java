package org.muster.protocol.answers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.runtime.Disk;
import org.muster.protocol.answers.CopyFiles.Found;
import org.muster.protocol.answers.wire.Copy;
import org.muster.runtime.files.FileDisk;

class CopyFilesTest {
  private static final String ONE = "1".repeat(40);
  private static final String OTHER = "2".repeat(40);
  private static final ByteString CIPHERTEXT = ByteString.copyFromUtf8("123456789");
  private static final Copy COPY =
      Copy.newBuilder().setLocator(ONE).setCiphertext(CIPHERTEXT).build();

  @TempDir Path folder;

  @Test
  void anotherAnswersFileIsDamaged() throws IOException {
    Disk disk = new FileDisk(folder);
    CopyFiles files = new CopyFiles(disk);
    files.write(COPY);
    disk.write(OTHER, disk.read(ONE).orElseThrow());
    assertThat(files.read(ONE)).isEqualTo(new Found.Sound(COPY));
    assertThat(files.read(OTHER)).isEqualTo(new Found.Damaged());
  }

  @Test
  void aFileOfTheFirstVersionIsStillReadAndChecked() throws IOException {
    Disk disk = new FileDisk(folder);
    ByteString header =
        ByteString.copyFromUtf8("muster-answer-1\n").concat(ByteString.fromHex("839206e3"));
    disk.write(ONE, header.concat(CIPHERTEXT));
    disk.write(OTHER, header.concat(CIPHERTEXT.substring(1)));
    assertThat(new CopyFiles(disk).read(ONE)).isEqualTo(new Found.Sound(COPY));
    assertThat(new CopyFiles(disk).read(OTHER)).isEqualTo(new Found.Damaged());
  }
}
