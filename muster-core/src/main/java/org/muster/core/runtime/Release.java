package org.muster.core.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Says which release of Muster this is. */
public final class Release {
  /**
   * A semantic version. It ends in {@code -dev} until {@code scripts/release} writes the exact one.
   */
  public static final String VERSION = read();

  private Release() {}

  private static String read() {
    try {
      return Resources.toString(Resources.getResource(Release.class, "release.txt"), UTF_8).strip();
    } catch (IOException missing) {
      throw new UncheckedIOException(missing);
    }
  }
}
