package org.muster.lab.bench;

import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.muster.testkit.synthetic.LogDesign;

/** The attack load, its smaller stand-ins, and the hunt. */
public enum Profile {
  LAPTOP,
  WIDE,
  DEEP,
  ATTACK,
  HUNT;

  private static final int FLOOD_SOURCES = 1_000_000;

  String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  public int sites() {
    return switch (this) {
      case LAPTOP -> 24;
      case DEEP -> 48;
      case WIDE, ATTACK, HUNT -> 3000;
    };
  }

  public int sitesPerProcess() {
    return this == WIDE ? 50 : 1;
  }

  public double scale() {
    return switch (this) {
      case LAPTOP, WIDE -> 0.01;
      case DEEP, ATTACK, HUNT -> 1;
    };
  }

  /** The size of site 0's long history. */
  public double historyGigabytes() {
    return this == DEEP ? 50 : 0;
  }

  /** Whether the sites have the default policy, and each analyst has a site of their own. */
  public boolean isHunt() {
    return this == HUNT;
  }

  /** Null for one-way logs. The floods shrink with the scale. */
  public LogDesign.@Nullable TwoWay twoWay(int floodedSites, double scale) {
    return isHunt() ? new LogDesign.TwoWay(floodedSites, (int) (FLOOD_SOURCES * scale)) : null;
  }

  /** How long a process may take from its start until answers must cover it. */
  int restartSeconds() {
    return this == WIDE ? 30 : 15;
  }

  public Workload workload() {

    return switch (this) {
      case LAPTOP -> new Workload(5, 20, 7, 10, 24, 0, 60, 30);
      case WIDE -> new Workload(20, 120, 2, 0, 200, 200, 120, 30);
      case DEEP -> new Workload(15, 60, 7, 40, 200, 0, 120, 30);
      case ATTACK, HUNT -> new Workload(40, 180, 7, 90, 200, 0, 120, 30);
    };
  }
}
