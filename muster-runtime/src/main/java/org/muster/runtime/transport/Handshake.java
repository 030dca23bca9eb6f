package org.muster.runtime.transport;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.muster.core.roster.Member;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Release;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The exchange of hellos on a new socket. The accepting end says nothing about itself until the
 * dialler has proved that it is a member.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Netty tells the handlers of every failure.
final class Handshake extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Logger LOG = LoggerFactory.getLogger(Handshake.class);

  /** A refusal's records go in parts, since a large pact's amendment does not fit one chunk. */
  private static final int PART_BYTES = 60 << 10;

  /** Enough for an amendment that keeps 30,000 records. */
  private static final int MOST_RECORD_BYTES = 1 << 20;

  /** They write today's version of the wire format, but cannot encrypt what a relay carries. */
  private static final Pattern RETIRED_RELEASES = Pattern.compile("0\\.[12]\\.");

  /** Whom this peer dialled, if it knows, and how long an emulated handshake takes. */
  record Dialled(@Nullable String site, long delayMillis) {}

  private final Handshaker handshaker;
  private final @Nullable Dialled dialled;
  private final Consumer<AuthenticatedSocket> done;
  private final long startedAt;
  private Cancellable timeout = Cancellable.NOTHING;
  private ByteString recordsOfRefusal = ByteString.EMPTY;
  private boolean isOver;

  Handshake(Handshaker handshaker, @Nullable Dialled dialled, Consumer<AuthenticatedSocket> done) {
    this.handshaker = handshaker;
    this.dialled = dialled;
    this.done = done;
    startedAt = handshaker.loop().now();
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    timeout = handshaker.loop().schedule(handshaker.patienceMillis(), context::close);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    timeout.cancel();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (dialled != null && event instanceof SslHandshakeCompletionEvent tls && tls.isSuccess()) {
      Hello hello = handshaker.hello();
      handshaker.loop().schedule(dialled.delayMillis(), () -> say(context.channel(), hello));
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf chunk)
      throws IOException, GeneralSecurityException {
    Channel channel = context.channel();
    if (isOver || !channel.isActive()) {
      return;
    }
    if (!chunk.isReadable() || chunk.readByte() != Chunks.HELLO) {
      refuse(channel, "it did not begin with a hello");
      return;
    }
    Hello hello = Hello.parseFrom(ByteBufUtil.getBytes(chunk));
    if (dialled != null && !hello.getRefusal().isEmpty()) {
      readRefusal(channel, hello);
      return;
    }
    Optional<Member> member = admit(channel, hello);
    if (member.isPresent()) {
      if (dialled == null) {
        say(channel, handshaker.hello());
      }
      context.pipeline().remove(this);
      done.accept(authenticated(channel, member.get(), hello));
    }
  }

  private void readRefusal(Channel channel, Hello part) {
    recordsOfRefusal = recordsOfRefusal.concat(part.getRecords());
    if (!part.getMoreRecords() || recordsOfRefusal.size() > MOST_RECORD_BYTES) {
      isOver = true;
      handshaker.warn(
          channel.remoteAddress() + " turned this peer away: " + printable(part.getRefusal()));
      handshaker.credentials().directory().introduced(recordsOfRefusal);
      channel.close();
    }
  }

  private AuthenticatedSocket authenticated(Channel channel, Member member, Hello hello) {
    return new AuthenticatedSocket(
        channel,
        member,
        hello.getRun(),
        dialled != null,
        startedAt,
        hello.getClockMillis() - handshaker.loop().now(),
        printable(hello.getRelease()));
  }

  private Optional<Member> admit(Channel channel, Hello hello)
      throws IOException, GeneralSecurityException {
    Credentials credentials = handshaker.credentials();
    String site = hello.getSite();
    WireVersions theirs = WireVersions.of(hello);
    if (!WireVersions.CURRENT.workWith(theirs)) {
      return refuse(
          channel,
          "%s speaks %s of the protocol, and the other end %s; upgrade the older peer"
              .formatted(printable(site), theirs, WireVersions.CURRENT));
    }
    if (RETIRED_RELEASES.matcher(hello.getRelease()).lookingAt()) {
      return refuse(
          channel,
          "%s runs Muster %s, and %s works only with 0.3.0 or later; upgrade it"
              .formatted(printable(site), printable(hello.getRelease()), Release.VERSION));
    }
    if (site.equals(credentials.site()) && dialled != null && dialled.site() == null) {
      return refuse(channel, "both ends are " + site);
    }
    if (dialled != null && dialled.site() != null && !site.equals(dialled.site())) {
      return refuse(channel, dialled.site() + " was dialled, but " + printable(site) + " answered");
    }
    ByteString certificate = Tls.certificateOfOtherEnd(channel);
    Optional<Member> member =
        credentials.identify(hello, certificate, dialled != null && dialled.site() == null);
    if (member.isPresent()) {
      Optional<ByteString> move = credentials.laterMove(hello);
      return move.isEmpty() ? member : refuse(channel, site + " has moved", move.get());
    }
    if (credentials.roster().hasDeparted(site)) {
      ByteString records = credentials.recordsForDeparted(hello, certificate);
      return refuse(channel, site + " has resigned or been expelled", records);
    }
    return refuse(
        channel,
        printable(site) + " is not a member of this pact, or not with that key",
        credentials.amendmentThatRemoved(hello, certificate).orElse(ByteString.EMPTY));
  }

  private Optional<Member> refuse(Channel channel, String reason) {
    return refuse(channel, reason, ByteString.EMPTY);
  }

  private Optional<Member> refuse(Channel channel, String reason, ByteString records) {
    isOver = true;
    handshaker.warn("Turned " + channel.remoteAddress() + " away: " + reason);
    if (dialled == null) {
      sayRefusal(channel, reason, records).addListener(ChannelFutureListener.CLOSE);
    } else {
      channel.close();
    }
    return Optional.empty();
  }

  private static ChannelFuture sayRefusal(Channel channel, String reason, ByteString records) {
    Hello.Builder part =
        Hello.newBuilder().setVersion(WireVersions.CURRENT.written()).setRefusal(reason);
    ByteString rest = records;
    while (rest.size() > PART_BYTES) {
      say(channel, part.setRecords(rest.substring(0, PART_BYTES)).setMoreRecords(true).build());
      rest = rest.substring(PART_BYTES);
    }
    return say(channel, part.setRecords(rest).setMoreRecords(false).build());
  }

  private static ChannelFuture say(Channel channel, Hello hello) {
    return channel
        .writeAndFlush(Chunks.of(channel.alloc(), Chunks.HELLO, hello.toByteArray()))
        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
  }

  /** Makes a stranger's text safe for the log, where it must not be able to forge lines. */
  private static String printable(String text) {
    return CharMatcher.inRange(' ', '~')
        .negate()
        .replaceFrom(Ascii.truncate(text, 200, "..."), '?');
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("The handshake of {} failed", context.channel().remoteAddress(), cause);
    isOver = true;
    context.close();
  }
}
