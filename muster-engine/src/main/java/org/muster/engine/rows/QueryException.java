package org.muster.engine.rows;

import com.google.protobuf.ByteString;
import org.muster.core.query.FailureCause;
import org.muster.core.query.Problem;

/** The query is at fault, and would fail on any peer. The message is for the analyst. */
public final class QueryException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final FailureCause reason;

  public QueryException(String message) {
    this(message, FailureCause.getDefaultInstance());
  }

  public QueryException(Problem problem, String message) {
    this(message, FailureCause.newBuilder().setProblem(problem).build());
  }

  public QueryException(String message, FailureCause reason) {
    super(message);
    this.reason = reason;
  }

  public FailureCause reason() {
    return reason;
  }

  public static QueryException unproved() {
    return new QueryException(
        "the hint may have left out rows that the answer needs",
        FailureCause.newBuilder().setUnproved(true).build());
  }

  /** Sites were charged for so many bytes, so a larger answer is withheld. Zero is no limit. */
  public static ByteString requireAtMost(int announcedBytes, ByteString rows) {
    if (announcedBytes > 0 && rows.size() > announcedBytes) {
      throw new QueryException(
          "the answer has " + rows.size() + " bytes, which is more than was announced",
          FailureCause.newBuilder().setAnswerBytes(rows.size()).build());
    }
    return rows;
  }

  static QueryException longerThanAnnounced(int rows) {
    return new QueryException(
        "the answer has " + rows + " rows, which is more than was announced",
        FailureCause.newBuilder().setAnswerRows(rows).build());
  }

  /** Rejects a plan that no planner of ours would make. */
  public static void checkPlan(boolean holds, String otherwise) {
    if (!holds) {
      throw invalidPlan(otherwise);
    }
  }

  public static QueryException invalidPlan(String problem) {
    return new QueryException(Problem.INVALID_PLAN, "the plan is not valid: " + problem);
  }

  public static QueryException tooMuchText() {
    return new QueryException(
        Problem.TOO_MUCH_TEXT, "the query makes too much text; shorten it or add a filter");
  }

  public static QueryException tooComplex() {
    return new QueryException(Problem.TOO_COMPLEX, "the query is too complex");
  }

  public static QueryException damagedBatch() {
    return new QueryException("a peer sent rows that cannot be read");
  }
}
