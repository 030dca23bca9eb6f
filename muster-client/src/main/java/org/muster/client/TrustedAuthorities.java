package org.muster.client;

import com.google.common.base.Strings;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** Whose certificates a client accepts: Java's authorities, and those of a PEM file. */
final class TrustedAuthorities {
  /** It names the file, as it does for OpenSSL. */
  static final String VARIABLE = "SSL_CERT_FILE";

  private TrustedAuthorities() {}

  static SSLContext context() throws IOException {
    String file = System.getenv(VARIABLE);
    try {
      return Strings.isNullOrEmpty(file) ? SSLContext.getDefault() : alsoTrusting(Path.of(file));
    } catch (GeneralSecurityException | IOException unusable) {
      throw new IOException(
          "%s names %s, from which no certificates can be read.".formatted(VARIABLE, file),
          unusable);
    }
  }

  private static SSLContext alsoTrusting(Path file) throws GeneralSecurityException, IOException {
    List<Certificate> authorities =
        new ArrayList<>(List.of(((X509TrustManager) trusting(null)[0]).getAcceptedIssuers()));
    try (InputStream pem = Files.newInputStream(file)) {
      authorities.addAll(CertificateFactory.getInstance("X.509").generateCertificates(pem));
    }
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    for (Certificate authority : authorities) {
      store.setCertificateEntry("authority-" + store.size(), authority);
    }
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trusting(store), null);
    return context;
  }

  /** Without a store, they trust Java's own authorities. */
  private static TrustManager[] trusting(@Nullable KeyStore store) throws GeneralSecurityException {
    TrustManagerFactory factory =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(store);
    return factory.getTrustManagers();
  }
}
