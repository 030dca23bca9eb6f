package org.muster.peer.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.muster.peer.clients.ClientMemory;
import org.slf4j.LoggerFactory;

/**
 * A request's body. A large one waits in a file, as does any for which the memory has no room. Only
 * the {@link Spool}'s thread writes that file, and the socket is not read while it is behind.
 *
 * <p>Use it on the connection's thread, but for {@link #length} and {@link #read}.
 */
final class Body {
  private static final int MAX_BYTES_IN_MEMORY = 256 << 10;

  private final Channel connection;
  private final Spool spool;
  private final ClientMemory.Account account;

  /** What has not been handed to the spool. */
  private ByteArrayOutputStream memory = new ByteArrayOutputStream();

  private volatile @Nullable FileChannel file;
  private long length;
  private boolean isSpooled;
  private boolean isClosed;
  private Optional<IOException> failure = Optional.empty();

  /** What the spool is writing. It is dropped if the body is closed first. */
  private volatile @Nullable ByteArrayOutputStream writing;

  private Future<?> patience = CompletableFuture.completedFuture(true);
  private @Nullable Consumer<Optional<IOException>> whenWhole;

  Body(Channel connection, Spool spool, ClientMemory.Account account) {
    this.connection = connection;
    this.spool = spool;
    this.account = account;
  }

  long length() {
    return length;
  }

  /** Whether reading it may wait for a disk. */
  boolean isSpooled() {
    return isSpooled;
  }

  /** Throws if an earlier part could not be written. */
  void append(ByteBuf bytes) throws IOException {
    if (failure.isPresent()) {
      throw failure.get();
    }
    length += bytes.readableBytes();
    bytes.readBytes(memory, bytes.readableBytes());
    boolean fits =
        memory.size() <= MAX_BYTES_IN_MEMORY && account.holdIfAmple(2L * unwrittenBytes());
    isSpooled |= !fits;
    if (isSpooled && writing == null) {
      writeNext();
    } else if (!fits) {
      connection.config().setAutoRead(false);
    }
  }

  /** Call it after the last part. It tells {@code done} why the body is lost, or else nothing. */
  void whenWhole(Consumer<Optional<IOException>> done) {
    if (writing == null) {
      done.accept(failure);
    } else {
      whenWhole = done;
    }
  }

  InputStream read() throws IOException {
    FileChannel whole = file;
    return whole == null
        ? new ByteArrayInputStream(memory.toByteArray())
        : new BufferedInputStream(Channels.newInputStream(whole.position(0)), 1 << 16);
  }

  void close() {
    if (!isClosed) {
      isClosed = true;
      if (writing != null || file != null) {
        spool.execute(this::closeFile);
      }
      stopWriting();
    }
  }

  private int unwrittenBytes() {
    ByteArrayOutputStream handed = writing;
    return memory.size() + (handed == null ? 0 : handed.size());
  }

  private void writeNext() {
    if (spool.isStalled()) {
      giveUp();
      return;
    }
    writing = memory;
    memory = new ByteArrayOutputStream();
    patience =
        connection
            .eventLoop()
            .schedule(this::giveUp, Spool.PATIENCE.toNanos(), TimeUnit.NANOSECONDS);
    spool.execute(
        () -> {
          Optional<IOException> outcome = write();
          connection.eventLoop().execute(() -> wrote(outcome));
        });
  }

  /** It runs on the spool's thread. */
  private Optional<IOException> write() {
    ByteArrayOutputStream handed = writing;
    try {
      if (handed != null) {
        FileChannel open = file == null ? spool.newFile() : file;
        file = open;
        handed.writeTo(Channels.newOutputStream(open));
      }
      return Optional.empty();
    } catch (IOException trouble) {
      return Optional.of(trouble);
    }
  }

  private void wrote(Optional<IOException> outcome) {
    patience.cancel(false);
    if (isClosed) {
      return;
    }
    if (outcome.isPresent()) {
      fail(outcome.get());
    } else if (memory.size() > 0) {
      connection.config().setAutoRead(true);
      writeNext();
    } else {
      stopWriting();
      tellIfWhole();
    }
  }

  private void giveUp() {
    fail(new IOException("The site's disk has stalled"));
  }

  private void fail(IOException why) {
    failure = Optional.of(why);
    close();
    tellIfWhole();
  }

  private void stopWriting() {
    patience.cancel(false);
    writing = null;
    memory = new ByteArrayOutputStream();
    account.release();
    connection.config().setAutoRead(true);
  }

  private void tellIfWhole() {
    Consumer<Optional<IOException>> done = whenWhole;
    whenWhole = null;
    if (done != null) {
      done.accept(failure);
    }
  }

  private void closeFile() {
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException trouble) {
      LoggerFactory.getLogger(Body.class)
          .warn("Could not close an upload's file: {}", trouble.toString());
    }
  }
}
