package org.muster.lab.history;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.duckdb.DuckDBConnection;
import org.muster.core.plan.Table;
import org.muster.store.DuckDbSettings;
import org.muster.testkit.synthetic.GeneratedRows;
import org.muster.testkit.synthetic.Indicators;
import org.muster.testkit.synthetic.LogDesign;

/**
 * Two other layouts of eight hours of a 50 GB history: a Parquet file for each hour, with Bloom
 * filters, in the order of arrival or sorted by the outside address. Takes a folder and the layout.
 */
final class LayoutTrial {
  private static final long ORIGIN = 1_800_000_000_000L;
  private static final long HOUR = 3_600_000;

  private LayoutTrial() {}

  public static void main(String[] arguments) throws Exception {
    Path folder = Files.createDirectories(Path.of(arguments[0]));
    String order =
        arguments[1].equals("sorted")
            ? " ORDER BY if(direction = 'outbound', if(dst_ip_family = 4, dst_ip_low, dst_ip_high),"
                + " if(src_ip_family = 4, src_ip_low, src_ip_high)), ts"
            : "";
    LogDesign design = new LogDesign(1, 1, ORIGIN, 30, new LogDesign.TwoWay(0, 0), 50);
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    try (var connection =
            (DuckDBConnection) DriverManager.getConnection("jdbc:duckdb:", DuckDbSettings.of(1, "3GiB"));
        Statement statement = connection.createStatement()) {
      GeneratedRows.register(connection, design.site(0));
      for (int hour = 10; hour > 2 && !Files.exists(folder.resolve("3.parquet")); hour--) {
        long from = ORIGIN - hour * HOUR;
        statement.execute(
            "COPY (%s%s) TO '%s/%d.parquet' (DICTIONARY_SIZE_LIMIT 60000)"
                .formatted(GeneratedRows.ofLongHistory(Table.FLOWS, from, from + HOUR), order, folder, hour));
      }
      statement.execute("SET parquet_metadata_cache = true");
      statement.execute("CREATE VIEW flows AS FROM '" + folder + "/*.parquet'");
      System.out.printf("%.2f GB%n", Machine.gigabytesIn(folder));
      for (LongQuestion question : TrialQuestions.of(design)) {
        List<Long> millis = new ArrayList<>();
        Object first = "";
        for (int run = 0; run < 3; run++) {
          long start = system.getProcessCpuTime();
          first = PlainTable.ask(connection, question.plainSql()).stream().findFirst();
          millis.add((system.getProcessCpuTime() - start) / 1_000_000);
        }
        System.out.println(question.name() + " " + millis + " " + first);
      }
    }
  }

  /** The benchmark's questions, about addresses that are active in those eight hours. */
  static final class TrialQuestions {
    private TrialQuestions() {}

    static List<LongQuestion> of(LogDesign design) {
      return of(design, address -> address);
    }

    static List<LongQuestion> of(LogDesign design, java.util.function.UnaryOperator<org.muster.core.schema.IpAddress> shown) {
      Indicators week = Indicators.of(design);
      java.util.Map<Long, Integer> rows = new java.util.HashMap<>();
      design.site(0).scan(new org.muster.testkit.synthetic.Batch(Table.FLOWS, -2000, -1999), row -> rows.merge(row.source(), 1, Integer::sum));
      var rare = java.util.Collections.min(rows.entrySet(), java.util.Map.Entry.comparingByValue()).getKey();
      var busiest = java.util.Collections.max(rows.entrySet().stream().filter(entry -> entry.getKey() >> 24 != 10).toList(), java.util.Map.Entry.comparingByValue()).getKey();
      return LongQuestion.all(
          new Indicators(week.end(), org.muster.testkit.synthetic.Addresses.real(rare), org.muster.testkit.synthetic.Addresses.real(busiest), week.ownHost(), week.list()), shown);
    }
  }
}
