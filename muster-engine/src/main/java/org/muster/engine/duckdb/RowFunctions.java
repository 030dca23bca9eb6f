package org.muster.engine.duckdb;

import static org.duckdb.DuckDBColumnType.VARCHAR;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.DateTimeException;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBScalarFunctionBuilder;
import org.duckdb.DuckDBWritableVector;
import org.muster.core.runtime.Interruption;
import org.muster.engine.rows.QueryException;
import org.muster.store.database.VectorBuffers;

/**
 * Adds functions that are computed in Java, a row at a time. Such a function gives NULL where any
 * argument is NULL, can be interrupted after each row, and is charged to the {@link TextBudget}.
 *
 * @param mostTextBytes how long the texts among one row's arguments may be, together
 */
record RowFunctions(Connection connection, int mostTextBytes) {
  interface RowFunction {
    void apply(Arguments arguments, int row, DuckDBWritableVector result);
  }

  static DuckDBScalarFunctionBuilder scalar(
      String name, DuckDBColumnType result, DuckDBColumnType... parameters) throws SQLException {
    return DuckDBFunctions.scalarFunction()
        .withName(name)
        .withParameters(parameters)
        .withReturnType(result);
  }

  void add(DuckDBScalarFunctionBuilder signature, RowFunction function) throws SQLException {
    try (signature) {
      signature
          .withVectorizedFunction(
              (chunk, result) ->
                  Execution.current().inFunction(() -> apply(function, chunk, result)))
          .register(connection);
    }
  }

  private boolean apply(
      RowFunction function, DuckDBDataChunkReader chunk, DuckDBWritableVector result) {
    Arguments arguments = new Arguments(chunk);
    TextBudget.Account account = Execution.current().textBudget().of(result);
    boolean givesText = result.getType() == VARCHAR;
    if (givesText && chunk.rowCount() > 0) {
      account.clear();
      VectorBuffers.prepareForTexts(result, 0);
    }
    for (int row = 0; row < chunk.rowCount(); row++) {
      if (arguments.anyNull(row)) {
        result.setNull(row);
        continue;
      }
      Interruption.check();
      if (arguments.textBytes(row) > mostTextBytes) {
        throw QueryException.tooMuchText();
      }
      try {
        function.apply(arguments, row, result);
      } catch (IllegalArgumentException | DateTimeException e) {
        throw new QueryException(String.valueOf(e.getMessage()));
      } catch (StackOverflowError e) {
        throw QueryException.tooComplex();
      }
      if (givesText) {
        account.add(VectorMemory.textBytes(result, row));
      }
    }
    return true;
  }
}
