package org.muster.core.files;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.UUID;

/**
 * Writes, renames and deletes files so that the change is on the disk when the method returns. That
 * takes a sync of the file and another of its folder, which holds its name. Every method blocks.
 */
public final class DurableFiles {
  /** For a file that holds a secret. Nobody else can read it from the moment that it is made. */
  public static final FileAttribute<?> OWNER_ONLY =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

  private DurableFiles() {}

  /** Writes a new file. It throws if there is one of that name already. */
  public static void create(Path file, ByteString content, FileAttribute<?>... attributes)
      throws IOException {
    writeNew(file, content, attributes);
    sync(folderOf(file));
  }

  /** Replaces a file. After a crash it has either its old content or the new. */
  public static void replace(Path file, ByteString content, FileAttribute<?>... attributes)
      throws IOException {
    Path draft = file.resolveSibling("." + file.getFileName() + "." + UUID.randomUUID());
    replace(file, draft, content, attributes);
  }

  /**
   * Does the same, for a caller that clears away the drafts which a crash leaves.
   *
   * @param draft where the content is written first: an unused name on the same file system
   */
  public static void replace(
      Path file, Path draft, ByteString content, FileAttribute<?>... attributes)
      throws IOException {
    try {
      writeNew(draft, content, attributes);
      move(draft, file);
    } catch (IOException failure) {
      Files.deleteIfExists(draft);
      throw failure;
    }
  }

  /**
   * Writes into a file that a user has named. It keeps its permissions, and may be a link, a pipe
   * or a device.
   */
  public static void overwrite(Path file, String text) throws IOException {
    Files.writeString(file, text);
    if (Files.isRegularFile(file)) {
      sync(file);
      sync(folderOf(file.toRealPath()));
    }
  }

  /** Renames a file or a folder whose content has been synced. It replaces a file of that name. */
  public static void move(Path from, Path to) throws IOException {
    Files.move(from, to, ATOMIC_MOVE);
    sync(folderOf(to));
  }

  /** Deletes a file, and returns whether it existed. */
  public static boolean delete(Path file) throws IOException {
    boolean existed = Files.deleteIfExists(file);
    if (existed) {
      sync(folderOf(file));
    }
    return existed;
  }

  /** Makes a folder and those above it. A synced file is lost if the name of one of them is. */
  public static void createFolders(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      createFolders(folderOf(folder));
      Files.createDirectories(folder);
      sync(folderOf(folder));
    }
  }

  /** Syncs a file's content, or the names in a folder. */
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }

  /** Like {@link #sync}, but leaves out a file's times, which saves a write. */
  static void syncContent(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(Files.isDirectory(path));
    }
  }

  private static void writeNew(Path file, ByteString content, FileAttribute<?>... attributes)
      throws IOException {
    FileChannel channel = FileChannel.open(file, Set.of(CREATE_NEW, WRITE), attributes);
    try (channel) {
      content.writeTo(Channels.newOutputStream(channel));
      channel.force(false);
    } catch (IOException failure) {
      Files.deleteIfExists(file);
      throw failure;
    }
  }

  private static Path folderOf(Path path) {
    return requireNonNull(path.toAbsolutePath().getParent());
  }
}
