package org.muster.engine;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** For tests whose plans bring their own rows, so that one site serves them all. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class OnOneEmptySite {
  @AutoClose LocalPact pact;

  @BeforeAll
  void start(@TempDir Path directory) throws IOException {
    pact = new LocalPact(directory, 1);
  }
}
