package org.muster.protocol.membership;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.muster.core.runtime.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads and writes files that consist of a checksum, a version and a message. A damaged file is
 * treated as lost.
 */
record CheckedFiles(Disk disk, String site) {
  private static final Logger LOG = LoggerFactory.getLogger(CheckedFiles.class);
  private static final int VERSION = 1;

  void write(String name, ByteString message) throws IOException {
    ByteString checked = encode(VERSION).concat(message);
    disk.write(name, checksum(checked).concat(checked));
  }

  Optional<ByteString> read(String name) throws IOException {
    Optional<ByteString> file = disk.read(name);
    if (file.isEmpty()) {
      return file;
    }
    ByteString content = file.get();
    if (content.size() < 2 * Integer.BYTES
        || !content.startsWith(checksum(content.substring(Integer.BYTES)))) {
      LOG.warn("{}: the file {} is damaged; other members will refill it", site, name);
      return Optional.empty();
    }
    int version = content.substring(Integer.BYTES).asReadOnlyByteBuffer().getInt();
    if (version != VERSION) {
      throw new IOException(
          "The stored roster has format %d, and this Muster reads format %d: run the release that wrote it."
              .formatted(version, VERSION));
    }
    return Optional.of(content.substring(2 * Integer.BYTES));
  }

  private static ByteString checksum(ByteString content) {
    CRC32C checksum = new CRC32C();
    content.asReadOnlyByteBufferList().forEach(checksum::update);
    return encode((int) checksum.getValue());
  }

  private static ByteString encode(int number) {
    return ByteString.copyFrom(Ints.toByteArray(number));
  }
}
