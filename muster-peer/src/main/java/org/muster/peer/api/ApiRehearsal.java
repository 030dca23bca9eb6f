package org.muster.peer.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Outcome;
import org.muster.core.query.Progress;
import org.muster.peer.http.HttpServer;

/**
 * Takes one question and its refusal through the server's code, before the port opens. On a busy
 * machine, loading that code takes most of a second, which the first client would wait on top of
 * its deadline.
 */
public final class ApiRehearsal implements Questions {
  private static final String BODY = "{\"sql\": \"SELECT 1\", \"deadline_ms\": 1000}";
  private static final String REQUEST =
      "POST /v1/queries HTTP/1.1\r\nAuthorization: Bearer none\r\nConnection: close\r\nContent-Length: "
          + BODY.length()
          + "\r\n\r\n"
          + BODY;

  private ApiRehearsal() {}

  public static void run(HttpServer.Settings settings) {
    Routes routes = new Routes(_ -> Optional.of(new Caller("rehearsal", Set.of(Caller.Right.ASK))));
    QueryCalls.addTo(
        routes, new ApiRehearsal(), new LargeRequests(Runnable::run), Runnable::run, () -> 0);
    HttpServer.rehearse(settings, routes, REQUEST.getBytes(UTF_8));
  }

  @Override
  public CompletableFuture<Verdict> ask(Question question) {
    MissingSite.Builder missing = MissingSite.newBuilder().setReason(MissingSite.Reason.LATE);
    return CompletableFuture.completedFuture(
        new Verdict.Refused(Outcome.Refusal.newBuilder().addMissing(missing).build()));
  }

  @Override
  public CompletableFuture<Verdict> ask(Question question, Consumer<Progress> watcher) {
    return ask(question);
  }

  @Override
  public CompletableFuture<Verdict> askAndStoreIf(Question question, Predicate<ByteString> test) {
    return ask(question);
  }

  @Override
  public boolean isAnswerId(String text) {
    return false;
  }

  @Override
  public <T> CompletableFuture<Optional<T>> fetch(
      String id, Executor threads, Function<ByteString, T> reader) {
    return CompletableFuture.completedFuture(Optional.empty());
  }
}
