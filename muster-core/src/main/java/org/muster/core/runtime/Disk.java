package org.muster.core.runtime;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** A folder of small, whole files. Its methods block: call them at start or through offload. */
public interface Disk {
  /** The {@link #stamp} of a file that is not there. */
  long NO_STAMP = 0;

  /**
   * Replaces a file atomically and durably. After a crash the file has either its old content or
   * the new.
   */
  void write(String name, ByteString content) throws IOException;

  Optional<ByteString> read(String name) throws IOException;

  /**
   * Like {@link #write}, for a file that is rewritten all the time. It does not block, and the disk
   * may let many saves share a sync. A file may have only one save under way.
   *
   * @param done hears on the loop why the save failed, or nothing once it is durable
   */
  default void save(
      Loop loop, String name, ByteString content, Consumer<Optional<IOException>> done) {
    loop.offload(
        () -> {
          try {
            write(name, content);
            return Optional.<IOException>empty();
          } catch (IOException failure) {
            return Optional.of(failure);
          }
        },
        done);
  }

  /** Reads a file that was {@linkplain #save saved} or written. */
  default Optional<ByteString> load(String name) throws IOException {
    return read(name);
  }

  /**
   * Reads a part of a file. It is shorter where the file ends, and empty if there is no such file.
   */
  default ByteString read(String name, int offset, int length) throws IOException {
    ByteString file = read(name).orElse(ByteString.EMPTY);
    ByteString rest = file.substring(Math.min(offset, file.size()));
    return rest.substring(0, Math.min(length, rest.size()));
  }

  boolean has(String name);

  /**
   * Whether the file is known not to be there. If the disk fails, this and {@link #has} are false.
   */
  boolean lacks(String name);

  /** The file's length in bytes, or 0 if it is not there. */
  long size(String name);

  /** Makes a file that has no content but a {@link #stamp}. */
  void writeStamp(String name) throws IOException;

  /**
   * Returns a number that stays the same while such a file stays where it is, and that no copy of
   * it has, even one that is put in its place.
   */
  long stamp(String name) throws IOException;

  /**
   * Returns a number that changes whenever the disk may have been set back to an image without any
   * other sign, which takes a reboot. It is always 0 for a disk that keeps no watch on that.
   */
  default long boot() {
    return 0;
  }

  /**
   * Deletes a file, and returns whether it existed. That is durable, unless the kind of disk says
   * otherwise.
   */
  boolean delete(String name) throws IOException;

  /** The free space on the device that holds the folder. */
  long freeBytes();

  /** How many more files may be made without taking the last ones from the site's other folders. */
  default long spareFiles() {
    return Long.MAX_VALUE;
  }

  /**
   * Whether a file that was {@linkplain #load loaded} may have had a later version that has rotted.
   */
  default boolean wasDamaged(String name) {
    return false;
  }

  /**
   * Passes each file name with this prefix to the action, in no particular order and without
   * holding them all in memory.
   */
  void forEachName(String prefix, Consumer<String> action) throws IOException;

  /** Returns the names of all files, sorted. */
  default List<String> names() throws IOException {
    List<String> names = new ArrayList<>();
    forEachName("", names::add);
    Collections.sort(names);
    return names;
  }
}
