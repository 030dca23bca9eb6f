package org.muster.site.policy;

import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.Loop;

/**
 * The last hour's questions, and what each asking site has taken in that time.
 *
 * <p>It tells a replay without comparing two sites' clocks. Within the hour a question is known by
 * its key. When it is forgotten, its issue time becomes its asker's <em>floor</em>, and nothing
 * that the same asker issued at or before that is served again.
 */
@SuppressWarnings("EnumOrdinal") // Indexes arrays that never leave memory.
final class RecentQuestions {
  static final long HOUR_MILLIS = TimeUnit.HOURS.toMillis(1);

  /** A custodian's successor may ask again, a little after the deadline as seen from here. */
  private static final long GRACE_MILLIS = 10_000;

  private static final String REPLAY = "it is a replay";
  private static final int MAX_QUESTIONS = 200_000;

  /** One question, from when this site first saw it. */
  static final class Question {
    private final Key key;
    private final long issuedAt;
    private final long seenAt;
    private final long[] taken = new long[Resource.values().length];
    private boolean forgotten;

    private Question(Key key, long issuedAt, long seenAt) {
      this.key = key;
      this.issuedAt = issuedAt;
      this.seenAt = seenAt;
    }
  }

  private record Key(String asker, long key) {}

  private final Loop loop;
  private final Map<Key, Question> questions = new LinkedHashMap<>();
  private final Map<String, long[]> takenBy = new HashMap<>();
  private final Map<String, Long> floors;

  RecentQuestions(Loop loop, Floors saved) {
    this.loop = loop;
    this.floors = new HashMap<>(saved.getIssuedAtMillisMap());
  }

  /** Whether this is the reason that {@link #admit} gives for a replay. */
  static boolean isReplay(@Nullable String reason) {
    return reason != null && reason.startsWith(REPLAY);
  }

  Question admit(String asker, long key, long issuedAt, long deadlineMillis) throws Declined {
    forgetOld();
    Question known = questions.get(new Key(asker, key));
    if (known != null) {
      Declined.unless(
          loop.now() - known.seenAt - GRACE_MILLIS <= deadlineMillis,
          REPLAY + " of a question whose deadline has passed");
      return known;
    }
    Declined.unless(
        issuedAt > floors.getOrDefault(asker, Long.MIN_VALUE),
        REPLAY + ", or its site's clock has gone back by more than an hour");
    // Forgetting early would hand back budgets that have been spent.
    Declined.unless(questions.size() < MAX_QUESTIONS, "too many questions have come this hour");
    return remember(asker, key, issuedAt, 0);
  }

  Question remember(String asker, long key, long issuedAt, long ageMillis) {
    forgetOld();
    return questions.computeIfAbsent(
        new Key(asker.intern(), key),
        known -> new Question(known, issuedAt, loop.now() - ageMillis));
  }

  void charge(Question question, Resource resource, long amount) {
    if (!question.forgotten) {
      question.taken[resource.ordinal()] += amount;
      totals(question)[resource.ordinal()] += amount;
    }
  }

  /** By the site that asked this question. */
  long takenThisHour(Question question, Resource resource) {
    return totals(question)[resource.ordinal()];
  }

  Floors floors() {
    forgetOld();
    return Floors.newBuilder()
        .setUntilMillis(loop.wallClock() - HOUR_MILLIS)
        .putAllIssuedAtMillis(floors)
        .build();
  }

  private long[] totals(Question question) {
    return takenBy.computeIfAbsent(question.key.asker(), _ -> new long[question.taken.length]);
  }

  private void forgetOld() {
    long horizon = loop.now() - HOUR_MILLIS;
    for (Iterator<Question> oldest = questions.values().iterator(); oldest.hasNext(); ) {
      Question question = oldest.next();
      if (question.seenAt > horizon) {
        return;
      }
      oldest.remove();
      question.forgotten = true;
      long[] totals = totals(question);
      for (int resource = 0; resource < totals.length; resource++) {
        totals[resource] -= question.taken[resource];
      }
      // Capped, or one question from a clock set years ahead would shut its site out for years.
      floors.merge(question.key.asker(), Math.min(question.issuedAt, loop.wallClock()), Math::max);
    }
  }
}
