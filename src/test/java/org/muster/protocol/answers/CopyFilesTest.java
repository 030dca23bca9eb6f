package org.muster.protocol.answers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.runtime.Disk;
import org.muster.core.runtime.files.FileDisk;

class CopyFilesTest {
  private static final String ONE = "1".repeat(40);
  private static final String OTHER = "2".repeat(40);
  private static final ByteString CIPHERTEXT = ByteString.copyFromUtf8("123456789");

  @TempDir Path folder;

  @Test
  void anotherAnswersFileIsDamaged() throws IOException {
    Disk disk = new FileDisk(folder);
    CopyFiles files = new CopyFiles(disk);
    files.write(ONE, CIPHERTEXT);
    disk.write(OTHER, disk.read(ONE).orElseThrow());
    assertThat(files.read(ONE).ciphertext()).contains(CIPHERTEXT);
    assertThat(files.read(OTHER).isDamaged()).isTrue();
  }

  @Test
  void aFileOfTheFirstVersionIsStillReadAndChecked() throws IOException {
    Disk disk = new FileDisk(folder);
    ByteString header =
        ByteString.copyFromUtf8("muster-answer-1\n").concat(ByteString.fromHex("839206e3"));
    disk.write(ONE, header.concat(CIPHERTEXT));
    disk.write(OTHER, header.concat(CIPHERTEXT.substring(1)));
    assertThat(new CopyFiles(disk).read(ONE).ciphertext()).contains(CIPHERTEXT);
    assertThat(new CopyFiles(disk).read(OTHER).isDamaged()).isTrue();
  }
}
