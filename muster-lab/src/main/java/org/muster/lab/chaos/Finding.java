package org.muster.lab.chaos;

import java.util.List;

/**
 * The result of checking one promise.
 *
 * @param timed whether a machine that is too slow for the load could break it
 * @param checked how many cases were checked. With none, it has not been shown to hold
 */
public record Finding(String promise, boolean timed, long checked, List<String> breaches) {
  private static final int BREACHES_SHOWN = 5;

  public boolean holds() {
    return breaches.isEmpty();
  }

  public String text() {
    String verdict = !holds() ? "BROKEN" : checked == 0 ? "untried" : "holds";
    StringBuilder text =
        new StringBuilder("%-8s %s (%,d checked".formatted(verdict, promise, checked));
    text.append(holds() ? ")" : ", " + breaches.size() + " breaches)");
    breaches.stream()
        .limit(BREACHES_SHOWN)
        .forEach(breach -> text.append("\n           ").append(breach));
    return text.toString();
  }
}
