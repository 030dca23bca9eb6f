package org.muster.peer.policy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.muster.core.query.Decline.Rule;
import org.muster.core.runtime.Loop;

/**
 * The last hour's questions, which are remembered in order to recognise replays.
 *
 * <p>It tells a replay without comparing two sites' clocks. Within the hour a question is known by
 * its key. When it is forgotten, its issue time becomes its asker's <em>floor</em>, and nothing
 * that the same asker issued at or before that is served again.
 */
final class RecentQuestions {
  static final long HOUR_MILLIS = TimeUnit.HOURS.toMillis(1);

  /** An aggregator's successor may ask again, a little after the deadline as seen from here. */
  private static final long GRACE_MILLIS = 10_000;

  /** A floor stays this far behind this site's clock, since the asker's may be a little slower. */
  private static final long SKEW_MILLIS = TimeUnit.MINUTES.toMillis(1);

  /** Once this many are remembered, only askers within their reserve are admitted. */
  private static final int SHARED_QUESTIONS = 200_000;

  /** Each asker may have this many remembered, whatever the others have asked. */
  private static final int RESERVED_QUESTIONS = 500;

  private record Key(String asker, long key) {}

  private record Question(long issuedAt, long seenAt) {}

  private final Loop loop;
  private final Map<Key, Question> questions = new LinkedHashMap<>();
  private final Multiset<String> askers = HashMultiset.create();
  private final Map<String, Long> floors;
  private final Map<String, Long> latest = new HashMap<>();

  RecentQuestions(Loop loop, Floors saved) {
    this.loop = loop;
    this.floors = new HashMap<>(saved.getIssuedAtMillisMap());
  }

  void admit(String asker, long key, long issuedAt, long deadlineMillis) throws Declined {
    forgetOld();
    Question known = questions.get(new Key(asker, key));
    if (known != null) {
      Declined.unless(
          loop.now() - known.seenAt - GRACE_MILLIS <= deadlineMillis,
          Rule.REPLAY,
          "it is a replay of a question whose deadline has passed");
      return;
    }
    Declined.unless(
        issuedAt > floorOf(asker),
        Rule.REPLAY,
        "it is a replay, or its site's clock has gone back by more than an hour");
    Declined.unless(
        questions.size() < SHARED_QUESTIONS || askers.count(asker) < RESERVED_QUESTIONS,
        Rule.QUESTIONS,
        "its site has asked too many questions this hour");
    remember(asker, key, issuedAt, 0);
  }

  void remember(String asker, long key, long issuedAt, long ageMillis) {
    forgetOld();
    latest.merge(asker, issuedAt, Math::max);
    Question question = new Question(issuedAt, loop.now() - ageMillis);
    if (questions.putIfAbsent(new Key(asker.intern(), key), question) == null) {
      askers.add(asker);
    }
  }

  long floorOf(String asker) {
    forgetOld();
    return floors.getOrDefault(asker, Long.MIN_VALUE);
  }

  /** Unlike a floor, this is not capped by the clock. */
  long latestOf(String asker) {
    return latest.getOrDefault(asker, Long.MIN_VALUE);
  }

  Floors floors(long nowMillis) {
    forgetOld();
    return Floors.newBuilder()
        .setUntilMillis(nowMillis - HOUR_MILLIS)
        .putAllIssuedAtMillis(floors)
        .build();
  }

  private void forgetOld() {
    long horizon = loop.now() - HOUR_MILLIS;
    Iterator<Map.Entry<Key, Question>> oldest = questions.entrySet().iterator();
    while (oldest.hasNext()) {
      Map.Entry<Key, Question> entry = oldest.next();
      String asker = entry.getKey().asker();
      Question question = entry.getValue();
      if (question.seenAt > horizon) {
        return;
      }
      oldest.remove();
      askers.remove(asker);
      // Capped, or one question from a clock set years ahead would shut its site out for years.
      floors.merge(asker, Math.min(question.issuedAt, loop.wallClock() - SKEW_MILLIS), Math::max);
    }
  }
}
