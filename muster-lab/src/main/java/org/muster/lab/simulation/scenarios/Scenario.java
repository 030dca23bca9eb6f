package org.muster.lab.simulation.scenarios;

import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Function;

/** The scenarios, by name. */
@SuppressWarnings("ImmutableEnumChecker") // Each script is a static method.
public enum Scenario {
  MIXED(MixedFaults::run),
  FAN_IN_COLLAPSE(FanInCollapse::run),
  JOIN_KEY_SKEW(JoinKeySkew::run),
  DISSEMINATION_HOLES(DisseminationHoles::run),
  DURABILITY(Durability::run),
  OVERLOAD(Overload::run),
  ATTACK(Attack::run),
  HUNT(Hunt::run),
  CORNER(Corner::run),
  CROWD(Crowd::run),
  SLOWEST_SITE(SlowestSite::run),
  VICTIM(Victim::run),
  GROWTH(Growth::run),
  GROUP_LOSSES(GroupLosses::run),
  LOST_WITNESSES(LostDisks::ofWitnesses),
  LOST_REPLICAS(LostDisks::ofReplicas),
  OUTBOUND_ONLY(OutboundOnly::run),
  SCOPES(Scopes::run),
  HOSTILE_MEMBER(Compromise::run);

  /** A run broke a promise, or threw. The message ends with the command that replays it. */
  public static final class Failure extends AssertionError {
    private static final long serialVersionUID = 1;

    Failure(Throwable cause, String command) {
      super(cause.getMessage() + "\n  Replay: " + command, cause);
    }
  }

  private final Function<Run, ScenarioReport> script;

  Scenario(Function<Run, ScenarioReport> script) {
    this.script = script;
  }

  /** Gives what it measures to {@code findings}, a line at a time, as it goes. */
  public ScenarioReport run(Setup setup, Consumer<String> findings) {
    return run(setup, new Run(setup, findings, false));
  }

  /** Runs the scenario, and also logs every frame, fault and reply, one line each. */
  public ScenarioReport narrate(Setup setup, Consumer<String> log) {
    return run(setup, new Run(setup, log, true));
  }

  private ScenarioReport run(Setup setup, Run run) {
    try {
      return script.apply(run);
    } catch (RuntimeException | AssertionError cause) {
      throw new Failure(cause, "./muster simulate " + this + " " + setup.arguments());
    }
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
