package org.muster.runtime.files;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.muster.core.files.Committer;
import org.muster.core.files.DurableFiles;
import org.muster.core.runtime.Disk;
import org.muster.core.runtime.Loop;

/** A disk that is one folder, which one peer owns. Thread-safe. */
public final class FileDisk implements Disk {
  private static final String UNFINISHED = ".unfinished-";
  private static final String END_OF_LINKS = ".empty";
  private static final FileTime LONG_AGO = FileTime.from(Instant.parse("2000-01-01T00:00:00Z"));
  private static final FileTime STAMPS_ARE_OLDER =
      FileTime.from(Instant.parse("2010-01-01T00:00:00Z"));

  /** Hears of each read and write, on its thread. */
  interface Observer {
    default void beforeWrite(Path file, ByteString content) throws IOException {}

    void afterWrite(Path file, ByteString content);

    default void beforeRead(Path file) throws IOException {}
  }

  private record Saving(Committer committer, SlotFiles files) {}

  private final Path folder;
  private final List<Observer> observers;
  private final long boot;
  private final AtomicLong writes;
  private final @Nullable Saving saving;

  /** Makes the folder if need be, and removes what a crash left half written. */
  public FileDisk(Path folder) throws IOException {
    this(folder, List.of(), 0);
  }

  FileDisk(Path folder, List<Observer> observers, long boot) throws IOException {
    this.folder = folder.toAbsolutePath();
    this.observers = observers;
    this.boot = boot;
    writes = new AtomicLong();
    saving = null;
    DurableFiles.createFolders(this.folder);
    try (DirectoryStream<Path> unfinished = Files.newDirectoryStream(folder, UNFINISHED + "*")) {
      for (Path file : unfinished) {
        Files.delete(file);
      }
    }
  }

  private FileDisk(FileDisk plain, Saving saving) {
    folder = plain.folder;
    observers = plain.observers;
    boot = plain.boot;
    writes = plain.writes;
    this.saving = saving;
  }

  /** Returns this disk, with saves that overwrite their files and share the volume's syncs. */
  public FileDisk savingOn(Volumes.Volume volume) {
    return new FileDisk(
        this, new Saving(volume.committer(), new SlotFiles(folder, volume.syncer())));
  }

  @Override
  public void save(
      Loop loop, String name, ByteString content, Consumer<Optional<IOException>> done) {
    if (saving == null) {
      Disk.super.save(loop, name, content, done);
      return;
    }
    Path file = file(name);
    SlotFiles files = saving.files();
    saving
        .committer()
        .commitSoon(
            () -> {
              beforeWrite(file, content);
              return files.save(file, newDraft(), content, () -> afterWrite(file, content));
            },
            failure -> loop.execute(() -> done.accept(failure)));
  }

  @Override
  public Optional<ByteString> load(String name) throws IOException {
    Path file = file(name);
    Optional<ByteString> content =
        saving == null ? read(file).map(Slots::contentOf) : saving.files().load(file);
    // The observers come second, so that they see nothing that has yet to be synced.
    beforeRead(file);
    return content;
  }

  @Override
  public boolean wasDamaged(String name) {
    return saving != null && saving.files().wasDamaged(file(name));
  }

  @Override
  public void write(String name, ByteString content) throws IOException {
    write(file(name), content);
  }

  /** Writes a file atomically and durably. The target may be in a folder inside this one. */
  void write(Path target, ByteString content) throws IOException {
    beforeWrite(target, content);
    DurableFiles.replace(target, newDraft(), content);
    afterWrite(target, content);
  }

  private void beforeWrite(Path file, ByteString content) throws IOException {
    for (Observer observer : observers) {
      observer.beforeWrite(file, content);
    }
  }

  private void afterWrite(Path file, ByteString content) {
    observers.forEach(observer -> observer.afterWrite(file, content));
  }

  private void beforeRead(Path file) throws IOException {
    for (Observer observer : observers) {
      observer.beforeRead(file);
    }
  }

  private Path newDraft() {
    return folder.resolve(UNFINISHED + writes.incrementAndGet());
  }

  @Override
  public Optional<ByteString> read(String name) throws IOException {
    beforeRead(file(name));
    return read(file(name));
  }

  static Optional<ByteString> read(Path file) throws IOException {
    try {
      return Optional.of(UnsafeByteOperations.unsafeWrap(Files.readAllBytes(file)));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
  }

  @Override
  public boolean has(String name) {
    return Files.exists(file(name));
  }

  @Override
  public boolean lacks(String name) {
    return Files.notExists(file(name));
  }

  @Override
  public long size(String name) {
    return file(name).toFile().length();
  }

  /**
   * Makes a symbolic link, since no tool can write into one: a copy is always a new inode. It leads
   * to an empty file, because tools that follow links fail on a dangling one.
   */
  @Override
  public void writeStamp(String name) throws IOException {
    write(folder.resolve(END_OF_LINKS), ByteString.EMPTY);
    Path draft = newDraft();
    try {
      Files.createSymbolicLink(draft, Path.of(END_OF_LINKS));
    } catch (FileSystemException hasNoLinks) {
      Files.createFile(draft);
    }
    Files.getFileAttributeView(draft, BasicFileAttributeView.class, NOFOLLOW_LINKS)
        .setTimes(LONG_AGO, LONG_AGO, null);
    DurableFiles.move(draft, file(name));
  }

  /** Gives a new stamp to each file that {@link #writeStamp} has made. */
  void changeStamps() throws IOException {
    for (String name : names()) {
      if (Files.getLastModifiedTime(file(name), NOFOLLOW_LINKS).compareTo(STAMPS_ARE_OLDER) < 0) {
        writeStamp(name);
      }
    }
  }

  /** A link's stamp rests on its birth, which a new owner, mode or hard link does not alter. */
  @Override
  public long stamp(String name) throws IOException {
    try {
      InodeTimes times = InodeTimes.of(file(name));
      return Files.isSymbolicLink(file(name)) ? times.birthMicros() : times.changeMicros();
    } catch (NoSuchFileException e) {
      return NO_STAMP;
    }
  }

  @Override
  public long boot() {
    return boot;
  }

  @Override
  public boolean delete(String name) throws IOException {
    return DurableFiles.delete(file(name));
  }

  @Override
  public long freeBytes() {
    // The folder itself may have been deleted. A FannedDisk makes it again when it writes.
    Path existing = folder;
    while (!Files.exists(existing) && existing.getParent() != null) {
      existing = requireNonNull(existing.getParent());
    }
    return existing.toFile().getUsableSpace();
  }

  @Override
  public void forEachName(String prefix, Consumer<String> action) throws IOException {
    forEachName(folder, prefix, action);
  }

  static void forEachName(Path folder, String prefix, Consumer<String> action) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder)) {
      for (Path file : files) {
        String name = file.getFileName().toString();
        if (name.startsWith(prefix) && !name.startsWith(".")) {
          action.accept(name);
        }
      }
    } catch (DirectoryIteratorException midway) {
      throw midway.getCause();
    }
  }

  /**
   * Returns a file's path. Names can come from other sites, so one that would lead out of the
   * folder is rejected.
   */
  Path file(String name) {
    checkArgument(
        !name.isEmpty() && !name.startsWith(".") && !name.contains("/") && !name.contains("\\"),
        "Not a plain file name: %s",
        name);
    return folder.resolve(name);
  }
}
