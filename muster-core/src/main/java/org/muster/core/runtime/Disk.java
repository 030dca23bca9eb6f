package org.muster.core.runtime;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** A folder of small, whole files. Every method blocks: call it at start or through offload. */
public interface Disk {
  /** On return the file survives a loss of power. A crash leaves the old content or the new. */
  void write(String name, ByteString content) throws IOException;

  Optional<ByteString> read(String name) throws IOException;

  boolean has(String name);

  /** The file's length in bytes, or 0 if it is not there. */
  long size(String name);

  /** Says whether the file was there. It may be there again after a loss of power. */
  boolean delete(String name) throws IOException;

  /** The free space on the device that holds the folder. */
  long freeBytes();

  /** In no order, and without holding them all in memory. */
  void forEachName(String prefix, Consumer<String> action) throws IOException;

  /** Sorted. */
  default List<String> names() throws IOException {
    List<String> names = new ArrayList<>();
    forEachName("", names::add);
    Collections.sort(names);
    return names;
  }
}
