package org.muster.peer.api;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.muster.core.memory.HeapAccounts;
import org.muster.core.memory.NoRoomException;
import org.muster.core.plan.ListEncoding;
import org.muster.peer.http.Exchange;
import org.muster.peer.http.HttpException;

/**
 * Serves requests that may hold a long list. Reading one can take a second, so it is done on other
 * threads than the server's. Until its turn comes, its body waits in a file.
 */
public record LargeRequests(Executor threads) {
  /** It has room for 100,000 rows of 300 bytes, unless the heap is small. */
  public static final long MAX_BYTES = HeapAccounts.OF_THIS_PROCESS.fitted(32 << 20);

  /** The most values in a list that this peer can read. */
  static final long MOST_VALUES = HeapAccounts.OF_THIS_PROCESS.fitted(ListEncoding.MOST_VALUES);

  private static final long SHORT_BYTES = 32 << 10;
  private static final Duration LONGEST_WAIT = Duration.ofMinutes(1);

  /** The largest list takes about 200 MB while it is read, and the peer's other work goes on. */
  private static final long HEAP_BYTES_FOR_A_THREAD = 320 << 20;

  /** How many lists a peer with this heap can read at once. */
  public static int threadsFor(long heapBytes) {
    return Math.clamp(heapBytes / HEAP_BYTES_FOR_A_THREAD, 1, 2);
  }

  /** Serves a short request at once, and a longer one in its turn. */
  public void serve(Routes.Call call, Routes.Endpoint endpoint) throws HttpException, IOException {
    if (call.exchange().bodyLength() <= SHORT_BYTES) {
      endpoint.serve(call);
    } else {
      serveInTurn(call, endpoint);
    }
  }

  /** For a look at the body that needs little memory, and so waits for no turn. */
  static void skim(Routes.Call call, Routes.Endpoint endpoint) throws HttpException {
    boolean isShort = call.exchange().bodyLength() <= SHORT_BYTES;
    serveOn(isShort ? Runnable::run : Thread::startVirtualThread, call, endpoint);
  }

  /** For a request whose length does not bound its work. */
  void serveInTurn(Routes.Call call, Routes.Endpoint endpoint) throws HttpException {
    Stopwatch waited = Stopwatch.createStarted();
    serveOn(
        threads,
        call,
        _ -> {
          if (waited.elapsed().compareTo(LONGEST_WAIT) > 0) {
            throw tooMany();
          }
          var _ =
              ReadingRoom.read(
                  ReadingRoom.BYTES_OF_A_BYTE * call.exchange().bodyLength(),
                  () -> {
                    endpoint.serve(call);
                    return true;
                  });
        });
  }

  private static void serveOn(Executor threads, Routes.Call call, Routes.Endpoint endpoint)
      throws HttpException {
    Exchange exchange = call.exchange();
    try {
      threads.execute(
          () -> {
            try {
              endpoint.serve(call);
            } catch (HttpException | NoRoomException error) {
              Replies.report(exchange, error);
            } catch (IOException | RuntimeException bug) {
              exchange.fail(bug);
            }
          });
    } catch (RejectedExecutionException full) {
      throw tooMany();
    }
  }

  private static HttpException tooMany() {
    return new HttpException(
        429,
        "overloaded",
        "Too many lists are waiting at this peer. Ask again soon, or ask another.");
  }
}
