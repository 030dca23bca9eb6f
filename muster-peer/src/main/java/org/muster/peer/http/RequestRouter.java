package org.muster.peer.http;

import io.netty.handler.codec.http.HttpRequest;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Decides what becomes of a request, from its headers alone. Runs on the server's thread. */
public interface RequestRouter {
  Action route(HttpRequest head) throws HttpException;

  /** Completes once {@link #route} has in memory what it needs for this request. */
  default CompletableFuture<?> prepare(HttpRequest head) {
    return CompletableFuture.completedFuture(true);
  }

  /**
   * What to do once the body, if it is no longer than allowed, has arrived.
   *
   * @param isAuthenticated whether the request has shown a token
   */
  record Action(
      long maxBodyBytes, boolean isAuthenticated, int statusOfFailingDisk, Handler handler) {
    public Action(long maxBodyBytes, boolean isAuthenticated, Handler handler) {
      this(maxBodyBytes, isAuthenticated, HttpException.FAILING_DISK, handler);
    }
  }

  /** Handles one request. It must not block, and replies through the exchange, at once or later. */
  interface Handler {
    void handle(Exchange exchange) throws HttpException, IOException;
  }
}
