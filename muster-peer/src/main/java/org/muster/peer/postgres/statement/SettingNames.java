package org.muster.peer.postgres.statement;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.regex.Pattern;

/**
 * The names that a client may set although Muster has no use for them. Any other name is refused,
 * because it may be a misspelt term, whose default must not quietly stay in force.
 */
final class SettingNames {
  /** The values of those unused settings that drivers read. */
  static final ImmutableMap<String, String> WHEN_UNSET =
      ImmutableMap.of(
          "default_table_access_method", "heap",
          "jit", "off",
          "default_transaction_read_only", "on",
          "default_transaction_isolation", "read committed",
          "lc_collate", "C",
          "lc_ctype", "C",
          "is_superuser", "off");

  private static final ImmutableSet<String> OF_POSTGRES = read("unused-settings.txt");

  private static final Pattern LIKE_A_TERM =
      Pattern.compile(
          "muster|coverage|require.*site|max.?lag|\\bas.?of|\\.(local|sites|kinds|regions)$");

  private static final Pattern LIKE_THE_DEADLINE = Pattern.compile("statement.?timeout");

  private SettingNames() {}

  static boolean resemblesATerm(String name) {
    return !OF_POSTGRES.contains(name) && LIKE_A_TERM.matcher(name).find();
  }

  /** Whether the name, in lower case, is PostgreSQL's, or an application's, such as app.user. */
  static boolean canBeIgnored(String name) {
    return OF_POSTGRES.contains(name)
        || (name.contains(".") && !resemblesATerm(name) && !LIKE_THE_DEADLINE.matcher(name).find());
  }

  private static ImmutableSet<String> read(String file) {
    try {
      String names = Resources.toString(Resources.getResource(SettingNames.class, file), UTF_8);
      return ImmutableSet.copyOf(
          Splitter.on(CharMatcher.whitespace()).omitEmptyStrings().split(names));
    } catch (IOException brokenJar) {
      throw new UncheckedIOException(brokenJar);
    }
  }
}
