package org.muster.testkit.world;

/**
 * The chance that each frame meets a fault. TCP would hide most of these, but the {@code Transport}
 * interface allows them.
 *
 * @param reordering the frame is held back for up to two seconds, and others pass it
 * @param breaking the frame is delivered, and its sender is told that the link broke
 */
public record Flakiness(double loss, double duplication, double reordering, double breaking) {
  public static final Flakiness NONE = new Flakiness(0, 0, 0, 0);
}
