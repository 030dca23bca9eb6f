package org.muster.client.lists;

import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.base.Ascii;
import java.util.Optional;
import java.util.stream.Stream;
import org.muster.core.query.Audience;

/** Who may see a list, by the Traffic Light Protocol. The labels are stored. */
public enum Tlp {
  CLEAR,
  GREEN,
  AMBER,
  RED;

  /** Throws {@link IllegalArgumentException} if there is no such label. */
  public static Tlp named(String label) {
    return Stream.of(values())
        .filter(each -> each.label().equalsIgnoreCase(label))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("tlp must be clear, green, amber or red."));
  }

  /** Whether it keeps a list from some members. */
  public boolean restricts() {
    return compareTo(AMBER) >= 0;
  }

  @JsonValue
  public String label() {
    return Ascii.toLowerCase(name());
  }

  /** Says why a question for the pact must not show a list with this label to those sites. */
  public Optional<String> objection(String list, Audience asked) {
    Optional<String> advice =
        switch (this) {
          case CLEAR, GREEN -> Optional.empty();
          case AMBER ->
              Optional.of("Ask locally, or name the sites that may see it.")
                  .filter(_ -> asked.names().isEmpty());
          case RED -> Optional.of("Only a local question can read it.");
        };
    return advice.map(
        each ->
            "The list %s is TLP:%s, and every site that is asked would see it. %s"
                .formatted(list, name(), each));
  }
}
