package org.muster.core.query;

/** Makes the warnings that an answer carries. */
public final class Warnings {
  private Warnings() {}

  public static Warning of(String code, String message) {
    return Warning.newBuilder().setCode(code).setMessage(message).build();
  }
}
