package org.muster.runtime.files;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import org.muster.core.files.Syncer;

/**
 * Watches real files, and knows what a loss of power could leave of them. Until a file is synced,
 * each of its sectors may hold anything that was written there since, or garbage, and it may have
 * any length that it had. Until a folder is synced, each name may lead to any file that it led to.
 */
final class PowerLossModel implements Syncer, AutoCloseable {
  private static final int SECTOR_BYTES = 512;

  /** It stays open, so that it can be read after it is replaced, and its number is not reused. */
  private static final class Inode {
    final FileChannel channel;

    /** The first is what was synced, and the last is what is in memory. */
    final List<byte[]> contents = new ArrayList<>(List.of(new byte[0]));

    /** After a failed sync, Linux takes the pages for clean, and later syncs skip them. */
    boolean isFalselyClean;

    Inode(FileChannel channel) {
      this.channel = channel;
    }
  }

  private final Random random;
  private final Map<Object, Inode> inodes = new HashMap<>();

  /** What each watched name has led to, since its folder was synced. */
  private final Map<Path, List<Optional<Inode>>> names = new TreeMap<>();

  /** Runs when all the writes of a step have been made, and none of them is synced. */
  Runnable beforeSync = () -> {};

  /** One in so many syncs fails. */
  int syncsPerFailure = Integer.MAX_VALUE;

  PowerLossModel(List<Path> files, Random random) {
    this.random = random;
    files.forEach(file -> names.put(file, new ArrayList<>(List.of(Optional.empty()))));
  }

  @Override
  public void sync(Path path) throws IOException {
    look();
    beforeSync.run();
    if (random.nextInt(syncsPerFailure) == 0) {
      if (!Files.isDirectory(path)) {
        inodeAt(path).orElseThrow().isFalselyClean = true;
      }
      throw new IOException("Input/output error");
    }
    makeDurable(path);
  }

  /** It syncs only these paths, which is less than a real one does. */
  @Override
  public boolean trySyncTogether(Collection<Path> paths) {
    if (paths.isEmpty() || random.nextBoolean()) {
      return false;
    }
    try {
      look();
      beforeSync.run();
      for (Path path : paths) {
        makeDurable(path);
      }
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void makeDurable(Path path) throws IOException {
    if (Files.isDirectory(path)) {
      names.forEach(
          (file, targets) -> {
            if (path.equals(file.getParent())) {
              keepLast(targets);
            }
          });
    } else if (!inodeAt(path).orElseThrow().isFalselyClean) {
      keepLast(inodeAt(path).orElseThrow().contents);
    }
  }

  private static void keepLast(List<?> history) {
    history.subList(0, history.size() - 1).clear();
  }

  private void look() throws IOException {
    for (var name : names.entrySet()) {
      Optional<Inode> inode = inodeAt(name.getKey());
      if (!inode.equals(name.getValue().getLast())) {
        name.getValue().add(inode);
      }
    }
  }

  private Optional<Inode> inodeAt(Path file) throws IOException {
    if (Files.notExists(file)) {
      return Optional.empty();
    }
    Object number = Files.getAttribute(file, "unix:ino");
    Inode inode = inodes.get(number);
    if (inode == null) {
      inode = new Inode(FileChannel.open(file));
      inodes.put(number, inode);
    }
    byte[] content = Channels.newInputStream(inode.channel.position(0)).readAllBytes();
    if (!Arrays.equals(content, inode.contents.getLast())) {
      inode.contents.add(content);
      inode.isFalselyClean = false;
    }
    return Optional.of(inode);
  }

  /** Draws what the file would hold if the power went now. */
  Optional<byte[]> afterLossOfPower(Path file) throws IOException {
    look();
    return pick(names.getOrDefault(file, List.of())).map(inode -> mix(inode.contents));
  }

  private byte[] mix(List<byte[]> contents) {
    int length = pick(contents).length;
    List<byte[]> versions = contents.stream().map(each -> Arrays.copyOf(each, length)).toList();
    byte[] mixed = pick(versions).clone();
    boolean isTorn = random.nextBoolean();
    for (int from = 0; isTorn && from < length; from += SECTOR_BYTES) {
      int to = Math.min(length, from + SECTOR_BYTES);
      byte[] source = pick(versions);
      if (!Arrays.equals(source, from, to, versions.getFirst(), from, to)
          && random.nextInt(8) == 0) {
        source = new byte[length];
        random.nextBytes(source);
      }
      System.arraycopy(source, from, mixed, from, to - from);
    }
    return mixed;
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  @Override
  public void close() throws IOException {
    for (Inode inode : inodes.values()) {
      inode.channel.close();
    }
  }
}
