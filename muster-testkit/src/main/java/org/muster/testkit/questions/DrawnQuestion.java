package org.muster.testkit.questions;

import java.util.Optional;

/** One spelling of a {@link Shape}, with every blank filled in. */
record DrawnQuestion(
    String shapeName, QuestionClass questionClass, String sql, Optional<Recipe> recipe)
    implements BenchQuestion {
  @Override
  public String toString() {
    return shapeName + " (" + sql.replaceAll("\\s+", " ") + ")";
  }
}
