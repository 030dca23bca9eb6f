package org.muster.lab.simulation.model;

/** A kind of question that simulated clients can ask. */
public interface ModelQuestion {
  /** What the text of such a question begins with. It has no spaces. */
  String name();

  /** Under which a report lists it. */
  String label();

  Passes passes();

  default String sql(int number) {
    return name() + " " + number;
  }
}
