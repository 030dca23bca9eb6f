package org.muster.client;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;

/** The connections that all clients in a process share. */
public final class Connections {
  private static final Map<Boolean, HttpClient> BY_ENCRYPTION = new ConcurrentHashMap<>();

  private Connections() {}

  static synchronized HttpClient to(URI url) throws IOException {
    boolean isEncrypted = "https".equalsIgnoreCase(url.getScheme());
    HttpClient client = BY_ENCRYPTION.get(isEncrypted);
    if (client == null) {
      client = open(isEncrypted);
      BY_ENCRYPTION.put(isEncrypted, client);
    }
    return client;
  }

  /** A JVM that exits waits 300 ms for their thread, unless this has been called. */
  public static void closeForGood() {
    BY_ENCRYPTION.values().forEach(HttpClient::shutdownNow);
  }

  private static HttpClient open(boolean isEncrypted) throws IOException {
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    if (isEncrypted) {
      builder.sslContext(TrustedAuthorities.context());
    } else {
      // Loading the default context and its certificates is a third of a short command's work.
      builder.sslContext(new SSLContext(null, null, "none") {}).sslParameters(new SSLParameters());
    }
    return builder.build();
  }
}
