package org.muster.peer.postgres.wire;

/** An error for the client, with its SQLSTATE. */
public final class SqlError extends Exception {
  private static final long serialVersionUID = 1;

  /** The SQLSTATE codes. Class MU is Muster's own, and the others are PostgreSQL's. */
  public enum State {
    REFUSED("MU001"),
    ANSWER_UNAVAILABLE("MU002"),
    TOO_EXPENSIVE("MU003"),
    SETTING_IN_DOUBT("MU004"),
    EMPTY_AND_PARTIAL("MU005"),
    OVERLOADED("53000"),
    TOO_MANY_CONNECTIONS("53300"),
    OVER_LIMIT("54000"),
    CANCELLED("57014"),
    INVALID_QUERY("42601"),
    QUERY_FAILED("22000"),
    INVALID_ENCODING("22021"),
    INVALID_VALUE("22023"),
    UNKNOWN_OBJECT("42704"),
    DUPLICATE_CURSOR("42P03"),
    UNKNOWN_STATEMENT("26000"),
    UNKNOWN_PORTAL("34000"),
    UNKNOWN_SAVEPOINT("3B001"),
    NO_TRANSACTION("25P01"),
    UNSUPPORTED("0A000"),
    BAD_PASSWORD("28P01"),
    NOT_AUTHORIZED("28000"),
    PROTOCOL_VIOLATION("08P01"),
    INTERNAL("XX000");

    final String code;

    State(String code) {
      this.code = code;
    }
  }

  final State state;
  String detail = "";
  String hint = "";
  String routine = "";
  int position;

  public SqlError(State state, String message) {
    super(message);
    this.state = state;
  }

  /** Drivers know this error by its routine. They then prepare the statement anew, and retry. */
  public static SqlError changedColumns() {
    SqlError error = new SqlError(State.UNSUPPORTED, "cached plan must not change result type");
    error.routine = "RevalidateCachedQuery";
    return error.withHint("The columns are not those that were described. Prepare it again.");
  }

  public SqlError withDetail(String detail) {
    this.detail = detail;
    return this;
  }

  public SqlError withHint(String hint) {
    this.hint = hint;
    return this;
  }

  /** Sets the error's position, in characters of the statement, counting from 1. */
  public SqlError at(int position) {
    this.position = position;
    return this;
  }

  /** Shifts the position, for a statement that follows so many characters of other statements. */
  public SqlError after(int characters) {
    return at(position == 0 ? 0 : position + characters);
  }
}
