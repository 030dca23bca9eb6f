package org.muster.runtime.loop;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SelectStrategyFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.channels.spi.SelectorProvider;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The threads of one process. They are capped, because a machine may run thousands of peers. */
public final class EventLoops implements AutoCloseable {
  private static final int MAX_EVENT_LOOPS = 4;
  private static final int MAX_OFFLOAD_THREADS = 16;

  private record LoopThread(EventLoopGroup group, Ticks ticks) {}

  private final List<LoopThread> loopThreads = new ArrayList<>();
  private final AtomicInteger loopsMade = new AtomicInteger();
  private final ThreadPoolExecutor forDisks;
  private final ThreadPoolExecutor forComputing;

  private final AtomicReference<@Nullable Long> firstLostTaskNanos = new AtomicReference<>();

  /** Starts threads in proportion to the number of peers that this process hosts. */
  public EventLoops(int peers) {
    // The leak detector is off because it takes a stack trace for one buffer in 128.
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    int cores = Runtime.getRuntime().availableProcessors();
    ThreadFactory factory = new DefaultThreadFactory("loop", true);
    while (loopThreads.size() < Math.clamp(peers, 1, Math.min(cores, MAX_EVENT_LOOPS))) {
      Ticks ticks = new Ticks(new ProcessorWait()::recentPercent);
      var group = new MultiThreadIoEventLoopGroup(1, factory, sockets(() -> ticks));
      loopThreads.add(new LoopThread(group, ticks));
    }
    int threads = Math.min(2 + peers, MAX_OFFLOAD_THREADS);
    forDisks = newPool("offload", threads);
    forComputing = newPool("compute", threads);
  }

  private static ThreadPoolExecutor newPool(String name, int threads) {
    var pool =
        new ThreadPoolExecutor(
            threads,
            threads,
            60,
            SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory(name, true),
            new ThreadPoolExecutor.DiscardPolicy());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  /** For another group of threads, which can then serve the same kinds of channel. */
  public static IoHandlerFactory sockets() {
    return sockets(DefaultSelectStrategyFactory.INSTANCE);
  }

  static IoHandlerFactory sockets(SelectStrategyFactory waiting) {
    return Epoll.isAvailable()
        ? EpollIoHandler.newFactory(0, waiting)
        : NioIoHandler.newFactory(SelectorProvider.provider(), waiting);
  }

  /** How long ago this machine got the channel's last bytes. Zero if the kernel does not say. */
  public static Duration sinceLastReceived(Channel channel) {
    return channel instanceof EpollSocketChannel socket && socket.isActive()
        ? Duration.ofMillis(socket.tcpInfo().lastDataRecv())
        : Duration.ZERO;
  }

  /** The kind of listening channel that these loops can serve. */
  public static Class<? extends ServerSocketChannel> serverChannel() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  /** The kind of outgoing channel that these loops can serve. */
  public static Class<? extends SocketChannel> socketChannel() {
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  /** A loop for one more peer. */
  public NettyLoop newLoop() {
    return newLoop(Clock.systemUTC());
  }

  NettyLoop newLoop(Clock wallClock) {
    LoopThread thread = loopThreads.get(loopsMade.getAndIncrement() % loopThreads.size());
    return new NettyLoop(
        thread.group().next(),
        thread.ticks(),
        forDisks,
        forComputing,
        wallClock,
        () -> firstLostTaskNanos.compareAndSet(null, System.nanoTime()));
  }

  /**
   * How long ago a callback or offloaded work first threw, or zero if none has. Whatever it was to
   * schedule or to finish will never happen.
   */
  public Duration inDoubtFor() {
    Long since = firstLostTaskNanos.get();
    return since == null ? Duration.ZERO : Duration.ofNanos(System.nanoTime() - since);
  }

  /** Closes every socket, and gives the work for the disks a moment to finish. */
  @Override
  public void close() {
    forDisks.shutdown();
    forComputing.shutdown();
    loopThreads.stream()
        .map(thread -> thread.group().shutdownGracefully(0, 2, SECONDS))
        .toList()
        .forEach(ending -> ending.awaitUninterruptibly(3, SECONDS));
    try {
      forDisks.awaitTermination(2, SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
