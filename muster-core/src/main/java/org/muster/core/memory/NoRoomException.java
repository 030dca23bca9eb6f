package org.muster.core.memory;

/** Says that the heap has no room for some work just now. A client is told to ask again. */
public final class NoRoomException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  /** The message is a sentence for the client. */
  public NoRoomException(String message) {
    super(message);
  }
}
