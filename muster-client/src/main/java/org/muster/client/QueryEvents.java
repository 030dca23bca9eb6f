package org.muster.client;

import com.fasterxml.jackson.core.JacksonException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.Flow;
import java.util.function.Consumer;
import org.muster.client.MusterClient.Progress;

/** Reads the lines of a query's event stream, or of the plain error that comes in its place. */
final class QueryEvents implements Flow.Subscriber<String> {
  private static final String EVENT = "event: ";
  private static final String DATA = "data: ";

  private final Consumer<Progress> watcher;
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
  public void onNext(String line) {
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

  @Override
  public void onComplete() {}
}
