package org.muster.runtime.transport;

import com.google.protobuf.ByteString;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import org.muster.core.identity.SigningKey;
import org.muster.core.roster.Directory;
import org.muster.core.transport.Frame;
import org.muster.testkit.SeededPact;

/** One connection to a peer's port, on which a test may write anything at all. */
public final class RawPeer implements AutoCloseable {
  private static final int PATIENCE_MILLIS = 60_000;

  private final ByteString certificate;
  private final Socket socket;

  /** Connects without any key of the pact, since anyone can get as far as TLS. */
  public RawPeer(InetSocketAddress target) throws IOException, GeneralSecurityException {
    KeyPair key = newKey();
    X509Certificate own = BareCertificate.of(key);
    certificate = ByteString.copyFrom(own.getEncoded());
    var tls =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .keyManager(key.getPrivate(), own)
                .trustManager(InsecureTrustManagerFactory.INSTANCE)
                .build();
    socket = tls.context().getSocketFactory().createSocket(target.getAddress(), target.getPort());
    socket.setSoTimeout(PATIENCE_MILLIS);
  }

  /** Takes the next peer that dials this port. */
  RawPeer(ServerSocket port) throws IOException {
    certificate = ByteString.EMPTY;
    port.setSoTimeout(PATIENCE_MILLIS);
    socket = port.accept();
    socket.setSoTimeout(PATIENCE_MILLIS);
  }

  static ServerSocket listen(InetSocketAddress address)
      throws IOException, GeneralSecurityException {
    KeyPair key = newKey();
    var tls =
        (JdkSslContext)
            SslContextBuilder.forServer(key.getPrivate(), BareCertificate.of(key))
                .sslProvider(SslProvider.JDK)
                .build();
    return tls.context()
        .getServerSocketFactory()
        .createServerSocket(address.getPort(), 1, address.getAddress());
  }

  private static KeyPair newKey() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    return generator.generateKeyPair();
  }

  /** What a peer with this name and key would say on this connection. */
  public Hello.Builder hello(String site, SigningKey key) {
    Credentials credentials =
        new Credentials(key.notary(), new Directory(site, SeededPact.of(1).roster()));
    return WireVersions.CURRENT.newHello().setSite(site).setProof(credentials.prove(certificate));
  }

  /** Gives the peer's reply. */
  public Hello say(Hello.Builder hello) throws IOException {
    write(Chunks.HELLO, hello.build().toByteArray());
    byte[] chunk = readChunk();
    return Hello.parseFrom(ByteBuffer.wrap(chunk, 1, chunk.length - 1));
  }

  public void send(Frame frame) throws IOException {
    write(Chunks.WHOLE, frame.toByteArray());
  }

  /** Begins a frame of this size, and sends none of it. */
  public void announce(int bytes) throws IOException {
    write(Chunks.BEGIN, ByteBuffer.allocate(4).putInt(bytes).array());
  }

  /** Waits for the peer to hang up; false if it does not. */
  public boolean isClosedByPeer() {
    return isClosedByPeer(socket);
  }

  public static boolean isClosedByPeer(Socket socket) {
    try {
      socket.setSoTimeout(PATIENCE_MILLIS);
      socket.getInputStream().transferTo(OutputStream.nullOutputStream());
      return true;
    } catch (IOException e) {
      return !(e instanceof SocketTimeoutException);
    }
  }

  void write(int kind, byte[] content) throws IOException {
    ByteBuffer chunk = ByteBuffer.allocate(3 + content.length);
    chunk.putShort((short) (1 + content.length)).put((byte) kind).put(content);
    socket.getOutputStream().write(chunk.array());
  }

  Contest readContest() throws IOException {
    byte[] chunk = readChunk();
    return Contest.parseFrom(ByteBuffer.wrap(chunk, 1, chunk.length - 1));
  }

  private byte[] readChunk() throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    return input.readNBytes(input.readUnsignedShort());
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
