package org.muster.engine.run;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import org.muster.core.masking.Pseudonyms;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Table;
import org.muster.core.schema.IpNetwork;
import org.muster.engine.duckdb.Execution;
import org.muster.engine.duckdb.UncheckedSqlException;
import org.muster.engine.duckdb.sql.HomeSite;
import org.muster.engine.duckdb.sql.Statements;
import org.muster.engine.duckdb.sql.StoredLogs;
import org.muster.engine.physical.Inputs;
import org.muster.engine.physical.Target;
import org.muster.engine.rows.operators.NetworkSet;
import org.muster.store.ScanEstimate;
import org.muster.store.reading.TableReader;
import org.muster.store.segments.Period;
import org.muster.store.segments.Restriction;
import org.muster.store.segments.Summary;

/**
 * One statement over a site's store. It is written inside the transaction that runs it, because its
 * text depends on where the rows lie and on what the index says.
 */
final class StoreStatement {
  /** As many as a question's lists may have. Each is an object while a statement is written. */
  private static final int MOST_SOUGHT_NETWORKS = 100_000;

  private final TableReader reader;
  private final Inputs inputs;
  private final Period period;
  private final long afterBatch;

  /** The statement sees only the log records of that period, in the batches after that one. */
  StoreStatement(TableReader reader, Inputs inputs, Period period, long afterBatch) {
    this.reader = reader;
    this.inputs = inputs;
    this.period = period;
    this.afterBatch = afterBatch;
  }

  /** Writes the statement without running it, to learn what it would scan. */
  static ScanEstimate estimate(
      TableReader reader, SiteData site, Inputs inputs, List<Relation> shared, List<Target> targets)
      throws SQLException {
    ScanEstimate estimate = new ScanEstimate(reader);
    Tables counted =
        (table, summary, wanted) -> {
          estimate.add(table, summary.isPresent(), wanted);
          return "unread";
        };
    new Logs(site, inputs, counted).write(site.pseudonyms(), shared, targets);
    return estimate;
  }

  /** The set's networks, unless they are too many to be looked for in the index. */
  static Optional<List<IpNetwork>> soughtIn(NetworkSet set) {
    return set.networks(MOST_SOUGHT_NETWORKS);
  }

  void run(SiteData site, Pseudonyms pseudonyms, List<Relation> shared, List<Target> targets)
      throws SQLException {
    Execution execution =
        inputs.execution(site.name(), targets).masking(pseudonyms, site.blocklist());
    Logs logs =
        new Logs(site, inputs, (table, summary, wanted) -> rows(site, table, summary, wanted));
    Statements.Written statement = execution.call(() -> logs.write(pseudonyms, shared, targets));
    execution.run(reader.connection(), statement);
  }

  private String rows(SiteData site, Table table, Optional<Summary> summary, Restriction wanted)
      throws SQLException {
    if (table == Table.BLOCKLIST && site.pseudonyms().masks()) {
      return reader.shuffledBlocklist(site.pseudonyms().shufflingKey());
    }
    Restriction narrowed = new Restriction(wanted.period().intersect(period), wanted.addresses());
    String rows =
        summary.isPresent()
            ? reader.totals(table, summary.get(), narrowed)
            : reader.rows(table, narrowed);
    return afterBatch == 0 ? rows : "(FROM %s WHERE batch > %d)".formatted(rows, afterBatch);
  }

  private interface Tables {
    String rows(Table table, Optional<Summary> summary, Restriction wanted) throws SQLException;
  }

  private record Logs(SiteData site, Inputs inputs, Tables tables) implements StoredLogs {
    Statements.Written write(Pseudonyms pseudonyms, List<Relation> shared, List<Target> targets)
        throws SQLException {
      try {
        return inputs.statement(
            shared, targets, new HomeSite(site.kind(), site.region(), pseudonyms, this));
      } catch (UncheckedSqlException e) {
        throw e.failure();
      }
    }

    @Override
    public String rows(Table table, Optional<Summary> summary, Restriction wanted) {
      try {
        return tables.rows(table, summary, wanted);
      } catch (SQLException e) {
        throw new UncheckedSqlException(e);
      }
    }

    @Override
    public Optional<String> siteName() {
      return Optional.of(site.name());
    }

    @Override
    public int addNetworkSet(List<IpNetwork> networks) {
      return inputs.addNetworkSet(NetworkSet.of(networks));
    }

    @Override
    public Optional<List<IpNetwork>> networkSet(int number) {
      return soughtIn(inputs.networkSet(number));
    }
  }
}
