package org.muster.ingest.lines;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;

/**
 * The text that a netfilter rule puts before the packets that it logs. It is the only place where a
 * line can state its verdict, and each site or vendor chooses its own.
 *
 * @param rule the prefix without its brackets, and without any description that follows it
 */
record NetfilterPrefix(String rule) {
  /**
   * The syslog tag, and a header that a relay has kept after it. The look ahead only saves time.
   */
  private static final Pattern TAG =
      Pattern.compile(
          "(?:kernel(?::|(?: -)+)|ulogd\\[\\d+]:) *"
              + "(?:(?=[^:]*+:).{0,40}?:\\d\\d\\S*+ \\S++ kernel: *)?");

  private static final Pattern UPTIME = Pattern.compile("\\[ *\\d+\\.\\d+] *");
  private static final CharMatcher AROUND_A_PREFIX = CharMatcher.anyOf(" []:").precomputed();

  /** The parts are bounded, so that no line can make it slow. */
  private static final Pattern TIME_OR_PRIORITY =
      Pattern.compile(".{0,100}?\\d:\\d\\d:\\d\\d\\S{0,40}+|<\\d{1,3}>");

  /** The time as dmesg writes it, which names no host. */
  private static final Pattern DMESG = Pattern.compile("\\S{19},\\d{6}[-+]");

  private static final Pattern HOST = Pattern.compile("([\\w.:@/-]{1,255}+)(?<!:) ");

  /** UniFi writes {@code [WAN_IN-D-2001]}, and EdgeOS and VyOS write {@code [WAN_IN-2001-D]}. */
  private static final Pattern MARKED =
      Pattern.compile("\\[([^\\[\\] ]+-(?:A|D|R|RET)(?:-\\d+)?)]");

  private static final Pattern MARK =
      Pattern.compile("\\S+-(?:([ADR])-\\d+|(?:\\d+|default)-([ADR]))");
  private static final ImmutableMap<String, String> MARKS =
      ImmutableMap.of("A", "allow", "D", "drop", "R", "reject");

  private static final Splitter WORDS =
      Splitter.onPattern("[^A-Za-z]+|(?<=[a-z])(?=[A-Z])").omitEmptyStrings();
  private static final ImmutableMap<String, ImmutableSet<String>> WORDS_BY_VERDICT =
      ImmutableMap.of(
          "reject", ImmutableSet.of("reject", "rejected", "rejecting"),
          "drop", ImmutableSet.of("drop", "dropped", "dropping", "discard", "discarded"),
          "deny",
              ImmutableSet.of(
                  "deny",
                  "denied",
                  "denying",
                  "block",
                  "blocked",
                  "blocking",
                  "disallow",
                  "disallowed",
                  "refuse",
                  "refused"),
          "allow",
              ImmutableSet.of(
                  "accept",
                  "accepted",
                  "accepting",
                  "allow",
                  "allowed",
                  "allowing",
                  "permit",
                  "permitted"));
  private static final ImmutableSet<String> NEGATIONS =
      ImmutableSet.of("no", "not", "dont", "never");
  private static final ImmutableSet<String> AUXILIARIES =
      ImmutableSet.of("to", "be", "been", "being", "yet");

  /** A site has few prefixes, and looking one up is cheaper than reading its words. */
  private static final LoadingCache<NetfilterPrefix, Optional<String>> VERDICTS =
      CacheBuilder.newBuilder()
          .maximumWeight(200_000)
          .<NetfilterPrefix, Optional<String>>weigher((prefix, _) -> 100 + prefix.rule.length())
          .build(CacheLoader.from(NetfilterPrefix::readVerdict));

  /** Finds the prefix in the part of a line that precedes {@code IN=}. */
  static NetfilterPrefix of(String lineStart) {
    // UniFi adds the rule's description, which is free text and says nothing of the verdict.
    int description = lineStart.indexOf("DESCR=\"");
    String head = description < 0 ? lineStart : lineStart.substring(0, description);
    Matcher marked = MARKED.matcher(head);
    int bracket = head.indexOf('[');
    boolean mayBeMarked = bracket >= 0 && head.indexOf('-', bracket) > 0;
    if (mayBeMarked && marked.find(bracket)) {
      return new NetfilterPrefix(marked.group(1));
    }
    int preamble = preambleLength(head);
    // With no tag, as from some routers, the prefix is what follows the time and the host.
    String prefix = preamble > 0 ? head.substring(preamble) : afterTimeAndHost(head);
    return new NetfilterPrefix(AROUND_A_PREFIX.trimFrom(prefix));
  }

  /** Returns where the tag and the kernel's uptime end, or 0 if there is neither. */
  private static int preambleLength(String head) {
    // Their first letters are far cheaper to seek than the patterns are.
    int afterTag = endOfNext(TAG, head, head.contains("ulogd[") ? 0 : head.indexOf("kernel"));
    return Math.max(afterTag, endOfNext(UPTIME, head, head.indexOf('[', afterTag)));
  }

  private static int endOfNext(Pattern pattern, String head, int from) {
    Matcher match = pattern.matcher(head);
    return from >= 0 && match.find(from) ? match.end() : 0;
  }

  /**
   * Returns whether the word that was taken for the host of a line without a tag could as well
   * begin its prefix, and would then give another verdict.
   */
  static boolean hostContradicts(String lineStart, String action) {
    return preambleLength(lineStart) == 0
        && new NetfilterPrefix(lineStart.replaceFirst("(?s)(?:\\[|DESCR=).*", ""))
            .verdict()
            .filter(other -> !other.equals(action))
            .isPresent();
  }

  /**
   * Returns what follows the header of a line that has no tag. It may have no host either: a word
   * that ends in a colon, is a verdict, or is in capitals and has a verdict, begins the prefix.
   */
  static String afterTimeAndHost(String head) {
    int end = SyslogTime.end(head);
    Matcher other = TIME_OR_PRIORITY.matcher(head);
    if (end == 0 && other.lookingAt()) {
      end = other.end();
    }
    String rest = CharMatcher.anyOf(": ").trimLeadingFrom(head.substring(end));
    Matcher host = HOST.matcher(rest);
    boolean mayHaveHost =
        end > 0 && head.charAt(end - 1) != '>' && !DMESG.matcher(head).lookingAt();
    return mayHaveHost && host.lookingAt() && !beginsAPrefix(host.group(1))
        ? rest.substring(host.end())
        : rest;
  }

  static boolean beginsAPrefix(String word) {
    return verdictOf(Ascii.toLowerCase(word)).isPresent()
        || (word.equals(Ascii.toUpperCase(word))
            && new NetfilterPrefix(word).verdict().isPresent());
  }

  /**
   * Returns whether ufw logged this line before it decided about the packet. It logs the decision
   * in another line.
   */
  boolean precedesTheDecision() {
    return rule.startsWith("UFW AUDIT");
  }

  /**
   * Returns the verdict, or else the operator's default unless the prefix negates that. Throws if
   * there is neither.
   */
  String action(LineOptions options) {
    return verdict()
        .or(
            () ->
                Optional.ofNullable(options.defaultAction())
                    .filter(action -> !named(true).contains(action)))
        .orElseThrow(
            () ->
                new MalformedException(
                    DropReason.NO_VERDICT,
                    "the prefix '"
                        + rule
                        + "' names no verdict; put one in it, or set the default action"));
  }

  /**
   * Returns the verdict, or empty if the prefix names none, negates one, or both allows and
   * refuses.
   */
  Optional<String> verdict() {
    return VERDICTS.getUnchecked(this);
  }

  private Optional<String> readVerdict() {
    Matcher mark = MARK.matcher(rule);
    if (mark.matches()) {
      return Optional.ofNullable(MARKS.get(mark.group(mark.group(1) == null ? 2 : 1)));
    }
    Set<String> named = named(false);
    return named.size() > 1 && named.contains("allow")
        ? Optional.empty()
        : WORDS_BY_VERDICT.keySet().stream().filter(named::contains).findFirst();
  }

  /** Returns the verdicts that the prefix negates, or those that it states. */
  private Set<String> named(boolean negated) {
    Set<String> verdicts = new HashSet<>();
    boolean supposed = false;
    boolean afterNegation = false;
    for (String written : WORDS.split(rule)) {
      String word = Ascii.toLowerCase(written);
      if ((supposed || afterNegation) == negated) {
        verdictOf(word).ifPresent(verdicts::add);
      }
      supposed |= word.equals("would");
      afterNegation = NEGATIONS.contains(word) || (afterNegation && AUXILIARIES.contains(word));
    }
    return verdicts;
  }

  private static Optional<String> verdictOf(String word) {
    for (Map.Entry<String, ImmutableSet<String>> verdict : WORDS_BY_VERDICT.entrySet()) {
      if (verdict.getValue().contains(word)) {
        return Optional.of(verdict.getKey());
      }
    }
    return Optional.empty();
  }
}
