package org.muster.store.database;

import com.google.common.base.Throwables;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;

/** Reads the messages of DuckDB's driver, which gives its errors no codes. */
public final class DuckDbErrors {
  /** The driver puts this before the real error, if a statement fails before it has begun. */
  private static final String NOT_BEGUN =
      "Invalid Input Error: Attempting to execute an unsuccessful or closed pending query result";

  private static final Pattern DAMAGE =
      Pattern.compile(
          "(IO|FATAL|TransactionContext) Error: .*(Corrupt database file|Could not read enough bytes).*");

  private static final Pattern NO_MEMORY =
      Pattern.compile("Out of Memory|could not allocate|failed to (allocate|pin)");

  private static final String CROWDED_OUT = "Other work has the store's memory just now.";

  private DuckDbErrors() {}

  /** The line that says what went wrong. DuckDB's begin with the kind of error. */
  public static String reason(Throwable failure) {
    List<String> lines = String.valueOf(failure.getMessage()).lines().limit(2).toList();
    String first = lines.isEmpty() ? "" : lines.getFirst();
    if (!first.equals(NOT_BEGUN)) {
      return first;
    }
    return lines.size() > 1 ? lines.getLast().replaceFirst("^Error: ", "") : "It did not begin.";
  }

  /** Whether the database's file does not hold what was written to it. */
  public static boolean showsDamage(Throwable failure) {
    return DAMAGE.matcher(reason(failure)).matches();
  }

  /** What DuckDB would say of blocks whose damage its checksum has missed. */
  public static SQLException ofDamaged(List<Integer> blocks) {
    return new SQLException("IO Error: Corrupt database file: blocks " + blocks + " have changed");
  }

  /** Whether DuckDB refuses every statement from now on. */
  static boolean isFatal(Throwable failure) {
    return reason(failure).startsWith("FATAL Error");
  }

  /** Whether a statement lacked memory, or its store was opened anew while it ran. */
  public static boolean mayPass(Throwable failure) {
    return lacksMemory(failure)
        || wasCrowdedOut(failure)
        || reason(failure).equals(ConnectionPool.CLOSED);
  }

  /** What a failure means if other work shared the store's memory. */
  static SQLException inCompany(SQLException failure) {
    // Muster's own limits on a job begin so, and company does not change them.
    return lacksMemory(failure) && !reason(failure).startsWith("Out of Memory:")
        ? new SQLException(CROWDED_OUT, failure)
        : failure;
  }

  public static boolean wasCrowdedOut(Throwable failure) {
    return reason(failure).equals(CROWDED_OUT);
  }

  public static boolean isCausedByLackOfMemory(Throwable failure) {
    return Throwables.getCausalChain(failure).stream().anyMatch(DuckDbErrors::lacksMemory);
  }

  public static boolean lacksMemory(Throwable failure) {
    return NO_MEMORY.matcher(reason(failure)).find();
  }
}
