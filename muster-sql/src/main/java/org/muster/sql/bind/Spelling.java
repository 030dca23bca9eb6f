package org.muster.sql.bind;

import com.google.common.base.Ascii;
import java.util.Collection;
import java.util.Comparator;
import org.apache.commons.text.similarity.LevenshteinDistance;
import org.muster.sql.syntax.Rejection;

/** Suggests what a misspelt name was meant to be. */
final class Spelling {
  private Spelling() {}

  static Rejection unknown(String what, String name, Collection<String> known) {
    int tolerance = Math.min(4, 1 + name.length() / 3);
    String suggestion =
        known.stream()
            .filter(
                other -> Math.abs(other.length() - name.length()) <= tolerance && !other.isEmpty())
            .min(Comparator.comparingInt(other -> distance(name, other)))
            .filter(nearest -> distance(name, nearest) <= tolerance)
            .map(nearest -> "; did you mean \"" + nearest + "\"?")
            .orElse("");
    return new Rejection("there is no " + what + " \"" + name + "\"" + suggestion);
  }

  private static int distance(String one, String other) {
    return LevenshteinDistance.getDefaultInstance().apply(Ascii.truncate(one, 64, ""), other);
  }
}
