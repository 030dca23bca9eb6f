package org.muster.peer.postgres.statement;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.muster.peer.postgres.statement.CatalogueDatabase.Reply;
import org.muster.peer.postgres.statement.CatalogueDatabase.Request;

/**
 * The program of the {@link CatalogueProcess}. It answers the requests on its standard input, and
 * exits when that ends, or when a query takes too much time or memory.
 */
final class CatalogueMain {
  /** A query that can be interrupted has been stopped by then. */
  private static final Duration LONGEST_QUERY = Duration.ofSeconds(6);

  private static final long MOST_RESIDENT_KILOBYTES = 400 << 10;
  private static final Duration WATCH_PERIOD = Duration.ofMillis(5);
  private static final Path STATUS = Path.of("/proc/self/status");

  private CatalogueMain() {}

  @SuppressWarnings("SystemOut") // It carries the replies.
  static void main() throws IOException, InterruptedException, ExecutionException {
    ObjectMapper json = new ObjectMapper();
    // Loading DuckDB does not count against the first query.
    var _ = CatalogueDatabase.answer(new Request("SELECT 1", "SELECT 1", false));
    BufferedReader requests = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line = requests.readLine(); line != null; line = requests.readLine()) {
      Request request = json.readValue(line, Request.class);
      FutureTask<Reply> query = new FutureTask<>(() -> CatalogueDatabase.answer(request));
      if (!endsWithinLimits(Thread.ofPlatform().daemon().start(query))) {
        return;
      }
      System.out.writeBytes((json.writeValueAsString(query.get()) + "\n").getBytes(UTF_8));
      System.out.flush();
    }
  }

  private static boolean endsWithinLimits(Thread query) throws IOException, InterruptedException {
    long start = System.nanoTime();
    while (!query.join(WATCH_PERIOD)) {
      if (System.nanoTime() - start > LONGEST_QUERY.toNanos()
          || residentKilobytes() > MOST_RESIDENT_KILOBYTES) {
        return false;
      }
    }
    return true;
  }

  /** Zero on a system that does not say. */
  private static long residentKilobytes() throws IOException {
    return !Files.exists(STATUS)
        ? 0
        : Files.readAllLines(STATUS).stream()
            .filter(line -> line.startsWith("VmRSS:"))
            .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
            .sum();
  }
}
