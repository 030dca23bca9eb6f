package org.muster.core.plan;

/** How many leading bits of an address choose its partition, in an exchange by prefix. */
public final class Prefixes {
  public static final int IPV4_BITS = 20;
  public static final int IPV6_BITS = 48;

  private Prefixes() {}
}
