package org.muster.peer.policy;

import org.muster.core.query.Decline;
import org.muster.core.query.Decline.Rule;

/** The site says no. The message is for its own audit log, and the explanation for the asker. */
final class Declined extends Exception {
  private static final long serialVersionUID = 1;

  private final Decline explanation;

  Declined(Decline explanation, String reason) {
    super(reason, null, false, false);
    this.explanation = explanation;
  }

  Declined(Rule rule, String reason) {
    this(Decline.newBuilder().setRule(rule).build(), reason);
  }

  static Declined malformed() {
    return new Declined(Rule.MALFORMED, "the plan is malformed");
  }

  static void unlessWellFormed(boolean wellFormed) throws Declined {
    if (!wellFormed) {
      throw malformed();
    }
  }

  static void unless(boolean allowed, Rule rule, String reason) throws Declined {
    if (!allowed) {
      throw new Declined(rule, reason);
    }
  }

  Decline explanation() {
    return explanation;
  }
}
