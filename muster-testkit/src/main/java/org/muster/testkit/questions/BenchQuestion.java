package org.muster.testkit.questions;

import java.util.Optional;

/** A question that a benchmark or a drill asks. */
public interface BenchQuestion {
  String sql();

  /** Questions that differ only in their parameters and their spelling have the same. */
  String shapeName();

  QuestionClass questionClass();

  /** How to work out its rows, if anyone has written that down. */
  Optional<Recipe> recipe();
}
