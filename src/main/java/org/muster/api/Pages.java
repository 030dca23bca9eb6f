package org.muster.api;

import com.google.common.io.Resources;
import com.google.protobuf.ByteString;

/** Files from the jar that every peer serves without a token. They hold nothing of the site. */
public final class Pages {
  private Pages() {}

  public static void addTo(Routes routes) {
    add(routes, "/openapi.yaml", "api/openapi.yaml", "application/yaml");
  }

  private static void add(Routes routes, String path, String resource, String type) {
    routes.addOpen(
        path,
        exchange -> {
          byte[] content = Resources.toByteArray(Resources.getResource("org/muster/" + resource));
          exchange.reply(200, type + "; charset=utf-8", ByteString.copyFrom(content));
        });
  }
}
