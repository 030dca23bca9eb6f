package org.muster.lab.simulation.scenarios;

import java.util.OptionalDouble;
import java.util.OptionalInt;

/** Everything that determines a run. The scenario chooses whatever is left out. */
public record Setup(
    long seed,
    OptionalInt sites,
    OptionalInt seconds,
    OptionalDouble cores,
    Conditions conditions) {
  static Setup of(long seed) {
    return new Setup(
        seed, OptionalInt.empty(), OptionalInt.empty(), OptionalDouble.empty(), Conditions.USUAL);
  }

  Setup withSeed(long other) {
    return new Setup(other, sites, seconds, cores, conditions);
  }

  Setup withSites(int count) {
    return new Setup(seed, OptionalInt.of(count), seconds, cores, conditions);
  }

  Setup withSeconds(int duration) {
    return new Setup(seed, sites, OptionalInt.of(duration), cores, conditions);
  }

  Setup withConditions(Conditions others) {
    return new Setup(seed, sites, seconds, cores, others);
  }

  /** Returns this setup as the arguments of {@code muster simulate}. */
  String arguments() {
    StringBuilder arguments = new StringBuilder("--seed ").append(seed);
    sites.ifPresent(count -> arguments.append(" --sites ").append(count));
    seconds.ifPresent(duration -> arguments.append(" --seconds ").append(duration));
    cores.ifPresent(share -> arguments.append(" --cores ").append(share));
    return arguments + conditions.arguments();
  }
}
