package org.muster.peer.standing;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.muster.client.Answer;
import org.muster.core.schema.Timestamps;
import org.muster.peer.standing.Agenda.Kind;
import org.muster.peer.standing.Agenda.Work;

/**
 * Which causes of doubt the webhook has been told of, and for which times. A cause is a kind of
 * warning, with the site or the list that it is about. Messages hold counts that move at most
 * ticks, so they are not compared.
 */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
final class ToldWarnings {
  private static final int MOST_CAUSES = 5_000;
  private static final int MOST_SPANS = 100;

  /** Their messages name a list, and do not change. */
  private static final Set<String> OF_A_LIST = Set.of("stale_list", "not_swept");

  record Gap(String site, String cause, String from, String to) {}

  /** The kinds that have begun, and not ended. */
  private Set<String> codes = new TreeSet<>();

  /** The causes that the latest tick had, apart from gaps, and the sites that had those. */
  private Set<String> present = new TreeSet<>();

  private Set<String> sitesWithGaps = new TreeSet<>();

  /** The cause that was last met comes last. */
  private final LinkedHashMap<String, Spans> told = new LinkedHashMap<>();

  static List<Answer.Warning> of(Answer answer) {
    return answer.warnings().stream().filter(each -> !each.code().equals("past_tick")).toList();
  }

  /** Notes an answer. If its warnings are news, this returns the new gaps, which may be none. */
  Optional<List<Gap>> note(Work work, Answer answer) {
    List<Gap> gaps = new ArrayList<>();
    Set<String> gapped = new TreeSet<>();
    for (Answer.Covered site : answer.manifest().covered()) {
      for (Answer.Gap gap : site.gaps()) {
        gapped.add(site.site());
        if (tell(
            site.site() + " " + gap.cause(),
            Timestamps.parse(gap.from()),
            Timestamps.parse(gap.to()))) {
          gaps.add(new Gap(site.site(), gap.cause(), gap.from(), gap.to()));
        }
      }
    }
    boolean isNews = !gaps.isEmpty();
    Set<String> causes = causesOf(answer);
    for (String cause : causes) {
      boolean isUntold = tell(cause, work.span().from(), work.asOf());
      // A past window is not chosen by the analyst, and may well begin before the logs do.
      isNews |=
          !present.contains(cause)
              && (work.kind() == Kind.NEXT_TICK || (isUntold && !cause.equals("partial_window")));
    }
    Set<String> kinds = new TreeSet<>(of(answer).stream().map(Answer.Warning::code).toList());
    if (work.kind() == Kind.NEXT_TICK) {
      // A gap has not ended just because its site is missing.
      sitesWithGaps.retainAll(Findings.missingFrom(answer));
      if (!sitesWithGaps.isEmpty()) {
        kinds.add("gaps");
      }
      sitesWithGaps.addAll(gapped);
      isNews |= !kinds.equals(codes);
      codes = kinds;
      present = causes;
    } else if (isNews && !work.isSweep()) {
      codes.addAll(kinds);
    }
    return isNews ? Optional.of(gaps) : Optional.empty();
  }

  private static Set<String> causesOf(Answer answer) {
    Set<String> causes = new HashSet<>();
    for (Answer.Warning warning : of(answer)) {
      String code = warning.code();
      if (!code.equals("gaps")) {
        causes.add(OF_A_LIST.contains(code) ? warning.message() : code);
      }
      if (code.equals("withheld")) {
        answer.manifest().missing().stream()
            .filter(site -> site.rule() != null)
            .forEach(site -> causes.add(site.site() + " withheld"));
      }
    }
    return causes;
  }

  /** Returns whether the span is apart from all those that were told for this cause. */
  private boolean tell(String cause, long from, long until) {
    Spans spans = told.getOrDefault(cause, new Spans());
    boolean isUntold = spans.within(from - 1, until + 1).isEmpty();
    spans.add(from, until);
    if (spans.all().size() > MOST_SPANS) {
      spans.add(spans.all().getFirst().from(), spans.all().get(1).until());
    }
    told.putLast(cause, spans);
    if (told.size() > MOST_CAUSES) {
      told.pollFirstEntry();
    }
    return isUntold;
  }
}
