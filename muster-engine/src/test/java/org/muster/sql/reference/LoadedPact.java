package org.muster.sql.reference;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Table;
import org.muster.core.query.Batch;
import org.muster.core.query.Layout;
import org.muster.engine.LocalPact;
import org.muster.sql.Planner;

/** Real stores and engines that hold sample logs, and answer SQL without a network. */
public final class LoadedPact implements AutoCloseable {
  private final Path folder = Files.createTempDirectory("muster-sql-");
  private final LocalPact pact;

  public LoadedPact(SampleLogs logs) throws IOException {
    pact = new LocalPact(folder, logs.sites().stream().map(SampleLogs.Site::profile).toList());
    append(logs);
  }

  public LocalPact engines() {
    return pact;
  }

  /** Adds rows at the same sites. */
  public void append(SampleLogs logs) throws IOException {
    for (int site = 0; site < logs.sites().size(); site++) {
      for (Map.Entry<Table, String> table : logs.sites().get(site).tables().entrySet()) {
        pact.store(site)
            .appendCsv(
                table.getKey(), new ByteArrayInputStream(table.getValue().getBytes(UTF_8)), null);
      }
    }
  }

  public ResultRows ask(String sql, int partitions) {
    return run(new Planner().plan(sql, SampleLogs.AS_OF), partitions);
  }

  public ResultRows run(Plan plan, int partitions) {
    List<String> columns =
        plan.getColumnsList().stream()
            .map(column -> column.getName() + " " + column.getTypeName())
            .toList();
    return ResultRows.parse(columns, pact.run(plan, layout(plan, partitions)));
  }

  /** These logs are too small to have keys that the dataflow would spread, so the commonest are. */
  private Layout layout(Plan plan, int partitions) {
    Layout.Builder layout = Layout.newBuilder().setPartitions(partitions);
    if (partitions > 1 && plan.getExchangesList().stream().anyMatch(Exchange::hasSpreadAgainst)) {
      for (Batch batch : pact.seal(SampleList.query(plan)).getFirst().getBatchesList()) {
        if (plan.getExchanges(batch.getExchange()).hasSpreadAgainst()) {
          batch.getHeavyKeysList().stream()
              .limit(2)
              .forEach(
                  key ->
                      layout
                          .addHotKeysBuilder()
                          .setExchange(batch.getExchange())
                          .setHash(key.getHash()));
        }
      }
    }
    return layout.build();
  }

  @Override
  public void close() throws IOException {
    pact.close();
    MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
  }
}
