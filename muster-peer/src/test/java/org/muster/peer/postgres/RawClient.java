package org.muster.peer.postgres;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/** Sends PostgreSQL's messages one by one, in orders that no driver would choose. */
final class RawClient implements Closeable {
  private final Socket socket = new Socket();

  RawClient(int port, String token) throws IOException {
    socket.setReceiveBufferSize(4096);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    socket.setSoTimeout(60_000);
    sendBody("\0\3\0\0user\0anyone\0\0");
    send('p', token + "\0");
    readUntil('Z');
  }

  void send(char type, String body) throws IOException {
    socket.getOutputStream().write(type);
    sendBody(body);
  }

  /** Waits for the statement's description, as asyncpg does. Returns its parameters' types. */
  List<Integer> prepare(String sql) throws IOException {
    send('P', "\0" + sql + "\0\0\0");
    send('H', "");
    readUntil('1');
    send('D', "S\0");
    send('S', "");
    DataInputStream input = new DataInputStream(socket.getInputStream());
    assertThat((char) input.readUnsignedByte()).isEqualTo('t');
    input.skipNBytes(Integer.BYTES);
    List<Integer> types = new ArrayList<>();
    for (int count = input.readUnsignedShort(); count > 0; count--) {
      types.add(input.readInt());
    }
    readUntil('Z');
    return types;
  }

  /** Runs the unnamed statement. Returns what came up to its end, or up to an error. */
  String execute(String... values) throws IOException {
    ByteArrayDataOutput bind = ByteStreams.newDataOutput();
    bind.writeShort(values.length);
    for (String value : values) {
      bind.writeInt(value.length());
      bind.write(value.getBytes(ISO_8859_1));
    }
    send('B', "\0\0\0\0" + new String(bind.toByteArray(), ISO_8859_1) + "\0\0");
    send('E', "\0\0\0\0\0");
    send('S', "");
    return readUntil('C');
  }

  /** The bodies of the messages up to one of this type, or up to an error. */
  String readUntil(char last) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    StringBuilder bodies = new StringBuilder();
    for (int type = 0; type != last && type != 'E'; ) {
      type = input.readUnsignedByte();
      bodies.append(new String(input.readNBytes(input.readInt() - Integer.BYTES), UTF_8));
    }
    return bodies.toString();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private void sendBody(String body) throws IOException {
    byte[] bytes = body.getBytes(ISO_8859_1);
    DataOutputStream output = new DataOutputStream(socket.getOutputStream());
    output.writeInt(Integer.BYTES + bytes.length);
    output.write(bytes);
  }
}
