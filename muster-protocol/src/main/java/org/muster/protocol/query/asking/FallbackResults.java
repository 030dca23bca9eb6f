package org.muster.protocol.query.asking;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.Audience;
import org.muster.core.query.FailureCause;
import org.muster.core.query.MissingSite.Reason;
import org.muster.core.query.Outcome.Refusal;
import org.muster.core.query.Terms;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;
import org.muster.protocol.dht.Holder;
import org.muster.protocol.query.wire.QueryResult;
import org.muster.protocol.query.wire.QueryResult.Answered;
import org.muster.protocol.query.wire.QueryResult.Failed;
import org.muster.protocol.query.wire.QueryResult.Overloaded;
import org.muster.protocol.query.wire.QueryResult.Refused;

/**
 * What the asking peer can tell its client if a query gets no answer, from what roots have said.
 */
public final class FallbackResults {
  private static final String NOT_RECEIVED =
      "The answer was computed, but this peer could not take it in by the deadline. Allow more time, or ask for fewer rows.";

  private static final String ROOT_FELL_SILENT =
      "The peer that led the query did not reply by the deadline.";

  /** The latest result of each kind that only one root has given. */
  private final Map<Class<?>, QueryResult> unconfirmed = new HashMap<>();

  /** For each root that has given no result, a refusal that names whom it has reached so far. */
  private final Map<Holder, Refused> reach = new LinkedHashMap<>();

  /** The refusal in case an answer that a root has offered is not received and checked in time. */
  private @Nullable Refused notReceived;

  private @Nullable Refused ownRefusal;

  /** The members that could not lead the query, since their version cannot compute it. */
  private final Set<String> outdated = new HashSet<>();

  FallbackResults() {}

  /** The refusal for a query to which no root has replied. It may be called from any thread. */
  public static Refused withoutRoot(Roster roster, Terms terms, Predicate<String> isReachable) {
    var refusal =
        Refusal.newBuilder()
            .setMessage("No peer that could run the query replied by the deadline.");
    Audience.of(terms).among(roster.members()).stream()
        .map(Member::site)
        .sorted()
        .forEach(
            site ->
                refusal
                    .addMissingBuilder()
                    .setSite(site)
                    .setReason(isReachable.test(site) ? Reason.LATE : Reason.UNREACHABLE));
    return new Refused(refusal.build());
  }

  /** Keeps a result that only this root has given, and returns it as the client would get it. */
  QueryResult noteUnconfirmed(Holder root, QueryResult result) {
    QueryResult attributed =
        result instanceof Failed(String message, FailureCause cause)
            ? new Failed(
                message + " (on the word of " + root.site() + ", which led the query)", cause)
            : result;
    unconfirmed.put(result.getClass(), attributed);
    return attributed;
  }

  boolean hasUnconfirmed() {
    return !unconfirmed.isEmpty();
  }

  /** Whether an earlier root gave a result of the same kind. */
  boolean confirms(QueryResult result) {
    return unconfirmed.containsKey(result.getClass());
  }

  void noteOffer(Answered offered) {
    notReceived = Refused.of(offered.reached(), NOT_RECEIVED);
  }

  void forgetOffer() {
    notReceived = null;
  }

  void noteOutdated(String site) {
    outdated.add(site);
  }

  boolean isOutdated(String site) {
    return outdated.contains(site);
  }

  Refused namingTheOutdated(Refused refused) {
    Refusal.Builder refusal = refused.refusal().toBuilder();
    refusal.getMissingBuilderList().stream()
        .filter(site -> isOutdated(site.getSite()))
        .forEach(site -> site.setReason(Reason.OUTDATED));
    return new Refused(refusal.build());
  }

  void noteOwnRefusal(Refused refused) {
    ownRefusal = refused;
  }

  void noteReach(Holder root, Refusal reached) {
    reach.put(root, Refused.of(reached, ROOT_FELL_SILENT));
  }

  void forgetReach(Holder root) {
    reach.remove(root);
  }

  /** The most telling of the results that are kept. */
  Optional<QueryResult> best() {
    return Stream.<@Nullable QueryResult>of(
            unconfirmed.get(Refused.class),
            unconfirmed.get(Failed.class),
            unconfirmed.get(Overloaded.class),
            notReceived,
            ownRefusal)
        .filter(Objects::nonNull)
        .findFirst();
  }

  /** A root that took over at the last moment has reached fewer sites than the one it followed. */
  Refused bestInformed(Refused last) {
    return Stream.concat(Stream.of(last), reach.values().stream())
        .max(Comparator.comparingInt(refused -> refused.refusal().getReached()))
        .orElseThrow();
  }
}
