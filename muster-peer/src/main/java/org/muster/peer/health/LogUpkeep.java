package org.muster.peer.health;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.muster.store.batches.HoldCause;
import org.muster.store.quarantine.HeldGroup;

/** What the store's logs wait for, and why the last attempt at each chore failed, if it did. */
public record LogUpkeep(
    List<HeldGroup> held,
    @Nullable String compactionFailure,
    @Nullable String deletionFailure,
    boolean reloadRefused) {
  List<Problem> problems() {
    List<Problem> problems = new ArrayList<>();
    if (!held.isEmpty()) {
      Map<HoldCause, Long> records = new EnumMap<>(HoldCause.class);
      held.forEach(group -> records.merge(group.cause(), group.records(), Long::sum));
      String causes =
          records.entrySet().stream()
              .map(cause -> cause.getValue() + " as " + cause.getKey().label())
              .collect(joining(", "));
      problems.add(
          new Problem(
              Problem.Kind.RECORDS_HELD,
              "Doubtful records are held, and are in no answer: "
                  + causes
                  + ". See `muster held list`, and store or drop them."));
    }
    if (compactionFailure != null) {
      problems.add(
          new Problem(
              Problem.Kind.COMPACTION_FAILING,
              "Older logs cannot be compacted, so questions about them are slow. "
                  + compactionFailure));
    }
    if (deletionFailure != null) {
      problems.add(
          new Problem(
              Problem.Kind.DELETION_FAILING,
              "Dropped or withdrawn records cannot be removed from the disk. " + deletionFailure));
    }
    if (reloadRefused) {
      // The reason may quote a secret in the file, and every token can read the status.
      problems.add(
          new Problem(
              Problem.Kind.RELOAD_REFUSED,
              "The last reload was refused, so the peer keeps its old configuration. Its log says why. Mend the file, and reload again."));
    }
    return problems;
  }
}
