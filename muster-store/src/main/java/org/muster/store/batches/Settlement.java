package org.muster.store.batches;

/** Evidence about the records that the batch's source holds for one cause and subject. */
public record Settlement(HoldCause cause, String subject, boolean stores) implements Remark {
  public static Settlement store(HoldCause cause, String subject) {
    return new Settlement(cause, subject, true);
  }

  public static Settlement drop(HoldCause cause, String subject) {
    return new Settlement(cause, subject, false);
  }
}
