package org.muster.ingest.sources;

import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Objects;
import java.util.Optional;
import org.apache.commons.compress.compressors.CompressorInputStream;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.files.Compression;
import org.muster.ingest.lines.LineReader;
import org.muster.ingest.progress.FileRecord;

/** One file that is being read. It stays readable when it is renamed or deleted. */
final class OpenLog implements Closeable {
  private final Path path;
  private final BasicFileAttributes attributes;
  private final Optional<FileTime> birth;
  private final FileChannel channel;
  private final InputStream content;
  private final WrittenBytes written;
  private final boolean compressed;
  private final long sizeAtFirst;
  private final long skipped;
  private final LineReader lines;
  private FileStart start;
  private ByteString lastBytes = ByteString.EMPTY;
  private long lastBytesOffset;

  OpenLog(Path path, long offset) throws IOException {
    this.path = path;
    attributes = Files.readAttributes(path, BasicFileAttributes.class);
    birth = birthOf(path, attributes);
    channel = FileChannel.open(path);
    try {
      if (!isStillAt(path)) {
        throw new IOException(path + " was rotated while it was being opened");
      }
      sizeAtFirst = channel.size();
      // What is added to an archive from now on may be only half there when it is reached.
      InputStream opened =
          Compression.undo(ByteStreams.limit(Channels.newInputStream(channel), sizeAtFirst));
      compressed = opened instanceof CompressorInputStream;
      written = new WrittenBytes(channel);
      if (compressed) {
        BufferedInputStream unpacked = new BufferedInputStream(opened);
        unpacked.mark(FileStart.LENGTH);
        start = new FileStart(ByteString.copyFrom(unpacked.readNBytes(FileStart.LENGTH)));
        unpacked.reset();
        content = unpacked;
        rememberBytesBefore(sizeAtFirst);
        try {
          ByteStreams.exhaust(ByteStreams.limit(content, offset));
        } catch (IOException e) {
          throw new BrokenArchiveException(path, e);
        }
      } else {
        channel.position(offset);
        start = startNow();
        content = written;
      }
    } catch (IOException e) {
      channel.close();
      throw e;
    }
    skipped = offset;
    lines = new LineReader(content);
  }

  /** Throws if this is a damaged archive, before any of its lines is believed. */
  void check() throws BrokenArchiveException {
    try {
      if (compressed) {
        Compression.check(path);
      }
    } catch (IOException e) {
      throw new BrokenArchiveException(path, e);
    }
  }

  Path path() {
    return path;
  }

  /** The next line that has its newline; null if there is none yet. */
  @Nullable String nextLine() throws IOException {
    try {
      return lines.next();
    } catch (IOException e) {
      throw compressed ? new BrokenArchiveException(path, e) : e;
    }
  }

  /** The last line, if that has no newline. */
  @Nullable String rest() {
    return lines.rest();
  }

  /** The same, but it is left to be read again. */
  @Nullable String restSoFar() {
    return lines.restSoFar();
  }

  /** See {@link LineReader#zerosBeforeLast}. */
  long zerosBeforeLastLine() {
    return lines.zerosBeforeLast();
  }

  /** Returns bytes that have been passed, as they are now. */
  byte[] readAgain(long offset, int length) throws IOException {
    if (!compressed) {
      return bytesAt(offset, length).toByteArray();
    }
    try (OpenLog again = new OpenLog(path, offset)) {
      return again.content.readNBytes(length);
    }
  }

  boolean isCompressed() {
    return compressed;
  }

  long offset() {
    return skipped + lines.offset();
  }

  FileStart start() {
    return start;
  }

  /**
   * Names the file itself. The number of an inode is used again, so any birth time goes with it.
   */
  long inode() {
    return inodeOf(attributes, birth);
  }

  static long inodeOf(Path file) throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
    return inodeOf(attributes, birthOf(file, attributes));
  }

  static boolean hasInode(Path file, long inode) {
    try {
      return inodeOf(file) == inode;
    } catch (IOException gone) {
      return false;
    }
  }

  private static long inodeOf(BasicFileAttributes attributes, Optional<FileTime> birth) {
    return FileRecord.hash(attributes.fileKey() + " " + birth.map(String::valueOf).orElse(""));
  }

  private static Optional<FileTime> birthOf(Path file, BasicFileAttributes attributes)
      throws IOException {
    FileTime time = attributes.creationTime();
    return !time.equals(attributes.lastModifiedTime()) || LinuxFiles.hasBirthTime(file)
        ? Optional.of(time)
        : Optional.empty();
  }

  /** It is 0 if it is not known, and for a file that was written before it, and so is a copy. */
  long bornMillis() {
    long born = birth.map(FileTime::toMillis).orElse(0L);
    return born > modifiedMillis() ? 0 : born;
  }

  long modifiedMillis() {
    return attributes.lastModifiedTime().toMillis();
  }

  /** Nothing has been written to it since this time. */
  long writtenMillis() throws IOException {
    return isStillAt(path)
        ? Files.getLastModifiedTime(path).toMillis()
        : System.currentTimeMillis();
  }

  boolean isStillAt(Path name) throws IOException {
    try {
      Object key = Files.readAttributes(name, BasicFileAttributes.class).fileKey();
      return Objects.equals(key, attributes.fileKey());
    } catch (NoSuchFileException gone) {
      return false;
    }
  }

  /**
   * Returns whether the file's start, or the last bytes that had been read at the call before, have
   * changed. If so, what was just read cannot be trusted.
   */
  boolean wasRewritten() throws IOException {
    if (compressed) {
      return !bytesAt(lastBytesOffset, lastBytes.size()).equals(lastBytes);
    }
    FileStart now = startNow();
    boolean same =
        now.bytes().startsWith(start.bytes())
            && bytesAt(lastBytesOffset, lastBytes.size()).equals(lastBytes);
    if (same) {
      start = now;
      rememberBytesBefore(channel.position());
    }
    return !same;
  }

  /** Returns whether this is an archive that must be opened again to reach its end. */
  boolean hasNewMembers() throws IOException {
    return compressed && channel.size() > sizeAtFirst;
  }

  boolean hasBeenReadWhole() throws IOException {
    return compressed ? !hasNewMembers() : written.areAllRead();
  }

  boolean isShorterThanRead() throws IOException {
    return !compressed && channel.size() < channel.position();
  }

  @Override
  public void close() throws IOException {
    content.close();
  }

  private FileStart startNow() throws IOException {
    return new FileStart(bytesAt(0, written.lengthUpTo(FileStart.LENGTH)));
  }

  private void rememberBytesBefore(long end) throws IOException {
    lastBytesOffset = Math.max(0, end - FileStart.LENGTH);
    lastBytes = bytesAt(lastBytesOffset, (int) (end - lastBytesOffset));
  }

  private ByteString bytesAt(long offset, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    channel.read(bytes, offset);
    return ByteString.copyFrom(bytes.flip());
  }
}
