package org.muster.core.query;

import com.google.common.base.Enums;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An error that a statement raises for itself. SQL's {@code error} takes nothing but a text, so the
 * problem's name goes before the message.
 */
public record RaisedError(Problem problem, String message) {
  private static final Pattern NAME = Pattern.compile("\\[([A-Z_]+)] ");

  public static String text(Problem problem, String message) {
    return "[" + problem + "] " + message;
  }

  /** A text that names no problem is all message. */
  public static RaisedError parse(String text) {
    Matcher name = NAME.matcher(text);
    return name.lookingAt()
        ? new RaisedError(
            Enums.getIfPresent(Problem.class, name.group(1))
                .toJavaUtil()
                .filter(problem -> problem != Problem.UNRECOGNIZED)
                .orElse(Problem.OTHER_PROBLEM),
            text.substring(name.end()))
        : new RaisedError(Problem.OTHER_PROBLEM, text);
  }
}
