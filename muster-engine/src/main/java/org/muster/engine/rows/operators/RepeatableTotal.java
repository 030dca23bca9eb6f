package org.muster.engine.rows.operators;

import java.util.List;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/**
 * A total of doubles that has the same bits however its rows are ordered and divided. Each group's
 * state is a fixed number of words, all zero at first, so DuckDB can keep the states too.
 */
public interface RepeatableTotal {
  /** Of the first field. */
  static RepeatableTotal sum() {
    return new DoubleSum(0);
  }

  /** Of the first two fields. */
  static RepeatableTotal covariance() {
    return new Covariance(0, 1);
  }

  int stateWords();

  void resize(int groups);

  /** Row i of the input belongs to {@code groups[i]}. */
  void add(int[] groups, int count, Rows input);

  /** Adds all that a state has been given to the group. */
  void addState(int group, long[] state);

  /** Overwrites the state with the group's, and empties the group. */
  void takeState(int group, long[] state);

  /** Appends the results of some groups, and empties them. */
  void drain(int[] groups, int count, List<Vector> result);
}
