package org.muster.peer.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Holds a request back until its router has {@linkplain RequestRouter#prepare prepared} for it. */
final class RoutingDelay extends ChannelInboundHandlerAdapter {
  /** The head and the body of a short request, which is then held without a call to the kernel. */
  private static final int FEW_PARTS = 2;

  private final RequestRouter router;
  private final Queue<Object> held = new ArrayDeque<>();

  RoutingDelay(RequestRouter router) {
    this.router = router;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object part) {
    if (!held.isEmpty()) {
      held.add(part);
      if (held.size() > FEW_PARTS) {
        context.channel().config().setAutoRead(false);
      }
      return;
    }
    CompletableFuture<?> prepared = part instanceof HttpRequest head ? router.prepare(head) : null;
    if (prepared == null || prepared.isDone()) {
      context.fireChannelRead(part);
    } else {
      held.add(part);
      var _ = prepared.whenCompleteAsync((_, _) -> release(context), context.executor());
    }
  }

  private void release(ChannelHandlerContext context) {
    Queue<Object> parts = new ArrayDeque<>(held);
    held.clear();
    if (!parts.isEmpty()) {
      context.channel().config().setAutoRead(true);
      context.fireChannelRead(parts.remove());
      parts.forEach(part -> channelRead(context, part));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    held.forEach(ReferenceCountUtil::release);
    held.clear();
    context.fireChannelInactive();
  }
}
