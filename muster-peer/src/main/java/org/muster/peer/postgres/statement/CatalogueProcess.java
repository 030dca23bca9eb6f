package org.muster.peer.postgres.statement;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.muster.peer.postgres.statement.CatalogueDatabase.Reply;
import org.muster.peer.postgres.statement.CatalogueDatabase.Request;
import org.muster.peer.postgres.wire.SqlError;
import org.muster.peer.postgres.wire.SqlError.State;

/**
 * The child process in which catalogue queries run, one at a time. A client's own text can make
 * DuckDB's parser, binder or optimizer take any amount of time, stack and memory, and none of them
 * can be interrupted. So the query is run where it can end a process without harm. The process is
 * started when it is needed, and ends when it has been idle for a while.
 */
final class CatalogueProcess {
  private static final Duration IDLE = Duration.ofMinutes(1);

  /** The child keeps to a shorter limit by itself. This one allows for a slow start. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(30);

  private static final ObjectMapper JSON = new ObjectMapper();
  private static final CatalogueProcess INSTANCE = new CatalogueProcess();

  /** It alone touches the fields below. */
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("catalogue").daemon().factory());

  private @Nullable Process child;
  private long usedAtNanos;

  private CatalogueProcess() {
    var _ = thread.scheduleWithFixedDelay(this::endIfIdle, 10, 10, TimeUnit.SECONDS);
  }

  /** Completing the result drops a query that still waits. */
  static CompletableFuture<Optional<Reply>> query(Request request) {
    return CompletableFuture.supplyAsync(() -> Optional.of(INSTANCE.ask(request)), INSTANCE.thread);
  }

  static Result resultOf(Reply reply) throws SqlError {
    if (reply.trouble() != null) {
      throw new SqlError(State.UNSUPPORTED, "Muster's catalogue cannot answer this query.")
          .withDetail(reply.trouble())
          .withHint("SHOW TABLES and DESCRIBE flows work in every client.");
    }
    return Result.select(reply.fields(), reply.rows());
  }

  private Reply ask(Request request) {
    try {
      if (child == null || !child.isAlive()) {
        child = start();
      }
      return exchange(child, request);
    } catch (IOException trouble) {
      end();
      return Reply.failure(String.valueOf(trouble.getMessage()));
    } finally {
      usedAtNanos = System.nanoTime();
    }
  }

  /** A request and a reply are each one line of JSON. */
  private static Reply exchange(Process process, Request request) throws IOException {
    CompletableFuture<Boolean> inTime =
        new CompletableFuture<Boolean>()
            .completeOnTimeout(false, LONGEST_WAIT.toMillis(), TimeUnit.MILLISECONDS);
    var _ =
        inTime.thenAccept(
            replied -> {
              if (!replied) {
                process.destroyForcibly();
              }
            });
    try {
      BufferedWriter requests = process.outputWriter(StandardCharsets.UTF_8);
      requests.write(JSON.writeValueAsString(request) + "\n");
      requests.flush();
      BufferedReader replies = process.inputReader(StandardCharsets.UTF_8);
      String reply = replies.readLine();
      if (reply == null) {
        throw new IOException("It takes too much time or memory.");
      }
      return JSON.readValue(reply, Reply.class);
    } finally {
      inTime.complete(true);
    }
  }

  private static Process start() throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx128m",
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:-UsePerfData",
            "-XX:-CreateCoredumpOnCrash",
            "-XX:+SuppressFatalErrorMessage",
            // The standard output is for replies alone.
            "-XX:+DisplayVMOutputToStderr",
            "-Xlog:disable",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-Djava.io.tmpdir=" + System.getProperty("java.io.tmpdir"),
            "-cp",
            System.getProperty("java.class.path"),
            CatalogueMain.class.getName())
        .redirectError(ProcessBuilder.Redirect.DISCARD)
        .start();
  }

  private void endIfIdle() {
    if (System.nanoTime() - usedAtNanos > IDLE.toNanos()) {
      end();
    }
  }

  private void end() {
    if (child != null) {
      child.destroy();
      child = null;
    }
  }
}
