package org.muster.protocol.overlay;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;

/**
 * Something that one peer can ask of another. Its handler must be safe to run twice for one call.
 *
 * @param name short, since it travels with every request
 * @param hurried whether a request to a site that has to be dialled is also sent over a {@link
 *     Bridges bridge}
 */
public record Procedure<Q extends MessageLite, R extends MessageLite>(
    String name, Parser<Q> request, Parser<R> reply, RenewalPolicy renewal, boolean hurried) {

  public Procedure(String name, Parser<Q> request, Parser<R> reply, RenewalPolicy renewal) {
    this(name, request, reply, renewal, false);
  }

  public Procedure<Q, R> inAHurry() {
    return new Procedure<>(name, request, reply, renewal, true);
  }
}
