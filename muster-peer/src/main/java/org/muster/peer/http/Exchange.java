package org.muster.peer.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One request and its reply. Any thread may use it, and only the first reply counts. */
public final class Exchange {
  private static final Logger LOG = LoggerFactory.getLogger(Exchange.class);
  private static final String JSON = "application/json";

  private final Channel channel;
  private final HttpRequest head;
  private final Body body;
  private final boolean isLast;
  private final Runnable whenReplied;
  private boolean replied;
  private final CompletableFuture<Boolean> abandoned = new CompletableFuture<>();
  private volatile boolean streaming;

  /**
   * @param isLast whether the reply ends the connection
   * @param whenReplied runs on the connection's thread, just before the reply's end is sent
   */
  Exchange(Channel channel, HttpRequest head, Body body, boolean isLast, Runnable whenReplied) {
    this.channel = channel;
    this.head = head;
    this.body = body;
    this.isLast = isLast;
    this.whenReplied = whenReplied;
  }

  /** Returns the request's path as it was sent, without its query. */
  public String path() {
    return new QueryStringDecoder(head.uri()).rawPath();
  }

  public Optional<String> header(String name) {
    return Optional.ofNullable(head.headers().get(name));
  }

  public boolean hasParameters() {
    return !new QueryStringDecoder(head.uri()).rawQuery().isEmpty();
  }

  /** The first value of a parameter in the URL's query string. */
  public Optional<String> parameter(String name) throws HttpException {
    try {
      return new QueryStringDecoder(head.uri())
          .parameters().getOrDefault(name, List.of()).stream().findFirst();
    } catch (IllegalArgumentException malformed) {
      throw HttpException.badRequest("The URL is malformed: " + malformed.getMessage());
    }
  }

  /**
   * Returns the request's body. It can be read until the reply is sent, even if the client has
   * gone.
   */
  public InputStream body() throws IOException {
    return body.read();
  }

  /** The server's thread for this client. */
  public Executor thread() {
    return channel.eventLoop();
  }

  /** Runs the task if the client hangs up before its reply. The handler must still reply. */
  public void whenAbandoned(Runnable task) {
    var _ = abandoned.thenRun(task);
  }

  public void reply(JsonNode json) {
    replyJson(ByteString.copyFromUtf8(json.toString()));
  }

  public void reply(JsonNode json, Map<String, String> headers) {
    HttpResponse response = response(200, ByteString.copyFromUtf8(json.toString()));
    headers.forEach(response.headers()::set);
    end(withHeaders(response, JSON));
  }

  /** Replies with a file that a browser saves under this name. */
  public void replyWithFile(String fileName, String contentType, ByteString content) {
    HttpResponse response = response(200, content);
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_DISPOSITION, "attachment; filename=\"" + fileName + "\"");
    end(withHeaders(response, contentType));
  }

  public void replyJson(ByteString json) {
    reply(200, JSON, json);
  }

  public void reply(HttpException error) {
    ByteString json = ByteString.copyFromUtf8(error.body().toString());
    if (streaming) {
      endEvents("error", json);
    } else {
      reply(error.status(), JSON, json);
    }
  }

  public void reply(int status, String contentType, ByteString content) {
    end(withHeaders(response(status, content), contentType));
  }

  /** Replies with HTML, under a content security policy of its own. */
  public void replyPage(ByteString html, String securityPolicy) {
    HttpResponse response = withHeaders(response(200, html), "text/html; charset=utf-8");
    response.headers().set(HttpHeaderNames.CONTENT_SECURITY_POLICY, securityPolicy);
    end(response);
  }

  private static HttpResponse response(int status, ByteString content) {
    HttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(status),
            Unpooled.wrappedBuffer(content.asReadOnlyByteBuffer()));
    HttpUtil.setContentLength(response, content.size());
    if (status == 401) {
      response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    } else if (status == 429) {
      response.headers().set(HttpHeaderNames.RETRY_AFTER, 1);
    }
    return response;
  }

  /**
   * Replies to an unexpected exception. The client learns only that there was an internal error,
   * and the log gets the details.
   */
  public void fail(Throwable bug) {
    LOG.error("{} {} failed", head.method(), head.uri(), bug);
    reply(new HttpException(500, "internal", "The peer failed; its log says why."));
  }

  /** Makes the reply a stream of server-sent events. */
  public void beginEvents() {
    streaming = true;
    HttpResponse response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
    HttpUtil.setTransferEncodingChunked(response, true);
    var _ = channel.writeAndFlush(withHeaders(response, "text/event-stream"));
  }

  /** Returns false while the client is slow to read. Optional events should then be left out. */
  public boolean isKeepingUp() {
    return channel.isWritable();
  }

  public void event(String name, JsonNode data) {
    ByteString json = ByteString.copyFromUtf8(data.toString());
    onConnection(
        () -> {
          if (!replied) {
            var _ = channel.writeAndFlush(new DefaultHttpContent(encodeEvent(name, json)));
          }
        });
  }

  /**
   * Sends the last event of a stream.
   *
   * @param json on one line
   */
  public void endEvents(String name, ByteString json) {
    end(new DefaultLastHttpContent(encodeEvent(name, json)));
  }

  void abandon() {
    abandoned.complete(true);
  }

  private static ByteBuf encodeEvent(String name, ByteString json) {
    return Unpooled.wrappedBuffer(
        UTF_8.encode("event: " + name + "\ndata: "),
        json.asReadOnlyByteBuffer(),
        UTF_8.encode("\n\n"));
  }

  private HttpResponse withHeaders(HttpResponse response, String contentType) {
    HttpUtil.setKeepAlive(response, !isLast);
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, contentType)
        .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
        .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, "default-src 'self'; frame-ancestors 'none'")
        .set("x-content-type-options", "nosniff")
        .set("referrer-policy", "no-referrer");
    return response;
  }

  private void end(Object lastPart) {
    onConnection(
        () -> {
          if (!replied) {
            replied = true;
            whenReplied.run();
            var _ = channel.writeAndFlush(lastPart);
          }
        });
  }

  private void onConnection(Runnable task) {
    if (channel.eventLoop().inEventLoop()) {
      task.run();
    } else {
      channel.eventLoop().execute(task);
    }
  }
}
