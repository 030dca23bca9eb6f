package org.muster.testkit.world;

/** The extra cost of code that has yet to be compiled. It falls as the code is used. */
public final class ColdCode {
  private final double warmingMillis;
  private double extraMillis;

  /**
   * @param extraMillis what all the work costs more, before the code is warm
   * @param warmingMillis so much work, at its warm cost, pays most of that
   */
  public ColdCode(double extraMillis, double warmingMillis) {
    this.extraMillis = extraMillis;
    this.warmingMillis = warmingMillis;
  }

  static ColdCode none() {
    return new ColdCode(0, 1);
  }

  double cost(double millis) {
    double extra = extraMillis * millis / (millis + warmingMillis);
    extraMillis -= extra;
    return millis + extra;
  }
}
