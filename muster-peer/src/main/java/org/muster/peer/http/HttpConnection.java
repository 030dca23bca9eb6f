package org.muster.peer.http;

import com.google.common.base.Stopwatch;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.muster.peer.clients.ClientMemory;
import org.muster.peer.clients.ConnectionLimit;
import org.muster.peer.http.RequestRouter.Action;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's requests, one at a time. Whenever the server is waiting for the client, a timeout
 * runs, and sending bytes slowly does not reset it.
 *
 * <p>A connection past a certain age ends with its next reply. An idle timeout is not enough,
 * because some clients rotate through their pools, so that the connections which they opened in one
 * slow moment are never idle.
 */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
  private static final long SLOWEST_BYTES_PER_SECOND = 64 << 10;

  /** A receipt or an error is shorter than this, and so is never refused for lack of memory. */
  private static final long FREE_BYTES = 16 << 10;

  /**
   * A request whose body is still arriving. The body of a rejected request is read and dropped
   * before the reply, because many clients do not listen until they have sent it all.
   */
  private record Arriving(
      Exchange exchange, Body body, Action action, @Nullable HttpException rejection) {
    Arriving rejected(HttpException error) {
      return new Arriving(exchange, body, action, error);
    }
  }

  private final RequestRouter router;
  private final HttpServer.Settings settings;
  private final Spool spool;
  private final ConnectionLimit.Place place;
  private final Duration patience;
  private final Stopwatch age = Stopwatch.createStarted();

  private @Nullable Arriving arriving;

  /** The request in hand, until the last byte of its reply has been written. */
  private @Nullable Exchange unanswered;

  private @Nullable Future<?> timeout;

  HttpConnection(
      RequestRouter router,
      HttpServer.Settings settings,
      Spool spool,
      ConnectionLimit.Place place) {
    this.spool = spool;
    this.router = router;
    this.settings = settings;
    this.place = place;
    this.patience = settings.patience();
  }

  /** Closes the socket at once. TLS would first wait for the client to read what is queued. */
  static void disconnect(Channel channel) {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    var _ = first == null ? channel.close() : first.close();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    closeAfter(context, patience);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
    if (!context.channel().isOpen()) {
      // The decoder still passes on what it had read.
      return;
    }
    if (part instanceof HttpRequest head) {
      begin(context, head);
    }
    if (arriving != null) {
      arriving.exchange().partWasRead();
      if (part instanceof HttpContent content) {
        receive(arriving, content);
      }
    }
  }

  private void begin(ChannelHandlerContext context, HttpRequest head) {
    if (unanswered != null) {
      // The client is pipelining. No common client does, and supporting it would need a queue of
      // requests.
      disconnect(context.channel());
      return;
    }
    ClientMemory.Account memory =
        settings.memory().open(FREE_BYTES, () -> disconnect(context.channel()));
    Body body = new Body(context.channel(), spool, memory);
    boolean isLast = age.elapsed().compareTo(patience.multipliedBy(2)) > 0;
    Exchange exchange =
        new Exchange(
            context.channel(),
            head,
            body,
            isLast,
            memory,
            () -> replying(context, body),
            () -> unanswered = null);
    unanswered = exchange;
    try {
      if (head.decoderResult().isFailure()) {
        throw HttpException.badRequest("This is not an HTTP request, or its headers are too long.");
      }
      Action action = router.route(head);
      exchange.reportFailingDiskAs(action.statusOfFailingDisk());
      if (action.isAuthenticated()) {
        place.authenticate();
      }
      checkLength(HttpUtil.getContentLength(head, 0L), action);
      arriving = new Arriving(exchange, body, action, null);
      closeWhenTooSlow(context, body, Stopwatch.createStarted());
      if (HttpUtil.is100ContinueExpected(head)) {
        var _ =
            context.writeAndFlush(
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
      }
    } catch (HttpException error) {
      if (head.decoderResult().isFailure() || HttpUtil.is100ContinueExpected(head)) {
        // No body will come, and there is no telling where the next request would begin.
        exchange.reply(error);
        closeAfter(context, Duration.ofMillis(100));
      } else {
        arriving = new Arriving(exchange, body, new Action(0, false, _ -> {}), error);
      }
    }
  }

  private void receive(Arriving request, HttpContent content) {
    Arriving taken = request.rejection() == null ? take(request, content) : request;
    arriving = taken;
    if (content instanceof LastHttpContent) {
      arriving = null;
      stopClock();
      handleOnceWhole(taken);
    }
  }

  /** A handler may read the body, so one whose body is in a file leaves the connection's thread. */
  private void handleOnceWhole(Arriving request) {
    if (request.rejection() != null || !request.body().isSpooled()) {
      handle(request);
      return;
    }
    Stopwatch waited = Stopwatch.createStarted();
    request
        .body()
        .whenWhole(
            failure -> {
              if (failure.isPresent()) {
                handle(request.rejected(unstored(failure.get())));
              } else {
                spool.handle(
                    () -> {
                      request.exchange().layUnreadFor(waited.elapsed());
                      handle(request);
                    });
              }
            });
  }

  private static HttpException unstored(IOException trouble) {
    return new HttpException(507, "storage", trouble.toString());
  }

  private static Arriving take(Arriving request, HttpContent content) {
    try {
      if (content.decoderResult().isFailure()) {
        throw HttpException.badRequest("The body is cut short or wrongly chunked.");
      }
      checkLength(request.body().length() + content.content().readableBytes(), request.action());
      request.body().append(content.content());
      return request;
    } catch (HttpException error) {
      return request.rejected(error);
    } catch (IOException trouble) {
      return request.rejected(unstored(trouble));
    }
  }

  private static void handle(Arriving request) {
    try {
      if (request.rejection() != null) {
        throw request.rejection();
      }
      request.action().handler().handle(request.exchange());
    } catch (HttpException error) {
      request.exchange().reply(error);
    } catch (IOException | RuntimeException bug) {
      request.exchange().fail(bug);
    }
  }

  private static void checkLength(long length, Action action) throws HttpException {
    if (length > action.maxBodyBytes()) {
      throw new HttpException(
          413,
          "too_large",
          "The body may have %,d bytes at most.".formatted(action.maxBodyBytes()));
    }
  }

  private void replying(ChannelHandlerContext context, Body body) {
    arriving = null;
    body.close();
    if (context.channel().isActive()) {
      closeAfter(context, patience.multipliedBy(4));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    stopClock();
    if (arriving != null) {
      arriving.body().close();
    } else if (unanswered != null) {
      unanswered.abandon();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("Closing the connection from {}", context.channel().remoteAddress(), cause);
    var _ = context.close();
  }

  /**
   * Closes the connection if the body comes too slowly. Only bytes that have arrived extend the
   * time, not those that the client has announced.
   */
  private void closeWhenTooSlow(ChannelHandlerContext context, Body body, Stopwatch arrival) {
    Duration left =
        patience.plusSeconds(body.length() / SLOWEST_BYTES_PER_SECOND).minus(arrival.elapsed());
    if (left.isPositive()) {
      setClock(context, left, () -> closeWhenTooSlow(context, body, arrival));
    } else {
      var _ = context.close();
    }
  }

  private void closeAfter(ChannelHandlerContext context, Duration delay) {
    setClock(
        context,
        delay,
        () -> {
          var _ = context.close();
        });
  }

  private void setClock(ChannelHandlerContext context, Duration delay, Runnable action) {
    stopClock();
    timeout = context.executor().schedule(action, delay.toNanos(), TimeUnit.NANOSECONDS);
  }

  private void stopClock() {
    if (timeout != null) {
      timeout.cancel(false);
    }
  }
}
