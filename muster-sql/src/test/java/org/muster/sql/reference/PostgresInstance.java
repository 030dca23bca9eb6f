package org.muster.sql.reference;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** One PostgreSQL instance, on a loopback address of its own. */
public record PostgresInstance(Path programs, Path folder, String host) {
  public static final int PORT = 5499;

  /** PostgreSQL refuses to run as root. */
  private static final boolean AS_ROOT = System.getProperty("user.name").equals("root");

  public void create(int connections) throws IOException {
    Files.createDirectories(folder);
    if (AS_ROOT) {
      Programs.run(List.of("chown", "postgres", folder.toString()));
    }
    run(
        "initdb",
        "--no-sync",
        "--auth=trust",
        "--username=postgres",
        "--locale=C",
        "--encoding=UTF8");
    Files.writeString(folder.resolve("pg_hba.conf"), "host all all 127.0.0.0/8 trust\n");
    Files.writeString(
        folder.resolve("postgresql.auto.conf"),
        """
        listen_addresses = '%s'
        port = %d
        unix_socket_directories = ''
        max_connections = %d
        max_files_per_process = 16000
        max_locks_per_transaction = 512
        shared_buffers = 1GB
        work_mem = 512MB
        jit = off
        fsync = off
        autovacuum = off
        """
            .formatted(host, PORT, connections));
  }

  public void start() throws IOException {
    run("pg_ctl", "start", "--wait", "--log=" + folder.resolve("log"));
  }

  public void stop() throws IOException {
    if (Files.exists(pidFile())) {
      signal("CONT");
      run("pg_ctl", "stop", "--wait", "--timeout=180", "--mode=fast");
    }
  }

  public void signal(String signal) throws IOException {
    Programs.signal(signal, Long.parseLong(Files.readAllLines(pidFile()).getFirst()));
  }

  public Connection connect() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://" + host + ":" + PORT + "/postgres?user=postgres");
  }

  private Path pidFile() {
    return folder.resolve("postmaster.pid");
  }

  private void run(String program, String... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(AS_ROOT ? List.of("runuser", "-u", "postgres", "--") : List.of());
    // The coordinator needs a socket for each site, and the usual soft limit is 1,024.
    command.addAll(List.of("sh", "-c", "ulimit -n \"$(ulimit -Hn)\"; exec \"$@\"", "sh"));
    command.add(programs.resolve(program).toString());
    command.add("--pgdata=" + folder);
    command.addAll(List.of(arguments));
    Programs.run(command);
  }
}
