package org.muster.peer.enrolment;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.temporal.ChronoField;
import org.muster.core.files.DurableFiles;
import org.muster.peer.configuration.Ownership;

/**
 * Tells a founder's first start from a start with a lost disk, by a file in the state folder. The
 * file is made together with the site and deleted at its first start, so a new disk cannot have it.
 * The folder of the site's marks has such a file too, in case the state folder is mounted later.
 */
public final class FirstStart {
  private static final String FILE = "first-start";

  private FirstStart() {}

  /** Lets the peer that next starts with this folder take the charter for the whole roster. */
  public static void expect(Path folder) throws IOException {
    if (Files.notExists(folder)) {
      DurableFiles.createFolders(folder);
      Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
      Ownership.inherit(folder);
    }
    Path file = folder.resolve(FILE);
    DurableFiles.replace(file, ByteString.EMPTY);
    String birth = birthOf(file);
    Files.writeString(file, birth);
    if (!birth.equals(birthOf(file))) {
      // This file system gives the time of modification instead, so it cannot tell a copy.
      Files.writeString(file, "");
    }
    DurableFiles.sync(file);
  }

  /**
   * Whether the folder has the very file that was made with the site. A copy of it may have been
   * put back long after the first start. Moving the file, or changing its owner, makes no copy.
   */
  public static boolean hasOriginal(Path folder) {
    Path file = folder.resolve(FILE);
    try {
      String recorded = Files.readString(file);
      return recorded.isEmpty() || recorded.equals(birthOf(file));
    } catch (IOException missingOrUnreadable) {
      return isExpected(folder);
    }
  }

  /** It leaves out whole seconds, which a library that shifts the process's clock may alter. */
  private static String birthOf(Path file) throws IOException {
    FileTime born = Files.readAttributes(file, BasicFileAttributes.class).creationTime();
    return Integer.toString(born.toInstant().get(ChronoField.NANO_OF_SECOND));
  }

  public static boolean isExpected(Path folder) {
    return Files.exists(folder.resolve(FILE));
  }

  public static void end(Path folder) throws IOException {
    DurableFiles.delete(folder.resolve(FILE));
  }
}
