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
  HUNT,
  /** The hunt on a few emulated machines, of which the slowest has the costliest sites. */
  CORNER;

  private static final int FLOOD_SOURCES = 1_000_000;

  String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  public int sites() {
    return switch (this) {
      case LAPTOP -> 24;
      case DEEP -> 48;
      case CORNER -> 72;
      case WIDE, ATTACK, HUNT -> 3000;
    };
  }

  public int sitesPerProcess() {
    return this == WIDE ? 50 : 1;
  }

  /**
   * The corner has the cells of 3,000 sites. For the others it is 0, which means the usual size.
   */
  public int cellSize() {
    return this == CORNER ? 47 : 0;
  }

  /** The corner's seed is one whose faults spare its largest site and its flooded one. */
  public long seed() {
    return this == CORNER ? 2027 : 1;
  }

  public int floodedSites() {
    return this == CORNER ? 1 : 3;
  }

  public double scale() {
    return switch (this) {
      case LAPTOP, WIDE -> 0.01;
      case DEEP, ATTACK, HUNT, CORNER -> 1;
    };
  }

  /** One machine cannot carry 6,000 batches a second, which is what {@code wide} would commit. */
  public boolean commitsEverySecond() {
    return this != WIDE;
  }

  /** The size of site 0's long history. */
  public double historyGigabytes() {
    return this == DEEP ? 50 : 0;
  }

  /** Whether the sites have the default policy, and each analyst has a site of their own. */
  public boolean isHunt() {
    return this == HUNT || this == CORNER;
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
      case CORNER -> new Workload(40, 80, 7, 40, 200, 0, 10, 60);
      case ATTACK, HUNT -> new Workload(40, 180, 7, 90, 200, 0, 120, 30);
    };
  }
}
