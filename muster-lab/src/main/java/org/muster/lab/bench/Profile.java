package org.muster.lab.bench;

import java.util.Locale;
import java.util.Set;
import org.muster.testkit.synthetic.QuestionKind;

/** The attack load, and its smaller stand-ins. */
public enum Profile {
  LAPTOP,
  WIDE,
  DEEP,
  ATTACK;

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  public int sites() {
    return switch (this) {
      case LAPTOP -> 24;
      case DEEP -> 48;
      case WIDE, ATTACK -> 3000;
    };
  }

  public int sitesPerProcess() {
    return this == WIDE ? 50 : 1;
  }

  public double scale() {
    return switch (this) {
      case LAPTOP, WIDE -> 0.01;
      case DEEP, ATTACK -> 1;
    };
  }

  /** How long a process may take from its start until answers must cover it. */
  public int restartSeconds() {
    return this == WIDE ? 30 : 15;
  }

  public Workload workload() {
    Set<QuestionKind> all = QuestionKind.ofAttack();
    return switch (this) {
      case LAPTOP -> new Workload(5, 20, 7, 10, 24, 0, all, 60);
      case WIDE -> new Workload(20, 120, 2, 0, 200, 200, all, 120);
      case DEEP -> new Workload(15, 60, 7, 40, 200, 0, all, 120);
      case ATTACK -> new Workload(30, 180, 7, 90, 200, 0, all, 120);
    };
  }
}
