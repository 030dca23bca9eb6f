package org.muster.cli.operating;

import picocli.CommandLine.Option;

/** Whether a withdrawal also takes the records that other sources have delivered too. */
final class SharedRecordsOption {
  // Takes a batch or an import away whoever else delivered its records. It is off because those
  // would be lost. Turn it on if their files can be imported again. See
  // journal/undoing-and-replacing.md.
  @Option(
      names = "--with-shared",
      description =
          "Also withdraw the records that other sources have delivered too. Default: refuse if there are any.")
  private boolean withShared;

  String asQueryString() {
    return "?with_shared=" + withShared;
  }
}
