package org.muster.runtime.files;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The digests of a folder's files, in the machine's memory. That outlasts the peer, and does not go
 * back when a volume is rolled back. It never expects more than has been synced, so no crash makes
 * the folder look older. A digest is the target of a symbolic link, which takes no page of memory.
 */
final class FolderMemory implements FileDisk.Observer {
  private static final Logger LOG = LoggerFactory.getLogger(FolderMemory.class);

  /** The clock is stepped by less when it is only being corrected. */
  private static final long CLOCK_JUMP_SECONDS = 60;

  private final Path folder;
  private final Path memory;
  private final long boot;

  /**
   * @param root a file system in memory, which all users may share
   * @param bootSeconds when the machine booted, by its clock as it is now
   */
  FolderMemory(Path folder, Path root, long bootSeconds) throws IOException {
    this.folder = folder;
    Object user = Files.getAttribute(Path.of("/proc/self"), "unix:uid");
    Path own = root.resolve("muster-" + user);
    Files.createDirectories(
        own, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    if (!Files.getAttribute(own, "unix:uid", NOFOLLOW_LINKS).equals(user)) {
      throw new IOException(own + " belongs to another user");
    }
    // A rollback keeps the inode. Another folder that has had this path for a while does not.
    Object inode = Files.getAttribute(folder, "unix:ino");
    String path = digest(ByteString.copyFromUtf8(folder.toRealPath().toString()));
    memory = own.resolve(inode + "-" + path);
    boot = recallBoot(memory.resolveSibling(memory.getFileName() + ".boot"), bootSeconds);
    Files.createDirectories(memory);
  }

  /** A machine that was set back together with its memory shows only a jump of its clock. */
  private long recallBoot(Path link, long bootSeconds) throws IOException {
    long number = newBoot();
    if (Files.exists(memory) && !Files.isSymbolicLink(link)) {
      // Release 0.3.0 has run in this boot. It saved no number, which reads as 0.
      number = 0;
    } else if (Files.exists(memory)) {
      List<String> kept = Splitter.on(' ').splitToList(Files.readSymbolicLink(link).toString());
      if (bootSeconds - Long.parseLong(kept.getLast()) <= CLOCK_JUMP_SECONDS) {
        number = Long.parseLong(kept.getFirst());
      }
    }
    Path draft = link.resolveSibling(link.getFileName() + ".draft");
    Files.deleteIfExists(draft);
    Files.createSymbolicLink(draft, Path.of(number + " " + bootSeconds));
    Files.move(draft, link, StandardCopyOption.ATOMIC_MOVE);
    return number;
  }

  static long newBoot() {
    return ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
  }

  /** A number that lasts for as long as this memory would show a rollback. */
  long boot() {
    return boot;
  }

  /** Whether some file is not as it was last written. */
  boolean isContradicted() throws IOException {
    for (Path link : MoreFiles.listFiles(memory)) {
      String found = digest(folder.resolve(link.getFileName()));
      if (!Files.readSymbolicLink(link).toString().contains(found)) {
        return true;
      }
    }
    return false;
  }

  void forget() throws IOException {
    for (Path link : MoreFiles.listFiles(memory)) {
      Files.delete(link);
    }
  }

  @Override
  public void beforeWrite(Path file, ByteString content) throws IOException {
    expect(file, digest(file) + " or " + digest(content));
  }

  @Override
  public void afterWrite(Path file, ByteString content) {
    expect(file, digest(content));
  }

  /** A file may not be written again for a long time after a reboot. */
  @Override
  public synchronized void beforeRead(Path file) throws IOException {
    if (!Files.isSymbolicLink(memory.resolve(file.getFileName()))) {
      expect(file, digest(file));
    }
  }

  private synchronized void expect(Path file, String digests) {
    Path link = memory.resolve(file.getFileName());
    try {
      Files.deleteIfExists(link);
      Files.createSymbolicLink(link, Path.of(digests));
    } catch (IOException unwritable) {
      LOG.debug("Cannot remember {}", file, unwritable);
    }
  }

  private static String digest(Path file) throws IOException {
    return FileDisk.read(file).map(Slots::contentOf).map(FolderMemory::digest).orElse("missing");
  }

  private static String digest(ByteString content) {
    return Hashing.murmur3_128().hashBytes(content.asReadOnlyByteBuffer()).toString();
  }
}
