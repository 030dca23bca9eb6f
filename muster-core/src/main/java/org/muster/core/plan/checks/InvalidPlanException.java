package org.muster.core.plan.checks;

/** A plan is not well typed. No planner makes such a plan, so it is a forgery or a bug. */
public final class InvalidPlanException extends RuntimeException {
  private static final long serialVersionUID = 1;

  InvalidPlanException(String problem) {
    super("the plan is not valid: " + problem);
  }

  static void unless(boolean holds, String problem) {
    if (!holds) {
      throw new InvalidPlanException(problem);
    }
  }
}
