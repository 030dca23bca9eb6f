package org.muster.lab.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import org.muster.lab.reference.mapreduce.Worker;

/**
 * What a machine of a fleet does for the benchmark's driver, over HTTP: it injects the faults of a
 * schedule, and is one of the reference's {@link Worker}s. {@link ShareClient} is the other end.
 * Calls must bear a token that follows from the fleet's seed.
 */
public final class ShareServer {
  static final int PORT = 5498;
  static final ObjectMapper JSON = new ObjectMapper();
  private static final int BACKLOG = 1024;

  private final Fleet fleet;
  private final BackgroundInjector injector;
  private final Worker worker;

  private ShareServer(Fleet fleet, BackgroundInjector injector, Worker worker) {
    this.fleet = fleet;
    this.injector = injector;
    this.worker = worker;
  }

  /** Returns at once, and serves until the program ends. */
  public static void start(Fleet fleet, int machine, Share share, Worker worker)
      throws IOException {
    ShareServer server = new ShareServer(fleet, new BackgroundInjector(share), worker);
    String host = fleet.isLocal() ? fleet.hosts().get(machine) : "0.0.0.0";
    HttpServer http = HttpServer.create(new InetSocketAddress(host, PORT), BACKLOG);
    http.setExecutor(Executors.newCachedThreadPool());
    http.createContext("/", server::serve);
    http.start();
  }

  private void serve(HttpExchange call) throws IOException {
    try (call) {
      if (!ShareClient.authorization(fleet)
          .equals(call.getRequestHeaders().getFirst("Authorization"))) {
        reply(call, 401, text("This machine runs a pact with another seed."));
        return;
      }
      InputStream body;
      try {
        body = obey(call.getRequestURI().getPath(), call.getRequestBody());
      } catch (IOException | RuntimeException failure) {
        reply(call, 500, text(failure.toString()));
        return;
      }
      reply(call, 200, body);
    }
  }

  private InputStream obey(String path, InputStream request) throws IOException {
    switch (path) {
      case "/faults" ->
          injector.replace(JSON.readValue(request, new TypeReference<List<Fault>>() {}));
      case "/load" ->
          worker.load(JSON.readValue(request, new TypeReference<Map<Integer, Long>>() {}));
      case "/run" -> {
        return text(
            JSON.writeValueAsString(worker.run(JSON.readValue(request, Worker.Task.class))));
      }
      case "/cores" -> {
        return text(Integer.toString(Runtime.getRuntime().availableProcessors()));
      }
      case "/read" -> {
        return worker.read(JSON.readValue(request, String.class));
      }
      default -> throw new IOException("There is no call " + path + ".");
    }
    return InputStream.nullInputStream();
  }

  private static void reply(HttpExchange call, int status, InputStream body) throws IOException {
    try (body) {
      call.sendResponseHeaders(status, 0);
      body.transferTo(call.getResponseBody());
    }
  }

  private static InputStream text(String text) {
    return new ByteArrayInputStream(text.getBytes(UTF_8));
  }
}
