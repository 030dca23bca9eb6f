import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.schema.impl.AbstractTable;
import org.apache.calcite.sql.parser.SqlParser;
import org.apache.calcite.sql.parser.babel.SqlBabelParserImpl;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.validate.SqlConformanceEnum;
import org.apache.calcite.tools.Frameworks;

/**
 * Which of queries.sql each front end reads, and what its first plan costs in a process that
 * already has DuckDB. Needs Muster, calcite-core and calcite-babel 1.42.0 on the class path.
 * Arguments: core, babel or muster; then the path of queries.sql.
 */
public class ParserProbe {
  static final String SIMPLE =
      "SELECT proto, sum(bytes) AS total FROM flows WHERE proto IN (SELECT proto FROM flows"
          + " WHERE bytes > 5) GROUP BY proto ORDER BY total DESC LIMIT 10";

  public static void main(String[] arguments) throws Exception {
    String kind = arguments[0];
    DriverManager.getConnection("jdbc:duckdb:").createStatement().execute("SELECT 1");
    long before = residentMegabytes();
    long start = System.nanoTime();
    plan(kind);
    System.out.printf("%s: first plan %d ms", kind, (System.nanoTime() - start) / 1_000_000);
    for (int i = 0; i < 200; i++) {
      plan(kind);
    }
    start = System.nanoTime();
    for (int i = 0; i < 100; i++) {
      plan(kind);
    }
    System.out.printf(
        ", warm %.1f ms, +%d MB", (System.nanoTime() - start) / 1e8, residentMegabytes() - before);
    List<String> queries = Files.readAllLines(Path.of(arguments[1]));
    List<Integer> refused = new ArrayList<>();
    for (int i = 0; i < queries.size(); i++) {
      try {
        if (kind.equals("muster")) {
          new org.muster.sql.Planner().plan(queries.get(i), Instant.EPOCH);
        } else {
          SqlParser.create(queries.get(i), parser(kind)).parseQuery();
        }
      } catch (Exception e) {
        refused.add(i + 1);
      }
    }
    System.out.println(", refuses " + refused);
  }

  static void plan(String kind) throws Exception {
    if (kind.equals("muster")) {
      new org.muster.sql.Planner().plan(SIMPLE, Instant.EPOCH);
      return;
    }
    var schema = Frameworks.createRootSchema(false);
    schema.add(
        "FLOWS",
        new AbstractTable() {
          @Override
          public RelDataType getRowType(RelDataTypeFactory types) {
            return types.builder().add("PROTO", SqlTypeName.INTEGER).add("BYTES", SqlTypeName.BIGINT).build();
          }
        });
    var planner =
        Frameworks.getPlanner(
            Frameworks.newConfigBuilder().parserConfig(parser(kind)).defaultSchema(schema).build());
    planner.rel(planner.validate(planner.parse(SIMPLE)));
  }

  static SqlParser.Config parser(String kind) {
    var config = SqlParser.config().withConformance(SqlConformanceEnum.BABEL);
    return kind.equals("babel") ? config.withParserFactory(SqlBabelParserImpl.FACTORY) : config;
  }

  static long residentMegabytes() throws Exception {
    return Long.parseLong(Files.readString(Path.of("/proc/self/statm")).split(" ")[1]) / 256;
  }
}
