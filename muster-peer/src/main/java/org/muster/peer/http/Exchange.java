package org.muster.peer.http;

import static com.google.common.collect.Comparators.min;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelPromise;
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
import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.muster.peer.clients.ClientMemory;
import org.muster.runtime.loop.EventLoops;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One request and its reply. Any thread may use it, and only the first reply counts. */
public final class Exchange {
  private static final Logger LOG = LoggerFactory.getLogger(Exchange.class);
  private static final String JSON = "application/json";

  /** A reply is written in pieces, because Netty copies all that it is given off the heap. */
  private static final int PIECE_BYTES = 32 << 10;

  private final Channel channel;
  private final HttpRequest head;
  private final Body body;
  private final boolean isLast;
  private final ClientMemory.Account memory;
  private final Runnable whenReplying;
  private final Runnable whenWritten;
  private final Stopwatch sincePart = Stopwatch.createUnstarted();
  private volatile Duration unread = Duration.ZERO;
  private boolean replied;
  private volatile Future<?> laterReply = CompletableFuture.completedFuture(true);
  private final CompletableFuture<Boolean> abandoned = new CompletableFuture<>();
  private volatile boolean streaming;
  private volatile int statusOfFailingDisk = HttpException.FAILING_DISK;

  /**
   * @param isLast whether the reply ends the connection
   * @param whenReplying runs on the connection's thread, just before the reply is sent
   * @param whenWritten runs there once all of the reply has been written
   */
  Exchange(
      Channel channel,
      HttpRequest head,
      Body body,
      boolean isLast,
      ClientMemory.Account memory,
      Runnable whenReplying,
      Runnable whenWritten) {
    this.channel = channel;
    this.head = head;
    this.body = body;
    this.isLast = isLast;
    this.memory = memory;
    this.whenReplying = whenReplying;
    this.whenWritten = whenWritten;
  }

  void reportFailingDiskAs(int status) {
    statusOfFailingDisk = status;
  }

  /** Each part of the request is timed, since a full buffer holds the next ones back. */
  void partWasRead() {
    Duration waited = EventLoops.sinceLastReceived(channel);
    unread = unread.plus(sincePart.isRunning() ? min(waited, sincePart.elapsed()) : waited);
    sincePart.reset().start();
  }

  void layUnreadFor(Duration further) {
    unread = unread.plus(further);
  }

  /** How long the request lay unread on this machine. A slow client's time is not in it. */
  public Duration timeUnread() {
    return unread;
  }

  /** Counts the reply towards what this holder of a token has. */
  public void assignTo(String caller) {
    memory.assignTo(caller);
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
    return parameters().getOrDefault(name, List.of()).stream().findFirst();
  }

  /** Throws a 400 if the query string has any other parameter than these, or has one twice. */
  public void allowOnly(List<String> names) throws HttpException {
    for (Map.Entry<String, List<String>> given : parameters().entrySet()) {
      if (!names.contains(given.getKey()) || given.getValue().size() > 1) {
        throw HttpException.badRequest(
            "Check the URL's \"%s\": it may have each of %s once."
                .formatted(given.getKey(), names));
      }
    }
  }

  private Map<String, List<String>> parameters() throws HttpException {
    try {
      return new QueryStringDecoder(head.uri()).parameters();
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

  /** Makes something of a body in JSON. */
  public interface JsonReader<T> {
    T read(InputStream body) throws HttpException, IOException;
  }

  /** Reads the body, and throws a 400 if it is not JSON, or not even text. */
  public <T> T readJson(JsonReader<T> reader) throws HttpException, IOException {
    try {
      return reader.read(body());
    } catch (JacksonException malformed) {
      throw HttpException.badRequest("The body is not JSON: " + malformed.getOriginalMessage());
    } catch (CharConversionException undecodable) {
      throw HttpException.badRequest("The body is not JSON: " + undecodable.getMessage());
    }
  }

  public long bodyLength() {
    return body.length();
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
    ByteString content = ByteString.copyFromUtf8(json.toString());
    HttpResponse response = response(200, JSON, content);
    headers.forEach(response.headers()::set);
    end(response, content, content.size());
  }

  /** Replies with a file that a browser saves under this name. */
  public void replyWithFile(String fileName, String contentType, ByteString content) {
    HttpResponse response = response(200, contentType, content);
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_DISPOSITION, "attachment; filename=\"" + fileName + "\"");
    end(response, content, content.size());
  }

  public void replyJson(ByteString json) {
    reply(200, JSON, json);
  }

  /** Gives this reply later, unless there has been another, or the result has been cancelled. */
  public Future<?> replyAfter(Duration delay, Supplier<HttpException> error) {
    laterReply =
        channel
            .eventLoop()
            .schedule(() -> reply(error.get()), delay.toNanos(), TimeUnit.NANOSECONDS);
    return laterReply;
  }

  public void reply(HttpException error) {
    ByteString json = ByteString.copyFromUtf8(error.body().toString());
    if (streaming) {
      endEvents("error", json);
    } else {
      int status =
          error.status() == HttpException.FAILING_DISK ? statusOfFailingDisk : error.status();
      HttpResponse response = response(status, JSON, json);
      error.headers().forEach(response.headers()::set);
      end(response, json, json.size());
    }
  }

  public void reply(int status, String contentType, ByteString content) {
    end(response(status, contentType, content), content, content.size());
  }

  /** Replies with bytes that all clients share, and which therefore take no further memory. */
  public void replyShared(String contentType, ByteString content) {
    end(response(200, contentType, content), content, 0);
  }

  /** Replies with shared HTML, under a content security policy of its own. */
  public void replyPage(ByteString html, String securityPolicy) {
    HttpResponse response = response(200, "text/html; charset=utf-8", html);
    response.headers().set(HttpHeaderNames.CONTENT_SECURITY_POLICY, securityPolicy);
    end(response, html, 0);
  }

  private HttpResponse response(int status, String contentType, ByteString content) {
    HttpResponse response =
        new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status));
    HttpUtil.setContentLength(response, content.size());
    if (status == 401) {
      response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    } else if (status == 429) {
      response.headers().set(HttpHeaderNames.RETRY_AFTER, 1);
    }
    return withHeaders(response, contentType);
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
            var _ = channel.writeAndFlush(new DefaultHttpContent(wrap(encodeEvent(name, json))));
          }
        });
  }

  /**
   * Sends the last event of a stream.
   *
   * @param json on one line
   */
  public void endEvents(String name, ByteString json) {
    end(null, encodeEvent(name, json), json.size());
  }

  void abandon() {
    abandoned.complete(true);
  }

  private static ByteString encodeEvent(String name, ByteString json) {
    return ByteString.copyFromUtf8("event: " + name + "\ndata: ")
        .concat(json)
        .concat(ByteString.copyFromUtf8("\n\n"));
  }

  private static ByteBuf wrap(ByteString bytes) {
    return Unpooled.wrappedBuffer(bytes.asReadOnlyByteBuffer());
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

  /**
   * Sends the reply, or an error if there is no room to hold it until the client has read it.
   *
   * @param start the status and the headers, unless they have been sent
   */
  private void end(@Nullable HttpResponse start, ByteString content, long heldBytes) {
    onConnection(
        () -> {
          if (replied) {
            return;
          }
          whenReplying.run();
          if (!memory.hold(heldBytes)) {
            reply(new HttpException(429, "overloaded", ClientMemory.FULL));
            return;
          }
          replied = true;
          laterReply.cancel(false);
          if (start != null) {
            var _ = channel.write(start);
          }
          write(content, 0);
        });
  }

  /** Writes one piece, and the next when the socket has taken that one. */
  private void write(ByteString content, int from) {
    int until = Math.min(content.size(), from + PIECE_BYTES);
    boolean isEnd = until == content.size();
    ByteBuf piece = wrap(content.substring(from, until));
    memory.awaitClient();
    ChannelPromise written = channel.newPromise();
    var _ =
        written.addListener(
            _ -> {
              if (!written.isSuccess()) {
                memory.release();
                HttpConnection.disconnect(channel);
              } else if (isEnd) {
                memory.release();
                whenWritten.run();
              } else {
                // Other connections get their turn in between.
                channel.eventLoop().execute(() -> write(content, until));
              }
            });
    var _ =
        channel.writeAndFlush(
            isEnd ? new DefaultLastHttpContent(piece) : new DefaultHttpContent(piece), written);
  }

  private void onConnection(Runnable task) {
    if (channel.eventLoop().inEventLoop()) {
      task.run();
    } else {
      channel.eventLoop().execute(task);
    }
  }
}
