package org.muster.engine.duckdb;

import static org.duckdb.DuckDBColumnType.BIGINT;
import static org.duckdb.DuckDBColumnType.DOUBLE;
import static org.duckdb.DuckDBColumnType.INTEGER;
import static org.duckdb.DuckDBColumnType.UBIGINT;
import static org.duckdb.DuckDBColumnType.UTINYINT;
import static org.duckdb.DuckDBColumnType.VARCHAR;
import static org.muster.engine.duckdb.RowFunctions.scalar;

import java.math.BigInteger;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Collections;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBScalarFunctionBuilder;
import org.duckdb.DuckDBWritableVector;
import org.muster.core.query.Problem;
import org.muster.core.schema.IntervalText;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.IpNetwork;
import org.muster.core.schema.NumberTemplate;
import org.muster.core.schema.TimeText;
import org.muster.engine.duckdb.RowFunctions.RowFunction;
import org.muster.engine.rows.DigitsFunction;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.JsonRows;
import org.muster.engine.rows.Numerics;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rows.RealFunction;
import org.muster.engine.rows.Vector;

/** Functions of one row's values, written in Java because DuckDB's differ from PostgreSQL's. */
final class ValueFunctions {
  /** These functions read numbers, times, addresses and templates, none of which is long. */
  private static final int MOST_ARGUMENT_BYTES = 5_000;

  private ValueFunctions() {}

  static void register(Connection connection) throws SQLException {
    try (var finite = scalar("finite", DOUBLE, DOUBLE)) {
      finite
          .withVectorizedFunction(
              (arguments, result) ->
                  Execution.current().inFunction(() -> finite(arguments, result)))
          .register(connection);
    }
    for (RealFunction function : RealFunction.values()) {
      register(connection, function);
    }
    for (DigitsFunction function : DigitsFunction.values()) {
      register(connection, function);
    }
    rowWise(
        connection,
        scalar("double_digits", VARCHAR, DOUBLE),
        (arguments, row, result) ->
            result.setString(row, Numerics.of(arguments.vector(0).getDouble(row)).toPlainString()));
    rowWise(
        connection,
        scalar("address_text", VARCHAR, UTINYINT, UBIGINT, UBIGINT),
        ValueFunctions::addressText);
    rowWise(
        connection,
        scalar("interval_text", VARCHAR, BIGINT, INTEGER),
        (arguments, row, result) ->
            result.setString(
                row,
                JsonRows.interval(
                    arguments.vector(0).getLong(row), arguments.vector(1).getInt(row))));
    rowWise(
        connection,
        scalar("address_part", UBIGINT, VARCHAR, INTEGER),
        part(text -> IpNetwork.holding(IpAddress.parse(text), IpAddress.parse(text).width())));
    rowWise(connection, scalar("network_part", UBIGINT, VARCHAR, INTEGER), part(IpNetwork::parse));
    reader(connection, "read_date", TimeText::date);
    reader(connection, "read_timestamp", TimeText::timestamp);
    reader(connection, "read_interval", IntervalText::parse);
    onTexts(
        connection,
        "format_number",
        (number, template) -> NumberTemplate.parse(template).format(Numerics.parse(number)));
    addressArithmetic(connection);
  }

  private static void addressArithmetic(Connection connection) throws SQLException {
    rowWise(
        connection,
        scalar("address_add", VARCHAR, VARCHAR, BIGINT),
        (arguments, row, result) ->
            result.setString(
                row, AddressNumbers.add(arguments.text(0, row), arguments.vector(1).getLong(row))));
    rowWise(
        connection,
        scalar("address_difference", BIGINT, VARCHAR, VARCHAR),
        (arguments, row, result) ->
            result.setLong(
                row, AddressNumbers.difference(arguments.text(0, row), arguments.text(1, row))));
    rowWise(
        connection,
        scalar("address_not", VARCHAR, VARCHAR),
        (arguments, row, result) ->
            result.setString(row, AddressNumbers.complement(arguments.text(0, row))));
    onTexts(
        connection,
        "address_and",
        (one, other) -> AddressNumbers.combine(one, other, BigInteger::and));
    onTexts(
        connection,
        "address_or",
        (one, other) -> AddressNumbers.combine(one, other, BigInteger::or));
  }

  private static void onTexts(Connection connection, String name, BinaryOperator<String> operator)
      throws SQLException {
    rowWise(
        connection,
        scalar(name, VARCHAR, VARCHAR, VARCHAR),
        (arguments, row, result) ->
            result.setString(row, operator.apply(arguments.text(0, row), arguments.text(1, row))));
  }

  /** It checks each step of arithmetic on doubles, so it takes a whole vector at a time. */
  private static boolean finite(DuckDBDataChunkReader arguments, DuckDBWritableVector result) {
    Vector doubles = new Vector(Field.DOUBLE);
    VectorMemory.read(arguments.vector(0), doubles);
    long[] bits = doubles.values();
    for (int row = 0, size = doubles.size(); row < size; row++) {
      double value = Double.longBitsToDouble(bits[row]);
      if (!Double.isFinite(value)) {
        throw Double.isNaN(value)
            ? new QueryException(Problem.NOT_A_REAL_NUMBER, "the result is not a real number")
            : new QueryException(Problem.OUT_OF_RANGE, "value out of range: overflow");
      }
    }
    VectorMemory.write(doubles, 0, doubles.size(), result, 0);
    return true;
  }

  private static void register(Connection connection, RealFunction function) throws SQLException {
    var parameters = Collections.nCopies(function.arity(), DOUBLE).toArray(DuckDBColumnType[]::new);
    try (var signature = scalar(function.sqlName(), DOUBLE, parameters)) {
      signature
          .withVectorizedFunction(
              (arguments, result) ->
                  Execution.current().inFunction(() -> apply(function, arguments, result)))
          .register(connection);
    }
  }

  private static boolean apply(
      RealFunction function, DuckDBDataChunkReader arguments, DuckDBWritableVector result) {
    Vector first = new Vector(Field.DOUBLE);
    Vector last = new Vector(Field.DOUBLE);
    VectorMemory.read(arguments.vector(0), first);
    VectorMemory.read(arguments.vector(function.arity() - 1), last);
    Vector results = new Vector(Field.DOUBLE);
    var _ = results.grow(first.size());
    function.apply(first.values(), last.values(), results.values(), first.size());
    boolean isLogarithm = function == RealFunction.LN || function == RealFunction.LOG10;
    for (int row = 0; row < first.size(); row++) {
      double value = Double.longBitsToDouble(first.value(row));
      if (first.isNull(row) || last.isNull(row)) {
        results.setNull(row);
      } else if (isLogarithm && value <= 0) {
        throw new QueryException(
            Problem.OUT_OF_RANGE,
            "cannot take logarithm of " + (value == 0 ? "zero" : "a negative number"));
      }
    }
    VectorMemory.write(results, 0, results.size(), result, 0);
    return true;
  }

  private static void register(Connection connection, DigitsFunction function) throws SQLException {
    DuckDBColumnType[] parameters = new DuckDBColumnType[function.arguments()];
    Arrays.fill(parameters, VARCHAR);
    rowWise(
        connection,
        scalar(function.nameInDuckDb(), VARCHAR, parameters),
        (arguments, row, result) ->
            result.setString(
                row,
                function
                    .apply(position -> Numerics.parse(arguments.text(position, row)))
                    .toPlainString()));
  }

  private static void reader(Connection connection, String name, ToLongFunction<String> read)
      throws SQLException {
    rowWise(
        connection,
        scalar(name, BIGINT, VARCHAR),
        (arguments, row, result) -> result.setLong(row, read.applyAsLong(arguments.text(0, row))));
  }

  private static void addressText(Arguments arguments, int row, DuckDBWritableVector result) {
    IpAddress address =
        new IpAddress(
            arguments.vector(0).getUint8(row),
            arguments.vector(1).getUint64(row).longValue(),
            arguments.vector(2).getUint64(row).longValue());
    result.setString(row, address.toString());
  }

  private static RowFunction part(Function<String, IpNetwork> parser) {
    return (arguments, row, result) -> {
      IpNetwork network = parser.apply(arguments.text(0, row));
      IpAddress address = network.address();
      long[] parts = {address.family(), address.high(), address.low(), network.bits()};
      long part = parts[arguments.vector(1).getInt(row)];
      result.setUint64(row, new BigInteger(Long.toUnsignedString(part)));
    };
  }

  private static void rowWise(
      Connection connection, DuckDBScalarFunctionBuilder signature, RowFunction function)
      throws SQLException {
    new RowFunctions(connection, MOST_ARGUMENT_BYTES).add(signature, function);
  }
}
