package org.muster.lab.rivals;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.muster.core.schema.Schema;
import org.muster.lab.fleet.Hosts;
import org.muster.sql.reference.PostgresInstance;
import org.muster.testkit.synthetic.Batch;
import org.muster.testkit.synthetic.BatchText;
import org.muster.testkit.synthetic.SiteLogs;
import org.postgresql.PGConnection;

/**
 * PostgreSQL with postgres_fdw, tuned by hand for this one question. Each site is a schema with a
 * view that does all that can be done at home. A coordinator scans the views side by side.
 */
final class PostgresFederation implements Contender {
  /** Most sites share these. The last site has one more, so that it can be stalled alone. */
  private static final int SHARED_SERVERS = 4;

  private final Contest contest;
  private final int clients;
  private final List<PostgresInstance> servers = new ArrayList<>();
  private boolean loaded;

  PostgresFederation(Contest contest, int clients, Path programs, Path folder) {
    this.contest = contest;
    this.clients = clients;
    for (String host : Hosts.loopback(SHARED_SERVERS + 2)) {
      servers.add(new PostgresInstance(programs, folder.resolve(host), host));
    }
  }

  @Override
  public String name() {
    return "postgres_fdw";
  }

  @Override
  public void start() throws IOException, SQLException {
    for (PostgresInstance server : servers) {
      if (!loaded) {
        int sitesServed =
            server.equals(coordinator()) ? 1 : Math.ceilDiv(contest.sites(), SHARED_SERVERS);
        server.create(sitesServed * (clients + 2) + 100);
      }
      server.start();
    }
    if (!loaded) {
      IntStream.range(0, contest.sites()).parallel().forEach(this::load);
      federate();
      loaded = true;
    }
  }

  @Override
  public Session open() throws SQLException {
    Connection connection = coordinator().connect();
    connection.setNetworkTimeout(Runnable::run, 30_000);
    return new JdbcSession(
        connection,
        flagship(),
        row -> List.of(row.getString(1), row.getString(2), row.getString(3)));
  }

  @Override
  public void signalLastSite(String signal) throws IOException {
    serverOf(contest.sites() - 1).signal(signal);
  }

  @Override
  public void stop() throws IOException {
    for (PostgresInstance server : servers) {
      server.stop();
    }
  }

  private PostgresInstance coordinator() {
    return servers.getLast();
  }

  private PostgresInstance serverOf(int site) {
    return servers.get(site == contest.sites() - 1 ? SHARED_SERVERS : site % SHARED_SERVERS);
  }

  private String flagship() {
    return """
        SELECT network(set_masklen(src_ip, CASE family(src_ip) WHEN 4 THEN 24 ELSE 48 END)) AS net,
          count(*), sum(bytes) AS total_bytes
        FROM (SELECT src_ip, sum(listed_bytes) AS bytes FROM sources GROUP BY src_ip HAVING count(*) > %d) AS widespread
        WHERE bytes IS NOT NULL GROUP BY 1 ORDER BY total_bytes DESC, net LIMIT 100"""
        .formatted(contest.flagship().threshold());
  }

  private void load(int site) {
    SiteLogs logs = contest.scenario().site(site);
    try (Connection connection = serverOf(site).connect();
        Statement statement = connection.createStatement()) {
      statement.execute(
          """
          CREATE SCHEMA site%1$d; SET search_path = site%1$d;
          CREATE TABLE flows (ts timestamptz, src_ip inet, dst_ip inet, src_port int, dst_port int, proto int,
            duration_ms int, tcp_flags int, packets bigint, bytes bigint);
          CREATE TABLE firewall (ts timestamptz, src_ip inet, dst_ip inet, src_port int, dst_port int, proto int,
            action text, rule text);
          CREATE TABLE blocklist (network cidr, reason text, added_at timestamptz)"""
              .formatted(site));
      for (long sequence = 1; sequence <= contest.sequence(); sequence++) {
        Batch batch = logs.batch(sequence);
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn(
                "COPY " + Schema.name(batch.table()) + " FROM STDIN (FORMAT csv, HEADER match)",
                new StringReader(BatchText.csv(logs, batch)));
      }
      statement.execute(
          """
          CREATE INDEX ON flows (ts);
          CREATE INDEX ON blocklist USING spgist (network);
          CREATE VIEW sources AS
            SELECT src_ip, CASE WHEN EXISTS (SELECT FROM blocklist WHERE network >>= src_ip) THEN bytes END AS listed_bytes
            FROM (SELECT src_ip, sum(bytes)::bigint AS bytes FROM flows WHERE ts >= '%s' GROUP BY src_ip) AS recent"""
              .formatted(contest.asOf().minusSeconds(Contest.WINDOW_SECONDS)));
      statement.execute("VACUUM ANALYZE flows, blocklist");
    } catch (IOException | SQLException failure) {
      throw new IllegalStateException("Could not load site " + site, failure);
    }
  }

  private void federate() throws SQLException {
    try (Connection connection = coordinator().connect();
        Statement statement = connection.createStatement()) {
      statement.execute(
          "CREATE EXTENSION postgres_fdw; CREATE TABLE sources (site int, src_ip inet, listed_bytes bigint) PARTITION BY LIST (site)");
      for (int site = 0; site < contest.sites(); site++) {
        statement.execute(
            """
            CREATE SERVER site%1$d FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '%2$s', port '%3$d',
              dbname 'postgres', async_capable 'on', parallel_commit 'on', fetch_size '10000');
            CREATE USER MAPPING FOR postgres SERVER site%1$d;
            CREATE FOREIGN TABLE sources%1$d PARTITION OF sources FOR VALUES IN (%1$d)
              SERVER site%1$d OPTIONS (schema_name 'site%1$d', table_name 'sources')"""
                .formatted(site, serverOf(site).host(), PostgresInstance.PORT));
      }
    }
  }
}
