package org.muster.data.engine.duckdb;

import static org.duckdb.DuckDBColumnType.BOOLEAN;
import static org.duckdb.DuckDBColumnType.INTEGER;
import static org.duckdb.DuckDBColumnType.UBIGINT;
import static org.duckdb.DuckDBColumnType.UTINYINT;
import static org.duckdb.DuckDBColumnType.VARCHAR;
import static org.muster.data.engine.duckdb.ValueFunctions.scalar;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBWritableVector;
import org.muster.data.engine.rows.Field;
import org.muster.data.engine.rows.Rows;
import org.muster.data.engine.rows.Vector;

/**
 * The functions by which our statements take rows in and give them out, and {@link ValueFunctions}.
 */
public final class AddedFunctions {
  private AddedFunctions() {}

  /** Once for each database. */
  public static void register(Connection connection) throws SQLException {
    try (var input = DuckDBFunctions.tableFunction()) {
      input
          .withName("input")
          .withParameters(INTEGER, VARCHAR)
          .withProjectionPushdown()
          .withFunction(new InputFunction())
          .register(connection);
    }
    for (Field field : Field.values()) {
      try (var emit =
          scalar("emit_" + field, BOOLEAN, INTEGER, DuckDBColumnType.valueOf(field.name()))) {
        emit.withVolatile().withVectorizedFunction(AddedFunctions::emit).register(connection);
      }
    }
    // These are volatile so that a kept statement cannot remember what they gave another site.
    try (var siteName = scalar("site_name", VARCHAR);
        var listed = scalar("listed", BOOLEAN, INTEGER, UTINYINT, UBIGINT, UBIGINT)) {
      siteName.withVolatile().withVectorizedFunction(AddedFunctions::siteName).register(connection);
      listed.withVolatile().withVectorizedFunction(AddedFunctions::listed).register(connection);
    }
    ValueFunctions.register(connection);
  }

  private static void emit(DuckDBDataChunkReader arguments, DuckDBWritableVector result) {
    Execution execution = Execution.current();
    execution.inFunction(
        () -> {
          if (arguments.rowCount() > 0) {
            execution.emit(arguments.vector(0).getInt(0), arguments.vector(1));
          }
          return true;
        });
  }

  private static void siteName(DuckDBDataChunkReader arguments, DuckDBWritableVector result) {
    Vector names = new Vector(Field.VARCHAR);
    names.intern(Execution.current().site());
    names.grow((int) arguments.rowCount());
    VectorMemory.write(names, 0, names.size(), result, 0);
  }

  private static void listed(DuckDBDataChunkReader arguments, DuckDBWritableVector result) {
    if (arguments.rowCount() > 0) {
      Rows addresses = Rows.empty(List.of(Field.UTINYINT, Field.UBIGINT, Field.UBIGINT));
      for (int part = 0; part < addresses.vectors().size(); part++) {
        VectorMemory.read(arguments.vector(1 + part), addresses.vector(part));
      }
      Vector held = Execution.current().networkSet(arguments.vector(0).getInt(0)).holds(addresses);
      VectorMemory.write(held, 0, held.size(), result, 0);
    }
  }
}
