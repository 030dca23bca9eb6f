package org.muster.sql.functions;

import com.google.common.base.Ascii;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.muster.core.runtime.Interruption;
import org.muster.sql.syntax.Rejection;

/**
 * A pattern of PostgreSQL's, taken apart far enough to tell whether the engine's RE2 reads it
 * alike.
 *
 * @param tokens a bracketed class, an escape or a bound is one token, so its marks mean nothing
 */
record RegularExpression(List<String> tokens) {
  private static final int MOST_CHARACTERS = 100_000;
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?s)\\[\\^?+\\]?+(?:\\[:\\w+:\\]|\\\\.|[^\\]])*+\\]|\\\\.|\\(\\?.|\\{\\d+,?\\d*\\}|.");
  private static final Pattern CLASS_MEMBER =
      Pattern.compile(
          "(?s)^\\^|\\[:\\^?\\w+:]|\\\\[dDwW]|(?<low>\\\\.|.)(?:-(?<high>\\\\.|[^\\]]))?");
  private static final Pattern ESCAPE = Pattern.compile("(?s)\\\\.");
  private static final Pattern SPECIAL = Pattern.compile("\\\\.|\\(\\?.|\\[\\[[.=]|[*+?}]\\+");
  private static final Pattern COMMON = Pattern.compile("\\\\[dDsSwWnrt\\p{Punct} ]|\\(\\?:");
  private static final Pattern REPEAT = Pattern.compile("[*+?]|\\{\\d.*");
  private static final Pattern LEADING_ZEROS = Pattern.compile("(?<!\\d)0+(?=\\d)");
  private static final Pattern OPTIONAL = Pattern.compile("[*?]|\\{0+[,}].*");
  private static final Pattern NO_CHARACTER = Pattern.compile("[()^$]|\\(\\?:");

  static RegularExpression of(String pattern) {
    if (pattern.length() > MOST_CHARACTERS) {
      throw new Rejection("a regular expression can have at most 100,000 characters");
    }
    for (MatchResult special : SPECIAL.matcher(pattern).results().toList()) {
      if (!COMMON.matcher(special.group()).matches()) {
        throw new Rejection(special.group() + " is not supported in a regular expression");
      }
    }
    List<String> tokens = new ArrayList<>();
    for (Matcher token = TOKEN.matcher(pattern); token.find(); ) {
      // A bracket that is never closed is followed to the end of the pattern.
      Interruption.check();
      tokens.add(token.group());
    }
    return new RegularExpression(tokens);
  }

  long groups() {
    return tokens.stream().filter("("::equals).count();
  }

  /** Whether it has an alternative, a lazy repeat, or a group that is optional or counted. */
  boolean hasChoice() {
    for (int i = 0; i < tokens.size(); i++) {
      String token = tokens.get(i);
      String next = after(i);
      if (token.equals("|")
          || (isRepeat(token) && next.equals("?"))
          || (token.equals(")") && isRepeat(next) && !next.equals("+"))) {
        return true;
      }
    }
    return false;
  }

  /** Whether a repeated group captures, or holds one that does. */
  boolean repeatsACapture() {
    Deque<Integer> open = new ArrayDeque<>();
    int lastCapture = -1;
    for (int i = 0; i < tokens.size(); i++) {
      if (tokens.get(i).startsWith("(")) {
        open.push(i);
        lastCapture = tokens.get(i).equals("(") ? i : lastCapture;
      } else if (tokens.get(i).equals(")")
          && !open.isEmpty()
          && open.pop() <= lastCapture
          && isRepeat(after(i))) {
        return true;
      }
    }
    return false;
  }

  /** Whether it matches both some characters and none. Only for a pattern without a choice. */
  boolean isAllOptional() {
    boolean hasCharacters = false;
    for (int i = 0; i < tokens.size(); i++) {
      if (!isRepeat(tokens.get(i)) && !NO_CHARACTER.matcher(tokens.get(i)).matches()) {
        if (!OPTIONAL.matcher(after(i)).matches()) {
          return false;
        }
        hasCharacters = true;
      }
    }
    return hasCharacters;
  }

  String inRe2(boolean anyCase) {
    return IntStream.range(0, tokens.size())
        .mapToObj(this::withPlainBraces)
        .map(RegularExpression::withVerticalTab)
        .map(token -> anyCase ? inEitherCase(token) : token)
        .collect(Collectors.joining("", "(?s)", ""));
  }

  /** RE2 takes a bound with a leading zero for text, and RE2/J cannot repeat a bare brace. */
  private String withPlainBraces(int position) {
    String token = tokens.get(position);
    if (token.equals("{") && isRepeat(after(position))) {
      return "\\{";
    }
    return isRepeat(token) ? LEADING_ZEROS.matcher(token).replaceAll("") : token;
  }

  /**
   * RE2's own flag would fold all of Unicode. Under the collation C, only ASCII letters have a
   * case.
   */
  private static String inEitherCase(String token) {
    if (token.matches("[a-zA-Z]")) {
      return "[" + token + otherCase(token.charAt(0)) + "]";
    }
    if (!token.startsWith("[")) {
      return token;
    }
    return CLASS_MEMBER
        .matcher(token.substring(1))
        .replaceAll(RegularExpression::withOtherCase)
        .transform("["::concat);
  }

  /** The other case goes before the member, where it cannot become the start of a range. */
  private static String withOtherCase(MatchResult member) {
    if (member.group().matches("\\[:(upper|lower):]")) {
      return "[:alpha:]";
    }
    if (member.group("low") == null) {
      return "$0";
    }
    int low = characterOf(member.group("low"));
    int high = member.group("high") == null ? low : characterOf(member.group("high"));
    String others =
        IntStream.rangeClosed(low, Math.min(high, 'z'))
            .filter(Character::isLetter)
            .mapToObj(letter -> otherCase((char) letter))
            .collect(Collectors.joining());
    // These two stand for themselves only at the start of a class.
    boolean needsEscape = !others.isEmpty() && member.group("low").matches("[\\]-]");
    return others + (needsEscape ? "\\\\$0" : "$0");
  }

  private static int characterOf(String written) {
    return switch (written) {
      case "\\n" -> '\n';
      case "\\r" -> '\r';
      case "\\t" -> '\t';
      default -> written.codePointBefore(written.length());
    };
  }

  private static String otherCase(char letter) {
    return String.valueOf(
        Ascii.isLowerCase(letter) ? Ascii.toUpperCase(letter) : Ascii.toLowerCase(letter));
  }

  /** RE2's short name for white space leaves out the vertical tab, and its long name does not. */
  private static String withVerticalTab(String token) {
    String form = token.startsWith("[") ? "[:%sspace:]" : "[[:%sspace:]]";
    return ESCAPE
        .matcher(token)
        .replaceAll(
            escape ->
                switch (escape.group()) {
                  case "\\s" -> form.formatted("");
                  case "\\S" -> form.formatted("^");
                  default -> "$0";
                });
  }

  private String after(int position) {
    return position + 1 < tokens.size() ? tokens.get(position + 1) : "";
  }

  private static boolean isRepeat(String token) {
    return REPEAT.matcher(token).matches();
  }
}
