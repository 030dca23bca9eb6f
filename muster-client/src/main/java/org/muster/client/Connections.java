package org.muster.client;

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

  static HttpClient to(URI url) {
    return BY_ENCRYPTION.computeIfAbsent(
        "https".equalsIgnoreCase(url.getScheme()), Connections::open);
  }

  /** A JVM that exits waits 300 ms for their thread, unless this has been called. */
  public static void closeForGood() {
    BY_ENCRYPTION.values().forEach(HttpClient::shutdownNow);
  }

  private static HttpClient open(boolean isEncrypted) {
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    if (!isEncrypted) {
      // Loading the default context and its certificates is a third of a short command's work.
      builder.sslContext(new SSLContext(null, null, "none") {}).sslParameters(new SSLParameters());
    }
    return builder.build();
  }
}
