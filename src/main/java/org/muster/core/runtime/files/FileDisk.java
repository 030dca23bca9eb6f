package org.muster.core.runtime.files;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.muster.core.runtime.Disk;

/** One folder, which one peer owns. Thread-safe. */
public final class FileDisk implements Disk {
  private static final String UNFINISHED = ".unfinished-";

  private final Path folder;
  private final AtomicLong writes = new AtomicLong();

  /** Makes the folder if need be, and removes what a crash left half written. */
  public FileDisk(Path folder) throws IOException {
    this.folder = folder.toAbsolutePath();
    createDurably(this.folder);
    try (DirectoryStream<Path> unfinished = Files.newDirectoryStream(folder, UNFINISHED + "*")) {
      for (Path file : unfinished) {
        Files.delete(file);
      }
    }
  }

  @Override
  public void write(String name, ByteString content) throws IOException {
    Path target = file(name);
    Path unfinished = folder.resolve(UNFINISHED + writes.incrementAndGet());
    try {
      try (FileChannel channel = FileChannel.open(unfinished, CREATE_NEW, WRITE)) {
        content.writeTo(Channels.newOutputStream(channel));
        channel.force(false);
      }
      Files.move(unfinished, target, ATOMIC_MOVE);
    } catch (IOException e) {
      Files.deleteIfExists(unfinished);
      throw e;
    }
    sync(folder);
  }

  @Override
  public Optional<ByteString> read(String name) throws IOException {
    try {
      return Optional.of(UnsafeByteOperations.unsafeWrap(Files.readAllBytes(file(name))));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
  }

  @Override
  public List<String> names() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> !name.startsWith("."))
          .sorted()
          .toList();
    }
  }

  /** Names can come from other sites, so none may lead out of the folder. */
  private Path file(String name) {
    checkArgument(
        !name.isEmpty() && !name.startsWith(".") && !name.contains("/") && !name.contains("\\"),
        "Not a plain file name: %s",
        name);
    return folder.resolve(name);
  }

  /** A synced file is still lost if the entry of a folder above it is not. */
  private static void createDurably(Path folder) throws IOException {
    Path parent = folder.getParent();
    if (parent != null && !Files.isDirectory(folder)) {
      createDurably(parent);
      Files.createDirectories(folder);
      sync(parent);
    }
  }

  private static void sync(Path folder) throws IOException {
    try (FileChannel channel = FileChannel.open(folder, READ)) {
      channel.force(true);
    }
  }
}
