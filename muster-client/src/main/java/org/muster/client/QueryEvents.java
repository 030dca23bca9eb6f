package org.muster.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JacksonException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Flow;
import java.util.function.Consumer;
import org.muster.client.MusterClient.Progress;

/**
 * Reads the lines of a query's event stream, or of the plain error that comes in its place. The
 * JDK's own splitter searches a line again for each part that arrives, which takes minutes for a
 * large answer.
 */
final class QueryEvents implements Flow.Subscriber<List<ByteBuffer>> {
  private static final String EVENT = "event: ";
  private static final String DATA = "data: ";

  private final Consumer<Progress> watcher;
  private final ByteArrayOutputStream openLine = new ByteArrayOutputStream();
  private volatile String event = "";
  private volatile String data = "";

  QueryEvents(Consumer<Progress> watcher) {
    this.watcher = watcher;
  }

  /** Returns the answer, or throws the error. Call it when the stream has ended. */
  Answer answer() throws IOException {
    if (!event.equals("answer")) {
      throw PeerException.parse(data);
    }
    return Answer.parse(data);
  }

  @Override
  public void onSubscribe(Flow.Subscription subscription) {
    subscription.request(Long.MAX_VALUE);
  }

  @Override
  public void onNext(List<ByteBuffer> parts) {
    for (ByteBuffer part : parts) {
      byte[] bytes = new byte[part.remaining()];
      part.get(bytes);
      int start = 0;
      for (int end = 0; end < bytes.length; end++) {
        if (bytes[end] == '\n') {
          openLine.write(bytes, start, end - start);
          read(openLine.toString(UTF_8));
          openLine.reset();
          start = end + 1;
        }
      }
      openLine.write(bytes, start, bytes.length - start);
    }
  }

  private void read(String line) {
    if (line.startsWith(EVENT)) {
      event = line.substring(EVENT.length());
    } else if (!line.isEmpty()) {
      data = line.startsWith(DATA) ? line.substring(DATA.length()) : line;
    } else if (event.equals("progress")) {
      try {
        watcher.accept(Json.MAPPER.readValue(data, Progress.class));
      } catch (JacksonException malformed) {
        throw new UncheckedIOException(malformed);
      }
    }
  }

  // Does nothing, because the response's future reports both success and failure.
  @Override
  public void onError(Throwable trouble) {}

  /** A plain error has no newline. */
  @Override
  public void onComplete() {
    if (openLine.size() > 0) {
      read(openLine.toString(UTF_8));
    }
  }
}
