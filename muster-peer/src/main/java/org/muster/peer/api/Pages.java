package org.muster.peer.api;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import com.google.common.io.Resources;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.URL;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.muster.peer.http.Exchange;
import org.muster.peer.http.HttpException;

/** Files from the jar that every peer serves without a token. They hold nothing of the site. */
public final class Pages {
  private static final String OWN_FILES = "/org/muster/peer";
  private static final String LIBRARY_FILES = "/META-INF/resources";

  /** No part of such a path starts with a dot, so it cannot lead out of its folder. */
  private static final Pattern FILE = Pattern.compile("(?:/\\w[\\w.-]*){1,6}\\.(js|css|svg|md)");

  private static final Map<String, String> TYPES =
      Map.of(
          "js",
          "text/javascript",
          "css",
          "text/css",
          "svg",
          "image/svg+xml",
          "md",
          "text/markdown");
  private static final Pattern IMPORT_MAP =
      Pattern.compile("<script type=\"importmap\">(.*?)</script>", Pattern.DOTALL);

  /** Each file is read once, so that the clients who have yet to read it share one copy. */
  private static final Map<String, ByteString> READ = new ConcurrentHashMap<>();

  private Pages() {}

  public static void addTo(Routes routes) {
    routes.addOpen(
        "/openapi.yaml",
        exchange ->
            exchange.replyShared(
                "application/yaml; charset=utf-8", read(OWN_FILES, "/api/openapi.yaml")));
    routes.addOpen("/", Pages::serveConsole);
    routes.addOpenFolder("/console/", exchange -> serveFile(OWN_FILES, exchange));
    routes.addOpenFolder("/webjars/", exchange -> serveFile(LIBRARY_FILES, exchange));
  }

  /**
   * Serves the console's page, with a policy that lets it load only this peer's files. A browser
   * takes an import map only as an inline script, so the policy names that one by its hash.
   */
  private static void serveConsole(Exchange exchange) throws HttpException, IOException {
    ByteString page = read(OWN_FILES, "/console/index.html");
    Matcher importMap = IMPORT_MAP.matcher(page.toStringUtf8());
    checkState(importMap.find(), "The console's page has no import map");
    String hash =
        BaseEncoding.base64()
            .encode(Hashing.sha256().hashString(importMap.group(1), UTF_8).asBytes());
    exchange.replyPage(
        page,
        ("default-src 'self'; script-src 'self' 'sha256-%s'; object-src 'none'; base-uri 'none';"
                + " form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'")
            .formatted(hash));
  }

  private static void serveFile(String root, Exchange exchange) throws HttpException, IOException {
    Matcher file = FILE.matcher(exchange.path());
    if (!file.matches()) {
      throw notFound(exchange.path());
    }
    exchange.replyShared(TYPES.get(file.group(1)) + "; charset=utf-8", read(root, file.group()));
  }

  private static ByteString read(String root, String path) throws HttpException, IOException {
    ByteString known = READ.get(root + path);
    if (known != null) {
      return known;
    }
    URL resource = Pages.class.getResource(root + path);
    if (resource == null) {
      throw notFound(path);
    }
    ByteString content = ByteString.copyFrom(Resources.toByteArray(resource));
    READ.put(root + path, content);
    return content;
  }

  private static HttpException notFound(String path) {
    return new HttpException(404, "not_found", "The console has no file " + path + ".");
  }
}
