package org.muster.peer.postgres;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.muster.peer.postgres.statement.Settings;
import org.muster.peer.postgres.wire.SqlError;
import org.muster.peer.postgres.wire.SqlError.State;

/** Reads the settings that a client gives when it connects, by PostgreSQL's rules. */
final class StartupSettings {
  /** A word of "options" ends at a space, unless a backslash precedes that. */
  private static final Pattern WORD = Pattern.compile("(?s)(?:\\\\.|\\S)++");

  private StartupSettings() {}

  /** A parameter of its own overrides the same setting in the parameter "options". */
  static Settings of(Map<String, String> parameters) throws SqlError {
    Settings settings = new Settings();
    applyOptions(parameters.getOrDefault("options", ""), settings);
    for (Map.Entry<String, String> parameter : parameters.entrySet()) {
      String name = parameter.getKey();
      if (!List.of("user", "database", "options").contains(name) && !name.startsWith("_pq_.")) {
        settings.setAtStart(name, parameter.getValue());
      }
    }
    return settings;
  }

  /** Takes {@code -c name=value} and {@code --name=value}, and refuses anything else. */
  private static void applyOptions(String options, Settings settings) throws SqlError {
    Iterator<String> words =
        WORD.matcher(options)
            .results()
            .map(word -> word.group().replaceAll("(?s)\\\\(.)", "$1"))
            .iterator();
    while (words.hasNext()) {
      String word = words.next();
      String option = word.equals("-c") && words.hasNext() ? word + words.next() : word;
      int sign = option.indexOf('=');
      if (sign < 0 || !(option.startsWith("-c") || option.startsWith("--"))) {
        throw new SqlError(State.INVALID_QUERY, "The option \"" + option + "\" cannot be read.")
            .withHint("Write -c name=value, with a backslash before any space in the value.");
      }
      settings.setAtStart(option.substring(2, sign).replace('-', '_'), option.substring(sign + 1));
    }
  }
}
