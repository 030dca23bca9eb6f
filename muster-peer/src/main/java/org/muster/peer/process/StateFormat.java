package org.muster.peer.process;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.muster.runtime.files.FileDisk;

/**
 * The format of a state folder as a whole: one number, in a file of its own. A release that writes
 * anything there that the one before would misread raises the number. A peer that finds a higher
 * number than its own stops before it has opened any other file. Otherwise it could take a file
 * that it cannot parse for a damaged one, and overwrite it.
 */
final class StateFormat {
  /** The format that this release writes. CONTRIBUTING.md says when to raise it. */
  static final int CURRENT = 8;

  /**
   * That of the files beside the key, which no restore takes back. It is written among the marks,
   * once a release has raised it.
   */
  private static final int OF_MARKS = 0;

  /** Earlier formats kept nothing of a followed pattern that had no file. */
  private static final int FIRST_WITH_PATTERNS = 5;

  private static final String FILE = "format";
  private static final String UPGRADED = "upgraded";

  private StateFormat() {}

  /**
   * A file that is there from the upgrade of such a format until the site's sources have started.
   */
  static Path upgradeMark(Path folder) {
    return folder.resolve(UPGRADED);
  }

  /** Throws if the folder is too new for this release. It writes nothing. */
  static void check(Path folder) throws IOException {
    check(folder, CURRENT);
  }

  /** The same for the files beside a key, given the folder of its marks. */
  static void checkMarks(Path folder) throws IOException {
    check(folder, OF_MARKS);
  }

  private static void check(Path folder, int newest) throws IOException {
    int found = read(folder);
    if (found > newest) {
      throw new IOException(
          ("%s has format %d, and this Muster reads formats up to %d. Nothing in it was changed:"
                  + " run the release that wrote it, or a later one.")
              .formatted(folder, found, newest));
    }
  }

  /**
   * Records the current format. Call it with the folder locked, and before anything is written in
   * that format.
   */
  static void record(Path folder) throws IOException {
    int found = read(folder);
    if (found < CURRENT) {
      if (found > 0 && found < FIRST_WITH_PATTERNS) {
        new FileDisk(folder).write(UPGRADED, ByteString.EMPTY);
      }
      new FileDisk(folder).write(FILE, ByteString.copyFrom(CURRENT + "\n", US_ASCII));
    }
  }

  /**
   * Reads the folder's format. A folder without the file is empty, or is from before the first
   * release.
   */
  private static int read(Path folder) throws IOException {
    Path file = folder.resolve(FILE);
    if (Files.notExists(file)) {
      return 0;
    }
    Integer format = Ints.tryParse(new String(Files.readAllBytes(file), US_ASCII).strip());
    if (format == null) {
      throw new IOException(
          file + " is damaged. If no later release has run on this folder, delete that file.");
    }
    return format;
  }
}
