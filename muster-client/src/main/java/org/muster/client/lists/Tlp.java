package org.muster.client.lists;

import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.base.Ascii;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.Audience;

/** Who may see a list, by the Traffic Light Protocol. The labels are stored. */
public enum Tlp {
  CLEAR,
  GREEN,
  AMBER,
  RED;

  /** STIX names its markings by fixed IDs. AMBER+STRICT means one organisation alone. */
  private static final Pattern FOR_THIS_SITE =
      Pattern.compile(
          "(?i)tlp[\\s\":=_-]{1,8}(?:red|amber[ +_-]strict)\\b|5e57c739-391a-4eb3-b6be-7d15ca92d5ed"
              + "|e828b379-4e03-4974-9ac4-e53a884c97c1|939a9414-2ddd-4d32-a0cd-375ea402b003");

  private static final Pattern FOR_NAMED_SITES =
      Pattern.compile(
          "(?i)tlp[\\s\":=_-]{1,8}amber\\b|f88d31f6-486f-44da-b317-01333bde0b82"
              + "|55d920b0-5e8b-4f79-9ee9-91f868d9b421");

  /** Throws {@link IllegalArgumentException} if there is no such label. */
  public static Tlp named(String label) {
    return Stream.of(values())
        .filter(each -> each.label().equalsIgnoreCase(label))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("tlp must be clear, green, amber or red."));
  }

  /** The strictest restriction that a file's text is marked with anywhere, if there is one. */
  static @Nullable Tlp markedIn(String text) {
    if (FOR_THIS_SITE.matcher(text).find()) {
      return RED;
    }
    return FOR_NAMED_SITES.matcher(text).find() ? AMBER : null;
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
