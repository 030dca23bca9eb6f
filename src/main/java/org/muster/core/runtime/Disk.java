package org.muster.core.runtime;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** A folder of small, whole files. Every method blocks: call it at start or through offload. */
public interface Disk {
  /** On return the file survives a loss of power. A crash leaves the old content or the new. */
  void write(String name, ByteString content) throws IOException;

  Optional<ByteString> read(String name) throws IOException;

  /** Sorted. */
  List<String> names() throws IOException;
}
