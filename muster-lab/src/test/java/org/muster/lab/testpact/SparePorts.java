package org.muster.lab.testpact;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Ports for what a test runs beside its pact. They are leased until this JVM ends. */
public final class SparePorts {
  private static int next;
  private static int left;

  private SparePorts() {}

  public static synchronized int next() {
    if (left == 0) {
      try {
        Path holder = Files.createTempFile("muster-", ".lease");
        holder.toFile().deleteOnExit();
        next = Ports.lease(1, holder).getFirst();
        left = Ports.BLOCK_SIZE;
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
    left--;
    return next++;
  }
}
