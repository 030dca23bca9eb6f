package org.muster.peer.postgres.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One message from the client, read field by field. Reading past its end throws a
 * ProtocolException.
 */
public final class Incoming {
  private static final int MAX_BYTES = 1 << 20;

  /** A Bind has room for an array of 100,000 IPv6 networks. */
  private static final int MAX_BIND_BYTES = 5 << 20;

  /** The largest message that is accepted before the client has shown a token. */
  private static final int MAX_STRANGERS_BYTES = 10_000;

  private final char type;
  private final ByteBuffer body;

  /** Is asked before a message's bytes are read, and throws if they cannot be held. */
  public interface Room {
    void make(long bytes) throws SqlError;
  }

  private Incoming(char type, DataInputStream input, int size) throws IOException {
    byte[] bytes = new byte[size];
    input.readFully(bytes);
    this.type = type;
    this.body = ByteBuffer.wrap(bytes);
  }

  /** Reads one of a connection's first messages, which have no type byte. */
  public static Incoming readOpening(DataInputStream input) throws IOException {
    return new Incoming('\0', input, readSize(input, MAX_STRANGERS_BYTES));
  }

  public static Incoming readPassword(DataInputStream input) throws IOException {
    char type = (char) input.readUnsignedByte();
    return new Incoming(type, input, readSize(input, MAX_STRANGERS_BYTES));
  }

  public static Incoming read(DataInputStream input, Room room) throws IOException, SqlError {
    char type = (char) input.readUnsignedByte();
    int size = readSize(input, type == 'B' ? MAX_BIND_BYTES : MAX_BYTES);
    room.make(size);
    return new Incoming(type, input, size);
  }

  private static int readSize(DataInputStream input, int maxBytes) throws IOException {
    int length = input.readInt();
    if (length < Integer.BYTES || length > maxBytes) {
      throw new ProtocolException("a message may have at most " + maxBytes + " bytes");
    }
    return length - Integer.BYTES;
  }

  public int size() {
    return body.capacity();
  }

  public char type() {
    return type;
  }

  public char character() throws ProtocolException {
    return (char) needing(1).get();
  }

  public int int16() throws ProtocolException {
    return Short.toUnsignedInt(needing(Short.BYTES).getShort());
  }

  public int int32() throws ProtocolException {
    return needing(Integer.BYTES).getInt();
  }

  /** Reads a name or a setting. */
  public String text() throws ProtocolException {
    return new String(untilZero(), UTF_8);
  }

  public String sql() throws ProtocolException, SqlError {
    return ClientText.decode(untilZero());
  }

  /** The whole body, even if it is not UTF-8. It stays to be read. */
  public String asLooseText() {
    return new String(body.array(), UTF_8);
  }

  private byte[] untilZero() throws ProtocolException {
    int start = body.position();
    while (needing(1).get() != 0) {}
    byte[] bytes = new byte[body.position() - start - 1];
    body.get(start, bytes);
    return bytes;
  }

  /** Reads a value, which is null for SQL's NULL. */
  public byte @Nullable [] value() throws ProtocolException {
    int length = int32();
    if (length < 0) {
      return null;
    }
    needing(length);
    byte[] bytes = new byte[length];
    body.get(bytes);
    return bytes;
  }

  public Formats formats() throws ProtocolException {
    List<Boolean> binary = new ArrayList<>();
    for (int count = int16(); count > 0; count--) {
      binary.add(int16() == 1);
    }
    return new Formats(binary);
  }

  private ByteBuffer needing(int bytes) throws ProtocolException {
    if (body.remaining() < bytes) {
      throw new ProtocolException("a message ends too soon");
    }
    return body;
  }
}
