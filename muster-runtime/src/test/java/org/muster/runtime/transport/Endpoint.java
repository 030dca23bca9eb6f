package org.muster.runtime.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.muster.core.roster.Directory;
import org.muster.core.transport.Frame;
import org.muster.core.transport.Transport;
import org.muster.runtime.loop.NettyLoop;

/** A real transport, and a record of what it reported. */
final class Endpoint implements Transport.Receiver {
  record Arrival(String site, Frame frame) {
    long number() {
      return frame.getReply().getCall();
    }
  }

  private static final int PATIENCE_SECONDS = 60;

  final NettyLoop loop;
  final NettyTransport transport;
  final Directory directory;
  final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
  final BlockingQueue<String> heard = new LinkedBlockingQueue<>();
  final BlockingQueue<String> breaks = new LinkedBlockingQueue<>();
  final AtomicInteger left = new AtomicInteger();

  Endpoint(NettyLoop loop, Tls tls, Credentials credentials, LinkSettings settings)
      throws IOException {
    this.loop = loop;
    directory = credentials.directory();
    transport = NettyTransport.listen(loop, tls, credentials, settings);
    run(() -> transport.start(this));
  }

  static Frame frame(long number, int bytes) {
    byte[] body = new byte[bytes];
    new SplittableRandom(number).nextBytes(body);
    return Frame.newBuilder()
        .setReply(Frame.Reply.newBuilder().setCall(number).setBody(ByteString.copyFrom(body)))
        .build();
  }

  static <T> T next(BlockingQueue<T> events) throws InterruptedException {
    return Objects.requireNonNull(events.poll(PATIENCE_SECONDS, SECONDS), "Nothing happened");
  }

  String site() {
    return directory.site();
  }

  void send(String site, Frame frame, long order) {
    loop.execute(() -> transport.send(site, frame, order, left::incrementAndGet));
  }

  Arrival receive() throws InterruptedException {
    return next(arrivals);
  }

  /** Fails unless a frame gets from here to there. */
  void reach(Endpoint other) throws InterruptedException {
    send(other.site(), frame(-1, 10), 0);
    assertThat(other.receive()).isEqualTo(new Arrival(site(), frame(-1, 10)));
  }

  void run(Runnable task) {
    CompletableFuture.runAsync(task, loop.eventLoop()).join();
  }

  <T> T ask(Supplier<T> question) {
    return CompletableFuture.supplyAsync(question, loop.eventLoop()).join();
  }

  void await(Supplier<Boolean> condition) throws InterruptedException {
    long deadline = System.nanoTime() + SECONDS.toNanos(PATIENCE_SECONDS);
    while (!ask(condition)) {
      assertThat(System.nanoTime()).as("still waiting").isLessThan(deadline);
      Thread.sleep(10);
    }
  }

  @Override
  public void received(String site, Frame frame) {
    arrivals.add(new Arrival(site, frame));
  }

  @Override
  public void heard(String site) {
    heard.add(site);
  }

  @Override
  public void broken(String site) {
    breaks.add(site);
  }
}
