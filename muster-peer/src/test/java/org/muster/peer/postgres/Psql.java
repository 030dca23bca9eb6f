package org.muster.peer.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The real psql. */
record Psql(String url, String password) {
  /** Runs the commands on one connection, and gives all that was printed, errors included. */
  String run(String... commands) throws IOException {
    List<String> arguments =
        new ArrayList<>(List.of("psql", "-X", "-A", "-v", "VERBOSITY=verbose", url));
    for (String command : commands) {
      arguments.addAll(List.of("-c", command));
    }
    ProcessBuilder psql = new ProcessBuilder(arguments).redirectErrorStream(true);
    psql.environment().put("PGPASSWORD", password);
    psql.environment().put("LC_ALL", "C.UTF-8");
    return new String(psql.start().getInputStream().readAllBytes(), UTF_8);
  }
}
