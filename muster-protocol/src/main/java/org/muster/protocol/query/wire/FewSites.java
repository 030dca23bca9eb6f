package org.muster.protocol.query.wire;

/**
 * How many sites a root may go on without, of those that have just fallen silent. In a large pact
 * there are always some. When there are many, a busy machine is the likelier cause, and in a small
 * pact each site matters more.
 */
public final class FewSites {
  private static final double SHARE = 0.003;

  private FewSites() {}

  public static int among(int sites) {
    return (int) (SHARE * sites);
  }
}
