package org.muster.client;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.muster.core.query.Audience;

/** Whom a question is for. */
public sealed interface Addressees {
  /** Every member of the pact. */
  record All() implements Addressees {}

  /** The members that match every list that is not empty. */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  record Sites(List<String> names, List<String> kinds, List<String> regions) implements Addressees {
    public Sites {
      names = requireNonNullElse(names, List.of());
      kinds = requireNonNullElse(kinds, List.of());
      regions = requireNonNullElse(regions, List.of());
    }

    public static Sites named(List<String> names) {
      return new Sites(names, List.of(), List.of());
    }

    @Override
    public String toString() {
      return Audience.of(names, kinds, regions).toString();
    }
  }

  /** The asked site's own logs, unmasked, with no other peer involved. */
  record Local() implements Addressees {}
}
