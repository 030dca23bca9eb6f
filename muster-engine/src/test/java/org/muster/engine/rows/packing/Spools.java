package org.muster.engine.rows.packing;

import java.nio.file.Path;

/** A spool for tests. Its files are deleted as they are made, so it needs no folder of its own. */
public final class Spools {
  public static final Spool TEMPORARY = new Spool(Path.of(System.getProperty("java.io.tmpdir")));

  private Spools() {}
}
