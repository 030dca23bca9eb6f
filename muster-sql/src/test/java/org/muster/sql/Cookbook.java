package org.muster.sql;

import static com.google.common.collect.ImmutableMap.toImmutableMap;

import com.google.common.collect.ImmutableMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** The questions in docs/cookbook.md. */
public final class Cookbook {
  private static final Pattern RECIPE = Pattern.compile("(?s)### ([^\n]*)\n.*?```sql\n(.*?)```");

  private Cookbook() {}

  /** Each recipe's SQL, by its heading. */
  public static ImmutableMap<String, String> recipes() throws IOException {
    return RECIPE
        .matcher(Files.readString(Path.of("docs/cookbook.md")))
        .results()
        .collect(toImmutableMap(recipe -> recipe.group(1), recipe -> recipe.group(2)));
  }

  public static List<String> questions() throws IOException {
    return recipes().values().asList();
  }
}
