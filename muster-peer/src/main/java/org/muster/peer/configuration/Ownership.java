package org.muster.peer.configuration;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.util.UUID;
import org.muster.core.files.DurableFiles;

/** Lets an administrator run commands as root, on the files of a peer that runs as another user. */
public final class Ownership {
  private Ownership() {}

  /** Replaces a file durably. The new one has its owner before a running peer can come upon it. */
  public static void replace(Path file, ByteString content) throws IOException {
    Path draft = file.resolveSibling("." + file.getFileName() + "." + UUID.randomUUID());
    try {
      DurableFiles.create(draft, content);
      inherit(draft);
      DurableFiles.move(draft, file);
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  /**
   * When root has made the file, gives it to the owner of its folder. Otherwise it does nothing.
   */
  public static void inherit(Path file) throws IOException {
    if ("root".equals(System.getProperty("user.name"))) {
      PosixFileAttributes folder =
          Files.readAttributes(
              file.toAbsolutePath().resolveSibling("."), PosixFileAttributes.class);
      PosixFileAttributeView view =
          Files.getFileAttributeView(file, PosixFileAttributeView.class, NOFOLLOW_LINKS);
      view.setOwner(folder.owner());
      view.setGroup(folder.group());
      if (!Files.isSymbolicLink(file)) {
        // After a loss of power, the peer could not read a key that was root's again.
        DurableFiles.sync(file);
      }
    }
  }
}
