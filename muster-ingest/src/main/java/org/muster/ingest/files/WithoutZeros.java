package org.muster.ingest.files;

import java.io.IOException;
import java.io.InputStream;

/** Fails at a zero byte, for a text that is of use only if no part of it is lost. */
final class WithoutZeros extends InputStream {
  private final InputStream in;

  WithoutZeros(InputStream in) {
    this.in = in;
  }

  @Override
  public int read() throws IOException {
    int next = in.read();
    check(next);
    return next;
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    int count = in.read(buffer, offset, length);
    for (int i = 0; i < count; i++) {
      check(buffer[offset + i]);
    }
    return count;
  }

  private static void check(int value) throws IOException {
    if (value == 0) {
      throw new IOException(
          "it has zero bytes, as a power cut leaves them, or is a ZIP file, or is not in UTF-8");
    }
  }
}
