package org.muster.engine.duckdb;

import static org.duckdb.DuckDBColumnType.BIGINT;
import static org.duckdb.DuckDBColumnType.BOOLEAN;
import static org.duckdb.DuckDBColumnType.INTEGER;
import static org.duckdb.DuckDBColumnType.VARCHAR;
import static org.muster.engine.duckdb.RowFunctions.scalar;

import java.sql.Connection;
import java.sql.SQLException;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBWritableVector;
import org.muster.core.plan.BucketSet;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.ordering.KeyHashes;

/**
 * Lets a statement hash keys into buckets. It uses the same code as the in-memory engine, because
 * two sites that chose different engines must still put a key in the same bucket.
 */
final class BucketFunctions {
  private BucketFunctions() {}

  static void register(Connection connection) throws SQLException {
    for (Field field : Field.values()) {
      try (var hash =
          scalar("hash_" + field, BIGINT, BIGINT, DuckDBColumnType.valueOf(field.name()))) {
        hash.withVectorizedFunction((arguments, result) -> hash(field, arguments, result))
            .register(connection);
      }
    }
    try (var bucketOf = scalar("bucket_of", INTEGER, BIGINT, INTEGER);
        var inBuckets = scalar("in_buckets", BOOLEAN, INTEGER, VARCHAR)) {
      bucketOf.withVectorizedFunction(BucketFunctions::bucketOf).register(connection);
      inBuckets.withVectorizedFunction(BucketFunctions::inBuckets).register(connection);
    }
  }

  /** Takes the hash of a key's earlier fields, and its next field. */
  private static void hash(
      Field field, DuckDBDataChunkReader arguments, DuckDBWritableVector result) {
    Vector hashes = read(arguments, 0, Field.BIGINT);
    KeyHashes.include(hashes.values(), read(arguments, 1, field));
    VectorMemory.write(hashes, 0, hashes.size(), result, 0);
  }

  /** Takes the hash of all of a key's fields, and the constant number of buckets. */
  private static void bucketOf(DuckDBDataChunkReader arguments, DuckDBWritableVector result) {
    if (arguments.rowCount() > 0) {
      long[] hashes = read(arguments, 0, Field.BIGINT).values();
      int count = arguments.vector(1).getInt(0);
      Vector buckets = new Vector(Field.INTEGER);
      buckets.grow((int) arguments.rowCount());
      long[] values = buckets.values();
      for (int row = 0; row < buckets.size(); row++) {
        values[row] = KeyHashes.bucket(hashes[row], count);
      }
      VectorMemory.write(buckets, 0, buckets.size(), result, 0);
    }
  }

  /** Takes a bucket, and the constant text of a set. */
  private static void inBuckets(DuckDBDataChunkReader arguments, DuckDBWritableVector result) {
    if (arguments.rowCount() > 0) {
      long[] buckets = read(arguments, 0, Field.INTEGER).values();
      BucketSet set = Execution.current().bucketSet(arguments.vector(1).getString(0));
      Vector found = new Vector(Field.BOOLEAN);
      found.grow((int) arguments.rowCount());
      long[] values = found.values();
      for (int row = 0; row < found.size(); row++) {
        values[row] = set.contains((int) buckets[row]) ? 1 : 0;
      }
      VectorMemory.write(found, 0, found.size(), result, 0);
    }
  }

  private static Vector read(DuckDBDataChunkReader arguments, int position, Field field) {
    Vector vector = new Vector(field);
    VectorMemory.read(arguments.vector(position), vector);
    return vector;
  }
}
