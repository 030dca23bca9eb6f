package org.muster.ingest.sources;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.IpNetwork;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.RecordSink;

/**
 * Where a source listens, and to whom.
 *
 * @param allowed the networks that may send; none means anyone
 * @param tls null for plain UDP and TCP
 */
public record ListeningAddress(
    InetSocketAddress address, List<IpNetwork> allowed, @Nullable Tls tls) {
  /**
   * TLS for syslog, as in RFC 5425.
   *
   * @param senders if not null, a sender must show a certificate that this and the context trust
   */
  public record Tls(SSLContext context, @Nullable X509TrustManager senders) {
    /** Whether the sender of a session, which may have begun under other settings, is trusted. */
    boolean trusts(SSLSession session) {
      try {
        if (senders != null) {
          X509Certificate[] chain =
              Stream.of(session.getPeerCertificates())
                  .map(X509Certificate.class::cast)
                  .toArray(X509Certificate[]::new);
          senders.checkClientTrusted(chain, chain[0].getPublicKey().getAlgorithm());
        }
        return true;
      } catch (SSLPeerUnverifiedException | CertificateException distrusted) {
        return false;
      }
    }
  }

  public ListeningAddress(InetSocketAddress address, List<IpNetwork> allowed) {
    this(address, allowed, null);
  }

  /** Returns whether the sender is allowed, and reports it to the sink if not. */
  boolean admits(InetAddress sender, RecordSink sink) {
    IpAddress from = IpAddress.of(sender.getAddress());
    if (allowed.isEmpty() || allowed.stream().anyMatch(network -> network.contains(from))) {
      return true;
    }
    sink.malformed(
        from.toString(),
        new MalformedException(DropReason.SENDER_NOT_ALLOWED, "not in " + allowed));
    return false;
  }

  @Override
  public String toString() {
    return address.getHostString() + ":" + address.getPort();
  }
}
