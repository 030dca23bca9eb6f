package org.muster.runtime.transport;

import com.google.protobuf.ByteString;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import javax.net.ssl.SSLException;

/**
 * The TLS key of one process, made at start and never stored.
 *
 * <p>TLS only proves that the other end holds the key of the certificate that it showed. Whose key
 * that is gets settled by {@link Credentials}, before any frame is sent or read.
 */
public final class Tls {
  private final ByteString certificate;
  private final SslContext dialling;
  private final SslContext accepting;

  private Tls(SslProvider provider) throws GeneralSecurityException, SSLException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    KeyPair key = generator.generateKeyPair();
    X509Certificate own = BareCertificate.of(key);
    certificate = ByteString.copyFrom(own.getEncoded());
    dialling =
        build(
            SslContextBuilder.forClient()
                .keyManager(key.getPrivate(), own)
                .endpointIdentificationAlgorithm(null),
            provider);
    accepting =
        build(
            SslContextBuilder.forServer(key.getPrivate(), own).clientAuth(ClientAuth.REQUIRE),
            provider);
  }

  /** Uses BoringSSL where its library loads, and the JDK otherwise. */
  public static Tls create() {
    return create(OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK);
  }

  static Tls create(SslProvider provider) {
    try {
      return new Tls(provider);
    } catch (GeneralSecurityException | SSLException e) {
      throw new IllegalStateException("This Java runtime cannot do TLS 1.3 with P-256", e);
    }
  }

  ByteString certificate() {
    return certificate;
  }

  SslHandler newHandler(Channel channel, boolean dialled) {
    SslHandler handler = (dialled ? dialling : accepting).newHandler(channel.alloc());
    // The caller sets one time limit for the TLS handshake and the hellos together.
    handler.setHandshakeTimeoutMillis(0);
    return handler;
  }

  static ByteString certificateOfOtherEnd(Channel channel)
      throws SSLException, GeneralSecurityException {
    SslHandler handler = channel.pipeline().get(SslHandler.class);
    return ByteString.copyFrom(handler.engine().getSession().getPeerCertificates()[0].getEncoded());
  }

  private static SslContext build(SslContextBuilder builder, SslProvider provider)
      throws SSLException {
    return builder
        .sslProvider(provider)
        .protocols("TLSv1.3")
        .trustManager(InsecureTrustManagerFactory.INSTANCE)
        .option(OpenSslContextOption.USE_TASKS, false)
        .build();
  }
}
