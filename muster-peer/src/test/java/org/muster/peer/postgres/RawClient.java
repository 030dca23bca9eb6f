package org.muster.peer.postgres;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;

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
