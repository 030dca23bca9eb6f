package org.muster.client;

/** Whom a question is for. */
public sealed interface Addressees {
  /** Every member of the pact. */
  record All() implements Addressees {}

  /** The asked site's own logs, unmasked, with no other peer involved. */
  record Local() implements Addressees {}
}
