package org.muster.peer.standing;

import static com.google.common.base.Preconditions.checkArgument;
import static org.muster.peer.saved.JsonFiles.JSON;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.muster.peer.conversion.FormerWatch;
import org.muster.peer.standing.StandingQuestion.Services;
import org.muster.peer.standing.StandingQuestion.Stored;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes one standing question to its file, or failing that, to its reserve. */
final class Saving {
  private static final Logger LOG = LoggerFactory.getLogger(Saving.class);

  /** Where the latest state is. */
  enum Outcome {
    SAVED(null),
    IN_RESERVE("The peer cannot write to its disk, so the question is saved in a small reserve."),
    UNSAVED(
        "The peer cannot write to its disk, so the question is asked only while its webhook takes the events.");

    final @Nullable String problem;

    Outcome(@Nullable String problem) {
      this.problem = problem;
    }
  }

  private final Services services;
  private Outcome outcome = Outcome.SAVED;
  private boolean hasEmptyReserve;

  Saving(Services services) {
    this.services = services;
  }

  /** Takes a question's file, or its reserve if that is newer. It throws if the file is damaged. */
  static Stored read(Services services, JsonNode file) throws IOException {
    String name = file.at("/settings/name").asText();
    JsonNode reserve = JSON.missingNode();
    try {
      reserve = services.reserves().read(name);
      services.reserves().setAside(name);
    } catch (IOException trouble) {
      LOG.warn("Cannot use a standing question's reserve: {}", trouble.toString());
    }
    try {
      if (FormerWatch.isFormer(file)) {
        FormerWatch.convert((ObjectNode) file, reserve.has("state") ? JSON.missingNode() : reserve);
      }
      boolean isNewer =
          reserve.at("/state/revision").asLong() > file.at("/state/revision").asLong();
      JsonNode latest = isNewer ? reserve : file;
      checkArgument(!name.isEmpty() && latest.at("/state/account").isObject(), "a part is missing");
      return JSON.treeToValue(latest, Stored.class);
    } catch (IllegalArgumentException damaged) {
      throw new IOException(damaged);
    }
  }

  Outcome outcome() {
    return outcome;
  }

  void save(Stored stored) {
    if (!tryToWrite(stored)) {
      outcome = saveInReserve(stored);
    }
  }

  /** For a state that has not changed since it could not be saved. */
  void retry(Stored stored) {
    if (!tryToWrite(stored) && outcome == Outcome.UNSAVED) {
      outcome = saveInReserve(stored);
    }
  }

  void write(Stored stored) throws IOException {
    String name = stored.settings().name();
    services.records().write(name, stored);
    if (outcome != Outcome.SAVED || !hasEmptyReserve) {
      services.reserves().empty(name);
      setReserveAside(name);
    }
    outcome = Outcome.SAVED;
  }

  /** If this fails, it is tried again with the next write. */
  private void setReserveAside(String name) {
    try {
      services.reserves().setAside(name);
      hasEmptyReserve = true;
    } catch (IOException trouble) {
      LOG.warn("Cannot set room aside for a standing question: {}", trouble.toString());
    }
  }

  private boolean tryToWrite(Stored stored) {
    try {
      write(stored);
      return true;
    } catch (IOException trouble) {
      if (outcome == Outcome.SAVED) {
        LOG.warn("Cannot save a standing question: {}", trouble.toString());
      }
      return false;
    }
  }

  private Outcome saveInReserve(Stored stored) {
    try {
      services.reserves().write(stored.settings().name(), stored);
      return Outcome.IN_RESERVE;
    } catch (IOException trouble) {
      LOG.debug("Nor can its reserve be written", trouble);
      return Outcome.UNSAVED;
    }
  }
}
