package org.muster.store.errors;

/** An idempotency key has come again, with another request. */
public final class KeyReusedException extends RefusedException {
  private static final long serialVersionUID = 1;

  private KeyReusedException(String message) {
    super(message);
  }

  /** Such a key's request is known only if it can be shown to give the same batch. */
  public static KeyReusedException fromBeforeUpgrade(long sequence) {
    return new KeyReusedException(
        "Nothing was stored: batch "
            + sequence
            + " had this Idempotency-Key before the site's upgrade, and cannot be shown to have had"
            + " these rows. If this is a retry, its rows are stored already. Otherwise give this"
            + " batch its own key.");
  }

  public static KeyReusedException of(long sequence) {
    return new KeyReusedException(
        "Nothing was stored: batch "
            + sequence
            + " had this Idempotency-Key, with another table or body. Give each batch its own key.");
  }
}
