package org.muster.sql.fuzz;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Makes the choices in a text of {@code rewrites.sql}, which describes the notation. */
public final class Template {
  private final Random random;
  private final Map<String, String> named = new HashMap<>();

  private Template(Random random) {
    this.random = random;
  }

  public static String fill(String text, Random random) {
    return new Template(random).expand(text);
  }

  private String expand(String text) {
    StringBuilder filled = new StringBuilder();
    List<String> options = new ArrayList<>();
    int depth = 0;
    int start = 0;
    for (int at = 0; at < text.length(); at++) {
      char character = text.charAt(at);
      if (character == '«') {
        start = depth++ == 0 ? at + 1 : start;
      } else if (depth == 0) {
        filled.append(character);
      } else if (character == '¦' && depth == 1) {
        options.add(text.substring(start, at));
        start = at + 1;
      } else if (character == '»' && --depth == 0) {
        options.add(text.substring(start, at));
        filled.append(choose(options));
        options.clear();
      }
    }
    return filled.toString();
  }

  private String choose(List<String> options) {
    String first = options.getFirst();
    if (options.size() == 1) {
      return requireNonNull(named.get(first), first);
    }
    boolean isNamed = first.matches("(?s)[A-Z]=.*");
    int picked = random.nextInt(options.size());
    String choice = expand(isNamed && picked == 0 ? first.substring(2) : options.get(picked));
    if (isNamed) {
      named.put(first.substring(0, 1), choice);
    }
    return choice;
  }
}
