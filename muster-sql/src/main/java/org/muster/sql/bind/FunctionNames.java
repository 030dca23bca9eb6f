package org.muster.sql.bind;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.muster.core.plan.WindowCall;
import org.muster.sql.functions.Functions;

/** The names of the functions that a question can call, for an editor to complete. */
public final class FunctionNames {
  /** The binder knows these by their syntax, and not from a table of names. */
  private static final List<String> SPECIAL_FORMS = List.of("coalesce", "generate_series");

  private FunctionNames() {}

  /** Returns them in alphabetical order. Operators are left out, also where they have a name. */
  public static List<String> all() {
    Stream<String> windows =
        Arrays.stream(WindowCall.Function.values())
            .filter(function -> function != WindowCall.Function.UNRECOGNIZED)
            .filter(function -> function != WindowCall.Function.MEASURE)
            .map(function -> function.name().toLowerCase(Locale.ROOT));
    return Stream.of(
            Functions.names().stream(),
            AggregateBinder.NAMES.stream(),
            windows,
            SPECIAL_FORMS.stream())
        .flatMap(names -> names)
        .filter(name -> Character.isLetter(name.charAt(0)) && !name.endsWith("like_escape"))
        .distinct()
        .sorted()
        .toList();
  }
}
