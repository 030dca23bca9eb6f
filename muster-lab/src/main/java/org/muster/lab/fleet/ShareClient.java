package org.muster.lab.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.muster.lab.fleet.ShareServer.JSON;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.muster.lab.reference.mapreduce.Worker;
import org.muster.lab.testpact.Founding;

/** Calls the {@link ShareServer} of one machine, given by its place among the fleet's hosts. */
public record ShareClient(Fleet fleet, int machine) implements Worker {
  private static final Duration TO_CONNECT = Duration.ofSeconds(10);
  private static final Duration TO_REPLY = Duration.ofMinutes(4);

  /** Has the machine heal its sites, and then carry out its part of this schedule. */
  void inject(List<Fault> schedule) throws IOException {
    call("/faults", schedule).close();
  }

  int cores() throws IOException {
    return JSON.readValue(call("/cores", ""), Integer.class);
  }

  @Override
  public void load(Map<Integer, Long> snapshots) throws IOException {
    call("/load", snapshots).close();
  }

  @Override
  public Output run(Task task) throws IOException {
    return JSON.readValue(call("/run", task), Output.class);
  }

  @Override
  public InputStream read(String file) throws IOException {
    return call("/read", file);
  }

  static String authorization(Fleet fleet) {
    return "Bearer " + Founding.token(fleet.seed() + " machines", 0);
  }

  private InputStream call(String path, Object request) throws IOException {
    String host = fleet.hosts().get(machine);
    URI url = URI.create("http://" + host + ":" + ShareServer.PORT + path);
    HttpURLConnection call = (HttpURLConnection) url.toURL().openConnection();
    call.setConnectTimeout((int) TO_CONNECT.toMillis());
    call.setReadTimeout((int) TO_REPLY.toMillis());
    call.setRequestProperty("Authorization", authorization(fleet));
    call.setDoOutput(true);
    JSON.writeValue(call.getOutputStream(), request);
    if (call.getResponseCode() != HttpURLConnection.HTTP_OK) {
      try (InputStream reason = call.getErrorStream()) {
        throw new IOException(host + ": " + new String(reason.readAllBytes(), UTF_8));
      }
    }
    return call.getInputStream();
  }
}
