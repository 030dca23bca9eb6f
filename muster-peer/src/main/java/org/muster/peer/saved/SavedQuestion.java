package org.muster.peer.saved;

import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Optional;
import org.muster.core.schema.Timestamps;
import org.muster.peer.api.Caller;
import org.muster.peer.api.QuestionReader;
import org.muster.peer.api.Questions.Question;
import org.muster.peer.http.HttpException;

/**
 * A question that an analyst has saved for everyone at the site.
 *
 * @param savedAt in ISO 8601
 * @param question the body of {@code POST /v1/queries}
 */
public record SavedQuestion(
    String name,
    String description,
    String savedBy,
    String savedAt,
    @JsonDeserialize(using = QuestionBodyReader.class) ObjectNode question) {

  /** Returns the same question, with {@code now()} meaning this instant. */
  SavedQuestion asOf(long millis) {
    ObjectNode dated = question.objectNode().setAll(question);
    dated.put("as_of", Timestamps.format(millis));
    return new SavedQuestion(name, description, savedBy, savedAt, dated);
  }

  /** Reads the question as if this analyst had just sent it. */
  Question askedBy(String analyst) throws HttpException, IOException {
    byte[] body = JsonFiles.JSON.writeValueAsBytes(question);
    return QuestionReader.read(analyst, new ByteArrayInputStream(body));
  }

  /** Throws unless the caller may replace or delete this question, or have it asked regularly. */
  public void checkMayChange(Caller caller) throws HttpException {
    if (!caller.mayActFor(savedBy)) {
      throw new HttpException(
          403,
          "forbidden",
          "'%s' belongs to %s. Save a copy under another name, or ask an administrator."
              .formatted(name, savedBy));
    }
  }

  /** Throws if a standing question could never ask it. */
  public void checkCanStand() throws HttpException, IOException {
    Optional<String> why = withoutTables().askedBy(savedBy).whyItCannotStand();
    if (why.isPresent()) {
      throw HttpException.badRequest(why.get());
    }
  }

  /** Whether it is for this site's own logs alone. */
  public boolean asksLocally() {
    return question.path("local").asBoolean();
  }

  /** Leaves out the attached lists, which may be large. */
  SavedQuestion withoutTables() {
    ObjectNode brief = question.objectNode().setAll(question);
    return new SavedQuestion(name, description, savedBy, savedAt, brief.without("tables"));
  }
}
