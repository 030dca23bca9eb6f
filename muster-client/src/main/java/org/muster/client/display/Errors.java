package org.muster.client.display;

import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import org.muster.client.PeerException;
import org.muster.client.PeerException.Place;
import org.muster.client.PeerException.Refusal;

/** Says why a question got no answer, or a command failed. */
public final class Errors {
  private Errors() {}

  public static String explain(PeerException error, String sql) {
    String message = TextTable.harmless(String.valueOf(error.getMessage())) + "\n";
    return error
        .refusal()
        .map(refusal -> "Refused. " + message + whoWasMissing(refusal))
        .orElseGet(() -> message + error.place().map(place -> pointAt(place, sql)).orElse(""));
  }

  /** The message of a file's exception is only its name. */
  public static String sentence(Exception trouble) {
    return switch (trouble) {
      case NoSuchFileException missing -> "There is no file " + missing.getFile() + ".";
      case FileAlreadyExistsException present ->
          present.getFile() + " exists already: move it away first.";
      case AccessDeniedException denied -> "You have no access to " + denied.getFile() + ".";
      default -> String.valueOf(trouble.getMessage());
    };
  }

  private static String whoWasMissing(Refusal refusal) {
    return "reached %s; %d missing; no answer\n%s"
        .formatted(
            CoverageText.share(refusal.reached(), refusal.members()),
            refusal.missing().size(),
            CoverageText.missing(refusal.missing()));
  }

  private static String pointAt(Place place, String sql) {
    List<String> lines = sql.lines().toList();
    if (place.line() < 1 || place.line() > lines.size()) {
      return "";
    }
    return "  %s\n  %s^\n"
        .formatted(
            lines.get(place.line() - 1).replace('\t', ' '),
            " ".repeat(Math.max(0, place.column() - 1)));
  }
}
