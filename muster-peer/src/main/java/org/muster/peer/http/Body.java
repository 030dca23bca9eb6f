package org.muster.peer.http;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.netty.buffer.ByteBuf;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.muster.peer.clients.ClientMemory;

/**
 * A request's body. A large one waits in a file, as does any for which the memory has no room. The
 * file is unlinked as soon as it is open, so not even a crash leaves it behind.
 */
final class Body implements Closeable {
  private static final int MAX_BYTES_IN_MEMORY = 256 << 10;

  private final Path spoolFolder;
  private final ClientMemory.Account account;
  private ByteArrayOutputStream memory = new ByteArrayOutputStream();
  private @Nullable FileChannel file;
  private long length;

  Body(Path spoolFolder, ClientMemory.Account account) {
    this.account = account;
    this.spoolFolder = spoolFolder;
  }

  long length() {
    return length;
  }

  void append(ByteBuf bytes) throws IOException {
    length += bytes.readableBytes();
    if (file == null && (length > MAX_BYTES_IN_MEMORY || !account.holdIfAmple(2 * length))) {
      Path path = spoolFolder.resolve("upload-" + UUID.randomUUID());
      file = FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
      memory.writeTo(Channels.newOutputStream(file));
      memory = new ByteArrayOutputStream();
      account.release();
    }
    bytes.readBytes(file == null ? memory : Channels.newOutputStream(file), bytes.readableBytes());
  }

  InputStream read() throws IOException {
    return file == null
        ? new ByteArrayInputStream(memory.toByteArray())
        : new BufferedInputStream(Channels.newInputStream(file.position(0)), 1 << 16);
  }

  @Override
  public void close() throws IOException {
    memory = new ByteArrayOutputStream();
    account.release();
    if (file != null) {
      file.close();
    }
  }
}
