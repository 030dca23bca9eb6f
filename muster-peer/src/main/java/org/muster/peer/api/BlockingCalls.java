package org.muster.peer.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.muster.peer.api.Caller.Right;
import org.muster.peer.api.Routes.Call;
import org.muster.peer.http.HttpException;

/** Adds calls that wait for a disk, and so must not run on the server's thread. */
public final class BlockingCalls {
  /** The handler of one call. It may block, and returns the reply. */
  public interface Endpoint {
    JsonNode serve(Call call) throws HttpException, IOException;
  }

  /** The same, for a reply whose JSON is too long to be held as a tree. */
  public interface TextEndpoint {
    ByteString serve(Call call) throws HttpException, IOException;
  }

  private final Routes routes;
  private final Executor threads;

  public BlockingCalls(Routes routes, Executor threads) {
    this.routes = routes;
    this.threads = threads;
  }

  public void add(String name, Endpoint endpoint) {
    routes.add(name, Right.ASK, call -> submit(call, endpoint));
  }

  public void add(String name, long maxBodyBytes, Endpoint endpoint) {
    routes.add(name, Right.ASK, maxBodyBytes, call -> submit(call, endpoint));
  }

  public void addForAdministrators(String name, Endpoint endpoint) {
    routes.add(name, Right.ADMINISTER, call -> submit(call, endpoint));
  }

  public void addText(String name, TextEndpoint endpoint) {
    routes.add(name, Right.ASK, call -> submitText(call, endpoint));
  }

  private void submit(Call call, Endpoint endpoint) {
    submitText(call, _ -> ByteString.copyFromUtf8(endpoint.serve(call).toString()));
  }

  private void submitText(Call call, TextEndpoint endpoint) {
    try {
      threads.execute(() -> serve(call, endpoint));
    } catch (RejectedExecutionException full) {
      Replies.report(call.exchange(), full);
    }
  }

  private static void serve(Call call, TextEndpoint endpoint) {
    try {
      call.exchange().replyJson(endpoint.serve(call));
    } catch (HttpException | IOException | RuntimeException trouble) {
      Replies.report(call.exchange(), trouble);
    }
  }
}
