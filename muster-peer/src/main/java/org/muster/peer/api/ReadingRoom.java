package org.muster.peer.api;

import com.fasterxml.jackson.core.JsonParser;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.Semaphore;
import org.muster.core.memory.HeapAccounts;
import org.muster.core.memory.HeapUse;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.runtime.Interruption;

/**
 * Lets large lists and answers be parsed in turn, on whichever thread, since each takes many times
 * its size meanwhile. The work fails with a {@code NoRoomException} if it nearly fills the heap.
 */
public final class ReadingRoom {
  /** A list's text takes about this many times its length while it is read. */
  public static final long BYTES_OF_A_BYTE = 10;

  private static final long BYTES_OF_A_TOKEN = 64;
  private static final long HEAP_BYTES = HeapAccounts.OF_THIS_PROCESS.bytes();
  private static final int MEGABYTES = (int) ((HEAP_BYTES / 3) >> 20);

  /** Work of up to this size never waits. */
  private static final long SHORT_BYTES = HEAP_BYTES / 64;

  private static final Semaphore FREE_MEGABYTES = new Semaphore(MEGABYTES, true);
  private static final MemoryAccount ACCOUNT = HeapAccounts.OF_THIS_PROCESS.open(HeapUse.LISTS);

  private ReadingRoom() {}

  /** Blocks until so many bytes are free, or all are. The work must not ask for more. */
  public static <T, X extends Exception> T read(long bytes, Reading<T, X> work)
      throws X, IOException {
    int megabytes = bytes <= SHORT_BYTES ? 0 : Math.clamp(bytes >> 20, 1, MEGABYTES);
    if (megabytes > 0) {
      FREE_MEGABYTES.acquireUninterruptibly(megabytes);
    }
    ACCOUNT.add(bytes);
    try {
      return new Interruption().call(() -> unchecked(work));
    } catch (UncheckedIOException unreadable) {
      throw unreadable.getCause();
    } finally {
      ACCOUNT.add(-bytes);
      FREE_MEGABYTES.release(megabytes);
    }
  }

  /** What an answer takes as a tree of values. */
  public static long bytesOfTree(ByteString json) throws IOException {
    long tokens = 0;
    try (JsonParser parser = Replies.JSON.createParser(json.newInput())) {
      while (parser.nextToken() != null) {
        tokens++;
      }
    }
    return 3L * json.size() + BYTES_OF_A_TOKEN * tokens;
  }

  /** Whether so much could be read even at an idle peer. */
  static boolean couldHold(long bytes) {
    return bytes <= HEAP_BYTES / 4 * 3;
  }

  private static <T, X extends Exception> T unchecked(Reading<T, X> work) throws X {
    try {
      return work.read();
    } catch (IOException unreadable) {
      throw new UncheckedIOException(unreadable);
    }
  }

  /** Its result must be small, or be counted elsewhere from then on. */
  public interface Reading<T, X extends Exception> {
    T read() throws X, IOException;
  }
}
