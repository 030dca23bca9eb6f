package org.muster.data.sql;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** The questions in docs/cookbook.md. */
public final class Cookbook {
  private static final Pattern BLOCK = Pattern.compile("(?s)```sql\n(.*?)```");

  private Cookbook() {}

  public static List<String> questions() throws IOException {
    return BLOCK
        .matcher(Files.readString(Path.of("docs/cookbook.md")))
        .results()
        .map(block -> block.group(1))
        .toList();
  }
}
