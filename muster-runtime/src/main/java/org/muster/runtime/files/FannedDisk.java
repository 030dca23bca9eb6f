package org.muster.runtime.files;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.muster.core.files.DurableFiles;
import org.muster.core.files.Inodes;
import org.muster.core.runtime.Disk;

/**
 * A disk for millions of files. Each file lies in a folder named after its first three characters,
 * so listing the files with one prefix does not read the others. Thread-safe.
 */
public final class FannedDisk implements Disk {
  private static final int PREFIX_LENGTH = 3;

  /** So many inodes are left to others, or that share of them if it is more. */
  private static final long LEAST_INODES_LEFT = 1_024;

  private static final int SHARE_OF_INODES_LEFT = 16;

  private final Path root;
  private final FileDisk top;

  /**
   * The folders whose entries are known to be synced. It is not enough that a folder exists,
   * because whoever made it may not have synced the root yet.
   */
  private final Set<String> durableFolders = ConcurrentHashMap.newKeySet();

  /** Files that lie in the root itself, as a {@link FileDisk} leaves them, are moved into place. */
  public FannedDisk(Path root) throws IOException {
    this.root = root.toAbsolutePath();
    top = new FileDisk(root);
    fanOut();
  }

  @Override
  public void write(String name, ByteString content) throws IOException {
    Path folder = folderOf(name);
    String prefix = folder.getFileName().toString();
    boolean isDurable = durableFolders.contains(prefix) && Files.isDirectory(folder);
    if (!isDurable) {
      Files.createDirectories(folder);
    }
    top.write(folder.resolve(name), content);
    if (!isDurable) {
      // The root is synced last, because syncing the file has by then done most of that work.
      DurableFiles.sync(root);
      durableFolders.add(prefix);
    }
  }

  @Override
  public Optional<ByteString> read(String name) throws IOException {
    return FileDisk.read(folderOf(name).resolve(name));
  }

  @Override
  public ByteString read(String name, int offset, int length) throws IOException {
    try (FileChannel channel = FileChannel.open(folderOf(name).resolve(name))) {
      return UnsafeByteOperations.unsafeWrap(
          Channels.newInputStream(channel.position(offset)).readNBytes(length));
    } catch (NoSuchFileException e) {
      return ByteString.EMPTY;
    }
  }

  @Override
  public boolean has(String name) {
    return Files.exists(folderOf(name).resolve(name));
  }

  @Override
  public boolean lacks(String name) {
    return Files.notExists(folderOf(name).resolve(name));
  }

  @Override
  public long size(String name) {
    return folderOf(name).resolve(name).toFile().length();
  }

  @Override
  public void writeStamp(String name) throws IOException {
    new FileDisk(folderOf(name)).writeStamp(name);
  }

  @Override
  public long stamp(String name) throws IOException {
    return has(name) ? new FileDisk(folderOf(name)).stamp(name) : NO_STAMP;
  }

  /** The deletion is not synced. Only spare copies are deleted, and one that returns goes again. */
  @Override
  public boolean delete(String name) throws IOException {
    return Files.deleteIfExists(folderOf(name).resolve(name));
  }

  @Override
  public long freeBytes() {
    return top.freeBytes();
  }

  @Override
  public long spareFiles() {
    Inodes inodes = Inodes.of(root);
    long left = Math.max(LEAST_INODES_LEFT, inodes.total() / SHARE_OF_INODES_LEFT);
    return Math.max(0, inodes.free() - left);
  }

  @Override
  public void forEachName(String prefix, Consumer<String> action) throws IOException {
    Set<String> folders = new TreeSet<>();
    if (prefix.length() < PREFIX_LENGTH) {
      top.forEachName(prefix, folders::add);
    } else {
      folders.add(prefix.substring(0, PREFIX_LENGTH));
    }
    for (String folder : folders) {
      if (folder.length() == PREFIX_LENGTH && isFolder(top.file(folder))) {
        FileDisk.forEachName(top.file(folder), prefix, action);
      }
    }
  }

  /** Unlike {@link Files#isDirectory}, it does not take a failure of the disk for a no. */
  private static boolean isFolder(Path path) throws IOException {
    try {
      return Files.readAttributes(path, BasicFileAttributes.class).isDirectory();
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  /**
   * Moves files from the root into their folders. A crash midway leaves each file in one place or
   * the other, and the next start continues.
   */
  private void fanOut() throws IOException {
    Set<Path> filled = new TreeSet<>();
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(root, "[!.]???*")) {
      for (Path entry : entries) {
        if (Files.isRegularFile(entry)) {
          String name = entry.getFileName().toString();
          Path folder = folderOf(name);
          if (filled.add(folder)) {
            Files.createDirectories(folder);
          }
          Files.move(entry, folder.resolve(name), ATOMIC_MOVE);
        }
      }
    }
    for (Path folder : filled) {
      DurableFiles.sync(folder);
    }
    if (!filled.isEmpty()) {
      DurableFiles.sync(root);
    }
  }

  private Path folderOf(String name) {
    checkArgument(name.length() > PREFIX_LENGTH, "Too short a name: %s", name);
    return top.file(name).resolveSibling(name.substring(0, PREFIX_LENGTH));
  }
}
