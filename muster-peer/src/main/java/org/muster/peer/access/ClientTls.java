package org.muster.peer.access;

import com.google.common.base.Preconditions;
import com.google.common.net.HostAndPort;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.NoSuchAlgorithmException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.interfaces.EdECKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;
import org.muster.peer.configuration.SiteConfiguration;

/** TLS for the servers that a site's own clients talk to. */
public final class ClientTls {
  private static final String STATELESS_TICKETS = "jdk.tls.server.enableSessionTicketExtension";
  private static final Map<String, String> SIGNATURES =
      Map.of("RSA", "SHA256withRSA", "EC", "SHA256withECDSA", "DSA", "SHA256withDSA");

  private ClientTls() {}

  /**
   * Returns the TLS context for a server, or empty if the site has no certificate.
   *
   * @throws IOException if a server at this address would then take tokens in the clear
   */
  public static Optional<SslContext> forServer(HostAndPort listen, SiteConfiguration.Api api)
      throws IOException {
    Path certificate = api.tlsCertificate();
    Path key = api.tlsKey();
    if (certificate != null && key != null) {
      return Optional.of(context(certificate, key, null));
    }
    if (!Boolean.TRUE.equals(api.allowPlainText())
        && !InetAddress.getByName(listen.getHost()).isLoopbackAddress()) {
      throw new IOException(
          "Tokens would reach %s unencrypted: listen on 127.0.0.1, or set api.tls_certificate and api.tls_key."
              .formatted(listen));
    }
    return Optional.empty();
  }

  /**
   * Returns the context for a server of plain sockets that has a certificate of its own, and whose
   * clients never read. It sends no session ticket: a socket that is closed with one unread is
   * reset, and loses what it has yet to send.
   *
   * @param clientAuthority the certificates that sign those of clients, if clients have any
   */
  public static synchronized SSLContext withCertificate(
      Path certificate, Path key, @Nullable Path clientAuthority) throws IOException {
    // The JDK reads this as it makes a context. Without it, TLS 1.2 would promise a ticket.
    System.setProperty(STATELESS_TICKETS, "false");
    try {
      SSLContext context = forPlainSockets(context(certificate, key, clientAuthority));
      // A session that outlives any ticket gets none.
      context.getServerSessionContext().setSessionTimeout(Integer.MAX_VALUE);
      context.getServerSessionContext().setSessionCacheSize(1);
      return context;
    } finally {
      System.clearProperty(STATELESS_TICKETS);
    }
  }

  /** Judges certificates by the authorities in a PEM file. */
  public static X509TrustManager trusting(Path authorities) throws IOException {
    try {
      KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
      trusted.load(null, null);
      for (X509Certificate authority : certificatesIn(authorities)) {
        trusted.setCertificateEntry("authority " + trusted.size(), authority);
      }
      TrustManagerFactory factory =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(trusted);
      return (X509TrustManager) factory.getTrustManagers()[0];
    } catch (GeneralSecurityException e) {
      throw new IOException(authorities + " must hold certificates, in PEM.", e);
    }
  }

  private static List<X509Certificate> certificatesIn(Path file)
      throws IOException, GeneralSecurityException {
    List<X509Certificate> chain = new ArrayList<>();
    for (byte[] block : blocks(file, "CERTIFICATE")) {
      chain.add(
          (X509Certificate)
              CertificateFactory.getInstance("X.509")
                  .generateCertificate(new ByteArrayInputStream(block)));
    }
    return chain;
  }

  private static SslContext context(Path certificate, Path key, @Nullable Path clientAuthority)
      throws IOException {
    try {
      List<X509Certificate> chain = certificatesIn(certificate);
      SslContextBuilder builder =
          SslContextBuilder.forServer(keyFor(chain.getFirst().getPublicKey(), key), chain)
              .sslProvider(SslProvider.JDK);
      return (clientAuthority == null ? builder : builder.trustManager(clientAuthority.toFile()))
          .build();
    } catch (NoSuchAlgorithmException e) {
      throw new IOException(
          "%s is for a key of the kind %s, which the peer does not support. Use plain RSA, ECDSA or Ed25519."
              .formatted(certificate, e.getMessage()),
          e);
    } catch (IllegalArgumentException | IOException | GeneralSecurityException e) {
      throw new IOException(
          "%s and %s must be a certificate chain and its PKCS #8 key, in PEM (%s)."
              .formatted(certificate, key, e.getMessage()),
          e);
    }
  }

  /** Converts a context, for a server that is not built on Netty. */
  public static SSLContext forPlainSockets(SslContext context) {
    return ((JdkSslContext) context).context();
  }

  /** Amid a renewal the two can be of different pairs, with which every handshake would fail. */
  private static PrivateKey keyFor(PublicKey certified, Path file)
      throws IOException, GeneralSecurityException {
    String algorithm = certified.getAlgorithm();
    String kind = certified instanceof EdECKey edwards ? edwards.getParams().getName() : algorithm;
    if (!SIGNATURES.containsKey(algorithm) && !kind.equals("Ed25519")) {
      throw new NoSuchAlgorithmException(kind);
    }
    PrivateKey key =
        KeyFactory.getInstance(algorithm)
            .generatePrivate(new PKCS8EncodedKeySpec(blocks(file, "PRIVATE KEY").getFirst()));
    Signature signature = Signature.getInstance(SIGNATURES.getOrDefault(algorithm, algorithm));
    signature.initSign(key);
    byte[] signed = signature.sign();
    signature.initVerify(certified);
    if (!signature.verify(signed)) {
      throw new InvalidKeyException("the key is not that of the certificate");
    }
    return key;
  }

  private static List<byte[]> blocks(Path pem, String label) throws IOException {
    List<byte[]> blocks =
        Pattern.compile("-----BEGIN [^-]*" + label + "-----([^-]++)")
            .matcher(Files.readString(pem, StandardCharsets.ISO_8859_1))
            .results()
            .map(block -> Base64.getMimeDecoder().decode(block.group(1)))
            .toList();
    Preconditions.checkArgument(!blocks.isEmpty(), "%s has no %s", pem, label);
    return blocks;
  }
}
