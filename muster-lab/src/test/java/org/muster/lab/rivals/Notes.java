package org.muster.lab.rivals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** What a later run must know, to start the same pact again. */
final class Notes {
  private Notes() {}

  /** The file's text. If there is no file yet, it is first written with the fresh text. */
  static String kept(Path file, String fresh) throws IOException {
    if (!Files.exists(file)) {
      Files.createDirectories(file.getParent());
      Files.writeString(file, fresh);
    }
    return Files.readString(file);
  }
}
