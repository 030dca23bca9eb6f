package org.muster.protocol.recovery;

import com.google.common.collect.Maps;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.overlay.Calls;
import org.muster.protocol.overlay.Overlay;

/**
 * Asks what is remembered of a site that starts: first its vicinity, and then the witnesses that
 * the newest note names. No length of silence ends it.
 */
final class WitnessInquiry {
  /** How long a member that keeps its link up is awaited, once there is a quorum without it. */
  private static final long LONGEST_REPLY_MILLIS = 20_000;

  private static final long ASK_AGAIN_MILLIS = 250;
  private static final long LATECOMERS_EVERY_MILLIS = 10_000;

  private record Doubt(NoteReply reply, long heardAt) {}

  private final Overlay overlay;
  private final Predicate<Note> isCredible;
  private final BiConsumer<String, NoteReply> replies;
  private final BooleanSupplier wentBack;
  private final Map<String, Cancellable> asked = new LinkedHashMap<>();
  private final Set<String> heard = new HashSet<>();

  /** Those in {@link #heard} that have lost no note of this site. */
  private final Set<String> vouching = new HashSet<>();

  /**
   * The replies in which members said that they could not vouch, unless they have been asked again
   * since.
   */
  private final Map<String, Doubt> doubts = new LinkedHashMap<>();

  /** Those in {@link #heard} that know that they may have lost one. */
  private final Set<String> forgetful = new HashSet<>();

  /** The notes of those in {@link #forgetful} that doubt only the member that passed it to them. */
  private final Map<String, Note> hearsay = new LinkedHashMap<>();

  /** The notes that members have vouched for without any doubt. */
  private final Set<Note> confirmed = new LinkedHashSet<>();

  private Note newest = Note.getDefaultInstance();
  private long lastAskedAt;

  WitnessInquiry(
      Overlay overlay,
      Predicate<Note> isCredible,
      BiConsumer<String, NoteReply> replies,
      BooleanSupplier wentBack) {
    this.overlay = overlay;
    this.isCredible = isCredible;
    this.replies = replies;
    this.wentBack = wentBack;
  }

  /**
   * Asks those that have not been asked yet. Call it repeatedly, because a site learns of its
   * witnesses only as its roster and their replies come in.
   */
  void askNewcomers() {
    for (String site : everyone()) {
      if (!asked.containsKey(site)) {
        lastAskedAt = overlay.loop().now();
        ask(
            site,
            NoteRequest.newBuilder()
                .setStarting(true)
                .setWentBack(wentBack.getAsBoolean())
                .build());
      }
    }
  }

  /** The witnesses that the newest note names. Without such a note, any candidate may be one. */
  Witnesses witnesses() {
    return newest.getWitnessesCount() == 0
        ? Witnesses.of(candidates())
        : Witnesses.namedIn(newest, overlay);
  }

  long revision() {
    return newest.getRevision();
  }

  /** Whether those who have replied overlap every quorum that may have written a note. */
  boolean hasHeardEnough() {
    Witnesses witnesses = witnesses();
    // Witnesses that cannot vouch may have forgotten their successors, who are then any candidates.
    boolean isLatest =
        witnesses.haveReadQuorum(vouching::contains)
            || (heard.containsAll(witnesses.sites()) && overlooksNoFullSet(candidates()));
    return isLatest && overlooksNoFullSet(witnesses.withReserves(overlay)) && hasHeardAllInReach();
  }

  boolean hasFoundNote() {
    return !newest.equals(Note.getDefaultInstance());
  }

  /**
   * Whether so many witnesses have lost their disks that a note may have been with them alone. If
   * the site has had a note and none is left to name them, those that have may have been the only
   * ones.
   */
  boolean mayHaveBeenForgotten(boolean hasHadANote) {
    return !forgetful.isEmpty()
        && ((hasHadANote && !hasFoundNote()) || witnesses().haveWriteQuorum(forgetful::contains));
  }

  boolean isForgottenByAWitness() {
    return witnesses().sites().stream().anyMatch(forgetful::contains);
  }

  /** Members that were admitted after this site may never have heard from it, and prove nothing. */
  boolean isForgottenByMostWitnesses() {
    long own = overlay.roster().generationOf(overlay.self());
    List<String> telling =
        witnesses().sites().stream()
            .filter(site -> forgetful.contains(site) || overlay.roster().generationOf(site) <= own)
            .toList();
    return Witnesses.of(telling).haveReadQuorum(forgetful::contains);
  }

  private boolean overlooksNoFullSet(List<String> sites) {
    return sites.stream().filter(site -> !heard.contains(site)).count() < Witnesses.COUNT;
  }

  /** A note that missed its quorum may be with any member, so none that can reply is left out. */
  boolean hasHeardAllInReach() {
    return silent().stream().allMatch(overlay.detector()::suspects)
        || overlay.loop().now() - lastAskedAt >= LONGEST_REPLY_MILLIS;
  }

  /** Returns those that should be asked and have not replied. */
  List<String> silent() {
    return everyone().stream().filter(site -> !heard.contains(site)).toList();
  }

  /**
   * From now on a silent member is asked only while it seems to be back, since it may have the one
   * note of a batch that missed its quorum.
   */
  void awaitLatecomers() {
    List<String> wanted =
        silent().stream().filter(site -> !overlay.detector().suspects(site)).toList();
    Map<String, Cancellable> unwanted = Maps.filterKeys(asked, site -> !wanted.contains(site));
    unwanted.values().forEach(Cancellable::cancel);
    unwanted.clear();
    for (String site : wanted) {
      if (!asked.containsKey(site)) {
        ask(site, NoteRequest.getDefaultInstance());
      }
    }
    overlay.loop().schedule(LATECOMERS_EVERY_MILLIS, this::awaitLatecomers);
  }

  private List<String> candidates() {
    return Witnesses.candidatesOf(overlay.self(), overlay);
  }

  /** Returns the site's vicinity and its witnesses. */
  Set<String> everyone() {
    Set<String> sites = new LinkedHashSet<>(Witnesses.vicinityOf(overlay.self(), overlay));
    sites.addAll(witnesses().sites());
    return sites;
  }

  private void ask(String site, NoteRequest question) {
    var procedure = question.getStarting() ? Witness.NOTE : Witness.NOTE_PATIENTLY;
    asked.put(
        site,
        overlay
            .calls()
            .call(site, procedure, question, Calls.URGENT, reply -> replied(site, reply)));
  }

  private void replied(String site, NoteReply reply) {
    heard.add(site);
    if (reply.getForgetful()) {
      forgetful.add(site);
    } else {
      forgetful.remove(site);
    }
    if (reply.getDoubtful()) {
      doubts.put(site, new Doubt(reply, overlay.loop().now()));
    } else {
      vouching.add(site);
    }
    Note note = reply.getEarlier();
    if (reply.hasEarlier() && Notes.PROGRESS.compare(note, newest) > 0 && isCredible.test(note)) {
      newest = note;
    }
    weighHearsay(site, reply);
    replies.accept(site, reply);
  }

  /**
   * A witness drops its doubt when a sound member passes it the same note or a later one. The site
   * may return before that has happened, so it draws the same conclusion from their replies.
   */
  private void weighHearsay(String site, NoteReply reply) {
    hearsay.remove(site);
    if (reply.hasEarlier() && !reply.getDoubtful()) {
      if (reply.getForgetful()) {
        hearsay.put(site, reply.getEarlier());
      } else if (isCredible.test(reply.getEarlier())) {
        confirmed.add(reply.getEarlier());
      }
    }
    hearsay.forEach(
        (witness, note) -> {
          if (confirmed.stream().anyMatch(sound -> Notes.PROGRESS.compare(sound, note) >= 0)) {
            forgetful.remove(witness);
          }
        });
  }

  /**
   * A witness that has just started is doubtful only until it has checked its own disk. It stays
   * due while enough has been heard, since a newer roster or note may change what is enough. It
   * replies once it has news, except that a witness of 0.3.0 replies at once.
   */
  void askDoubtersAgain() {
    long latest = overlay.loop().now() - ASK_AGAIN_MILLIS;
    Map<String, Doubt> due =
        new LinkedHashMap<>(Maps.filterValues(doubts, doubt -> doubt.heardAt() <= latest));
    if (!due.isEmpty() && !hasHeardEnough()) {
      doubts.keySet().removeAll(due.keySet());
      due.forEach(
          (site, doubt) -> ask(site, NoteRequest.newBuilder().setKnown(doubt.reply()).build()));
    }
  }
}
