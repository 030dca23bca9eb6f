package org.muster.engine.duckdb;

import static org.duckdb.DuckDBColumnType.BOOLEAN;
import static org.duckdb.DuckDBColumnType.INTEGER;
import static org.duckdb.DuckDBColumnType.UBIGINT;
import static org.duckdb.DuckDBColumnType.UTINYINT;
import static org.duckdb.DuckDBColumnType.VARCHAR;
import static org.muster.engine.duckdb.RowFunctions.scalar;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Function;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBDriver;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBWritableVector;
import org.jspecify.annotations.Nullable;
import org.muster.core.masking.MaskedBlocklist;
import org.muster.core.schema.IpNetwork;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.operators.Masking;

/**
 * The functions by which our statements take rows in and give them out, and those that compute
 * values.
 */
public final class AddedFunctions {
  /** An address has the first three. */
  private static final List<Field> NETWORK_FIELDS =
      List.of(Field.UTINYINT, Field.UBIGINT, Field.UBIGINT, Field.UTINYINT);

  private interface Unmasking {
    @Nullable IpNetwork apply(MaskedBlocklist list, IpNetwork shown);
  }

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
        var address =
            scalar("unmasked_address", UBIGINT, INTEGER, UTINYINT, UBIGINT, UBIGINT, UTINYINT);
        var entry =
            scalar("unmasked_entry", UBIGINT, INTEGER, UTINYINT, UBIGINT, UBIGINT, UTINYINT);
        var listed = scalar("listed", BOOLEAN, INTEGER, UTINYINT, UBIGINT, UBIGINT)) {
      siteName.withVolatile().withVectorizedFunction(AddedFunctions::siteName).register(connection);
      address
          .withVolatile()
          .withVectorizedFunction(
              (in, out) -> unmask(in, out, (list, host) -> list.unmasked(host.address())))
          .register(connection);
      entry
          .withVolatile()
          .withVectorizedFunction((in, out) -> unmask(in, out, MaskedBlocklist::entryShownAs))
          .register(connection);
      listed.withVolatile().withVectorizedFunction(ListedFunction::apply).register(connection);
    }
    // These are called only in a site's own database, where their results never change.
    try (var address = scalar("masked_address", UBIGINT, INTEGER, UTINYINT, UBIGINT, UBIGINT);
        var network =
            scalar("masked_network", UBIGINT, INTEGER, UTINYINT, UBIGINT, UBIGINT, UTINYINT);
        var text = scalar("masked_text", VARCHAR, VARCHAR)) {
      address.withVectorizedFunction(AddedFunctions::maskedPart).register(connection);
      network.withVectorizedFunction(AddedFunctions::maskedPart).register(connection);
      text.withVectorizedFunction(AddedFunctions::maskedText).register(connection);
    }
    ValueFunctions.register(connection);
    TextFunctions.register(connection);
    BucketFunctions.register(connection);
    for (TotalFunction total : TotalFunction.ALL) {
      total.register(connection);
    }
    // The driver lists every function that was ever registered, though its database is long closed.
    DuckDBDriver.clearFunctionsRegistry();
  }

  /** Takes the number of the part that is wanted, and then all the parts of the stored value. */
  private static void maskedPart(DuckDBDataChunkReader arguments, DuckDBWritableVector result) {
    writePart(arguments, result, AddedFunctions::masked);
  }

  private static void unmask(
      DuckDBDataChunkReader arguments, DuckDBWritableVector result, Unmasking change) {
    MaskedBlocklist list = Execution.current().blocklist();
    writePart(
        arguments,
        result,
        shown -> Masking.replace(shown.vectors(), network -> change.apply(list, network)));
  }

  private static void writePart(
      DuckDBDataChunkReader arguments,
      DuckDBWritableVector result,
      Function<Rows, List<Vector>> change) {
    if (arguments.rowCount() > 0) {
      List<Field> fields = NETWORK_FIELDS.subList(0, (int) arguments.columnCount() - 1);
      Vector part = change.apply(read(arguments, 1, fields)).get(arguments.vector(0).getInt(0));
      Vector wide = new Vector(Field.UBIGINT);
      wide.append(part, 0, part.size());
      VectorMemory.write(wide, 0, wide.size(), result, 0);
    }
  }

  private static void maskedText(DuckDBDataChunkReader arguments, DuckDBWritableVector result) {
    Vector texts = masked(read(arguments, 0, List.of(Field.VARCHAR))).getFirst();
    VectorMemory.write(texts, 0, texts.size(), result, 0);
  }

  private static List<Vector> masked(Rows stored) {
    return Masking.show(stored.vectors(), Execution.current().pseudonyms());
  }

  private static Rows read(DuckDBDataChunkReader arguments, int first, List<Field> fields) {
    Rows rows = Rows.empty(fields);
    for (int field = 0; field < fields.size(); field++) {
      VectorMemory.read(arguments.vector(first + field), rows.vector(field));
    }
    return rows;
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
}
