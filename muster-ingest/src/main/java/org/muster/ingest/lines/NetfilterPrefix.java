package org.muster.ingest.lines;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import java.util.Collections;
import java.util.List;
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
  /** All that comes before the rule's own prefix: the syslog tag, then the kernel's uptime. */
  private static final Pattern PREAMBLE =
      Pattern.compile(
          "(?:.*?(?:kernel(?::|(?: -)+)|ulogd\\[\\d+]:) *)?(?:.*?\\[ *\\d+\\.\\d+] *)?");

  /**
   * It is anchored and its parts are bounded, so that no line can make it slow. The first form is
   * that of dmesg, which names no host.
   */
  private static final Pattern TIME_AND_HOST =
      Pattern.compile(
          "^(?:\\S{19},\\d{6}[-+]\\S{4,5} |.{0,100}?:\\d\\d\\S{0,40}+ (?:(?=\\[)|\\S{1,255}+ ))");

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
          "reject", ImmutableSet.of("reject", "rejected"),
          "drop", ImmutableSet.of("drop", "dropped"),
          "deny", ImmutableSet.of("deny", "denied", "block", "blocked", "disallow", "disallowed"),
          "allow",
              ImmutableSet.of("accept", "accepted", "allow", "allowed", "permit", "permitted"));
  private static final ImmutableSet<String> NEGATIONS = ImmutableSet.of("no", "not", "would");

  /** Finds the prefix in the part of a line that precedes {@code IN=}. */
  static NetfilterPrefix of(String lineStart) {
    // UniFi adds the rule's description, which is free text and says nothing of the verdict.
    int description = lineStart.indexOf("DESCR=\"");
    String head = description < 0 ? lineStart : lineStart.substring(0, description);
    Matcher marked = MARKED.matcher(head);
    if (marked.find()) {
      return new NetfilterPrefix(marked.group(1));
    }
    Matcher preamble = PREAMBLE.matcher(head);
    boolean found = preamble.lookingAt() && preamble.end() > 0;
    // With no tag, as from some routers, the prefix is what follows the time and the host.
    String prefix =
        found ? head.substring(preamble.end()) : TIME_AND_HOST.matcher(head).replaceFirst("");
    return new NetfilterPrefix(CharMatcher.anyOf(" []:").trimFrom(prefix));
  }

  /**
   * Returns whether ufw logged this line before it decided about the packet. It logs the decision
   * in another line.
   */
  boolean precedesTheDecision() {
    return rule.startsWith("UFW AUDIT");
  }

  /** Returns the verdict, or else the operator's default. Throws if there is neither. */
  String action(LineOptions options) {
    return verdict()
        .or(() -> Optional.ofNullable(options.defaultAction()))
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
    Matcher mark = MARK.matcher(rule);
    if (mark.matches()) {
      return Optional.ofNullable(MARKS.get(mark.group(mark.group(1) == null ? 2 : 1)));
    }
    Set<String> words =
        WORDS.splitToStream(rule).map(Ascii::toLowerCase).collect(ImmutableSet.toImmutableSet());
    List<String> named =
        WORDS_BY_VERDICT.entrySet().stream()
            .filter(verdict -> !Collections.disjoint(words, verdict.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    boolean unclear =
        (named.size() > 1 && named.contains("allow")) || !Collections.disjoint(words, NEGATIONS);
    return unclear ? Optional.empty() : named.stream().findFirst();
  }
}
