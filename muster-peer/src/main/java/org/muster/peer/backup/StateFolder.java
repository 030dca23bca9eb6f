package org.muster.peer.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.EnumSet;
import java.util.Set;
import org.muster.core.files.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Readies a site's state folder for its peer. */
public final class StateFolder {
  private static final Logger LOG = LoggerFactory.getLogger(StateFolder.class);
  private static final Set<PosixFilePermission> OF_OTHERS =
      EnumSet.of(
          PosixFilePermission.OTHERS_READ,
          PosixFilePermission.OTHERS_WRITE,
          PosixFilePermission.OTHERS_EXECUTE);

  private StateFolder() {}

  /** Makes the folder if there is none. Throws if a restore into it has not finished. */
  public static void prepare(Path folder) throws IOException {
    if (Files.exists(folder.resolve(Layout.UNPACKING))) {
      throw new IOException(
          ("A restore into %s has not finished. Run `muster restore` again, or empty the folder, with"
                  + " its %s, to start without the backup.")
              .formatted(folder, Layout.UNPACKING));
    }
    if (Files.notExists(folder)) {
      DurableFiles.createFolders(folder);
      Files.setPosixFilePermissions(folder, Layout.PRIVATE_FOLDER.value());
    }
    closeToOthers(folder);
  }

  /** Whether the folder holds a restored backup that no peer has checked yet. */
  public static boolean isRestored(Path folder) {
    return Files.exists(folder.resolve(Layout.RESTORED));
  }

  /** Blocks. If it fails, the next start checks the folder as strictly once more. */
  public static boolean endRestore(Path folder) {
    try {
      return DurableFiles.delete(folder.resolve(Layout.RESTORED));
    } catch (IOException e) {
      LOG.warn("Cannot delete {} in {}: {}", Layout.RESTORED, folder, e.getMessage());
      return false;
    }
  }

  /** It holds unmasked logs and secrets. What its group may do is left to the operator. */
  static void closeToOthers(Path folder) {
    try {
      Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(folder);
      if (permissions.removeAll(OF_OTHERS)) {
        Files.setPosixFilePermissions(folder, permissions);
      }
    } catch (IOException e) {
      LOG.warn("Every user may be able to read {}. Run `chmod o= {}`.", folder, folder);
    }
  }
}
