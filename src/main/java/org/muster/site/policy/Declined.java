package org.muster.site.policy;

/** The site says no. The message is for its own audit log. */
final class Declined extends Exception {
  private static final long serialVersionUID = 1;

  Declined(String reason) {
    super(reason, null, false, false);
  }

  static void unless(boolean allowed, String reason) throws Declined {
    if (!allowed) {
      throw new Declined(reason);
    }
  }
}
