package org.muster.peer.saved;

import static org.muster.peer.saved.JsonFiles.JSON;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Strings;
import java.io.IOException;
import java.time.Instant;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.Interruption;
import org.muster.core.schema.Timestamps;
import org.muster.peer.api.BlockingCalls;
import org.muster.peer.api.Caller;
import org.muster.peer.api.LargeRequests;
import org.muster.peer.api.Questions;
import org.muster.peer.api.Questions.Question;
import org.muster.peer.api.ReadingRoom;
import org.muster.peer.api.Routes;
import org.muster.peer.api.Routes.Call;
import org.muster.peer.http.HttpException;
import org.muster.sql.InvalidQueryException;
import org.muster.sql.Planner;
import org.muster.sql.lists.Attachments;
import org.muster.sql.lists.NetworkDirectory;

/** The HTTP calls that save, list, read and delete the site's saved questions. */
public final class SavedQuestionCalls {
  private static final Pattern NAME = Pattern.compile("[\\p{L}\\p{N}][^/\\p{C}]{0,79}");
  private static final int MOST_DESCRIPTION_CHARACTERS = 2_000;

  private record Request(
      @Nullable String description,
      @JsonDeserialize(using = QuestionBodyReader.class) @Nullable ObjectNode question,
      boolean toWatch) {}

  /** What asks saved questions at an interval, and must be deleted together with them. */
  public interface Dependants {
    boolean asks(String name);

    /** Throws unless the caller may have this asked in place of what has its name. */
    void checkReplacement(SavedQuestion entry, Caller caller) throws HttpException;

    /** Throws unless the caller may change what asks it, if anything does. */
    void checkMayChange(String name, Caller caller) throws HttpException;

    void delete(String name) throws IOException;
  }

  private final SavedQuestions saved;
  private final Dependants dependants;
  private final NetworkDirectory networks;
  private final UnaryOperator<Question> withNamedLists;

  private SavedQuestionCalls(
      SavedQuestions saved,
      Dependants dependants,
      NetworkDirectory networks,
      UnaryOperator<Question> withNamedLists) {
    this.withNamedLists = withNamedLists;
    this.saved = saved;
    this.dependants = dependants;
    this.networks = networks;
  }

  public static void addTo(
      Routes routes,
      SavedQuestions saved,
      Dependants dependants,
      NetworkDirectory networks,
      UnaryOperator<Question> withNamedLists,
      Executor threads) {
    SavedQuestionCalls calls = new SavedQuestionCalls(saved, dependants, networks, withNamedLists);
    BlockingCalls table = new BlockingCalls(routes, threads);
    table.addText("GET /v1/saved-questions", _ -> saved.list());
    table.addText("GET /v1/saved-questions/{name}", call -> saved.text(call.name(), call.caller()));
    table.add(
        "PUT /v1/saved-questions/{name}",
        LargeRequests.MAX_BYTES,
        call ->
            ReadingRoom.read(
                ReadingRoom.BYTES_OF_A_BYTE * call.exchange().bodyLength(),
                () -> calls.save(call)));
    table.add("DELETE /v1/saved-questions/{name}", calls::delete);
  }

  private JsonNode save(Call call) throws HttpException, IOException {
    if (!NAME.matcher(call.name()).matches()) {
      throw HttpException.badRequest(
          "A name begins with a letter or a digit, and has no slash and at most 80 characters.");
    }
    Request request = JsonFiles.readRequest(call.exchange(), Request.class);
    String description = Strings.nullToEmpty(request.description());
    if (description.length() > MOST_DESCRIPTION_CHARACTERS) {
      throw HttpException.badRequest(
          "A description may have %d characters.".formatted(MOST_DESCRIPTION_CHARACTERS));
    }
    ObjectNode question = request.question();
    if (question == null) {
      throw HttpException.badRequest("Put the body of POST /v1/queries in \"question\".");
    }
    String analyst = call.caller().name();
    String now = Timestamps.format(System.currentTimeMillis());
    SavedQuestion entry = new SavedQuestion(call.name(), description, analyst, now, question);
    // Reading it checks its terms. Unless it is watched, its SQL may be a draft.
    Question asked = entry.askedBy(analyst);
    if (dependants.asks(call.name())) {
      dependants.checkReplacement(entry, call.caller());
    }
    if (dependants.asks(call.name()) || request.toWatch()) {
      entry.checkCanStand();
      checkSql(asked);
    }
    return JSON.valueToTree(saved.save(call.caller(), entry).withoutTables());
  }

  private void checkSql(Question question) throws HttpException {
    Interruption deadline = new Interruption();
    CompletableFuture.delayedExecutor(Questions.DEFAULT_DEADLINE_MILLIS, TimeUnit.MILLISECONDS)
        .execute(deadline::request);
    try {
      Attachments lists = new Attachments(withNamedLists.apply(question).lists(), networks);
      var _ = deadline.call(() -> new Planner().plainPlan(question.sql(), lists, Instant.now()));
    } catch (InvalidQueryException | CancellationException unplanned) {
      throw HttpException.badRequest(
          "A standing question of this name could not ask this: " + unplanned.getMessage());
    }
  }

  private JsonNode delete(Call call) throws HttpException, IOException {
    saved.brief(call.name()).checkMayChange(call.caller());
    dependants.checkMayChange(call.name(), call.caller());
    dependants.delete(call.name());
    saved.delete(call.name());
    return JSON.createObjectNode().put("deleted", true);
  }
}
