package org.muster.protocol.overlay;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;

/**
 * Something that one peer can ask of another. Its handler must be safe to run twice for one call.
 * In the distributed hash table, a procedure is the namespace of the items that are put with it.
 *
 * @param name short, since it travels with every request
 */
public record Procedure<Q extends MessageLite, R extends MessageLite>(
    String name, Parser<Q> request, Parser<R> reply, RenewalPolicy renewal) {}
