package org.muster.peer.api;

import com.google.common.io.Resources;
import com.google.protobuf.ByteString;
import java.util.List;

/** Files from the jar that every peer serves without a token. They hold nothing of the site. */
public final class Pages {
  private static final List<String> SCRIPTS =
      List.of(
          "api", "chart", "compare", "dom", "editor", "health", "main", "map", "outcome", "table");

  private Pages() {}

  public static void addTo(Routes routes) {
    add(routes, "/openapi.yaml", "api/openapi.yaml", "application/yaml");
    add(routes, "/", "console/index.html", "text/html");
    addToConsole(routes, "console.css", "text/css");
    addToConsole(routes, "icon.svg", "image/svg+xml");
    addToConsole(routes, "cookbook.md", "text/markdown");
    SCRIPTS.forEach(script -> addToConsole(routes, script + ".js", "text/javascript"));
  }

  private static void addToConsole(Routes routes, String file, String type) {
    add(routes, "/console/" + file, "console/" + file, type);
  }

  private static void add(Routes routes, String path, String resource, String type) {
    routes.addOpen(
        path,
        exchange -> {
          byte[] content =
              Resources.toByteArray(Resources.getResource("org/muster/peer/" + resource));
          exchange.reply(200, type + "; charset=utf-8", ByteString.copyFrom(content));
        });
  }
}
