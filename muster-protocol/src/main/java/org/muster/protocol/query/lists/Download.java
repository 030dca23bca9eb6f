package org.muster.protocol.query.lists;

import com.google.protobuf.ByteString;
import java.util.Optional;
import java.util.function.Consumer;
import org.muster.core.plan.ListEncoding;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.core.runtime.Scope;
import org.muster.protocol.dht.Dht;
import org.muster.protocol.query.wire.ListPart;
import org.muster.protocol.query.wire.ListPartRequest;
import org.muster.protocol.query.wire.Procedures;

/**
 * Fetches one list from one peer. It asks for a part at a time, so a peer that serves a whole cell
 * never has more than one part queued for each site.
 */
final class Download implements Cancellable {
  static final int PART_BYTES = 256 << 10;

  private final Dht dht;
  private final Loop loop;
  private final ListName name;
  private final String source;
  private final long order;
  private final Consumer<Optional<ByteString>> done;
  private final Scope scope = new Scope();
  private ByteString received = ByteString.EMPTY;
  private long progressAt;

  /** {@code done} gets nothing if the source lacks the list, or has sent other bytes. */
  Download(
      Dht dht,
      Loop loop,
      ListName name,
      String source,
      long order,
      Consumer<Optional<ByteString>> done) {
    this.dht = dht;
    this.loop = loop;
    this.name = name;
    this.source = source;
    this.order = order;
    this.done = done;
    askForNextPart();
  }

  /** When it began, or last received a part. */
  long progressAt() {
    return progressAt;
  }

  @Override
  public void cancel() {
    scope.cancel();
  }

  private void askForNextPart() {
    progressAt = loop.now();
    ListPartRequest request =
        ListPartRequest.newBuilder()
            .setDigest(name.digest())
            .setBytes(name.bytes())
            .setOffset(received.size())
            .build();
    scope.add(dht.call(source, Procedures.LIST_PART, request, order, this::add));
  }

  private void add(ListPart part) {
    if (part.getData().size() != Math.min(PART_BYTES, name.bytes() - received.size())) {
      done.accept(Optional.empty());
      return;
    }
    received = received.concat(part.getData());
    if (received.size() < name.bytes()) {
      askForNextPart();
      return;
    }
    ByteString whole = received;
    loop.compute(
        () -> ListEncoding.digestOf(whole).equals(name.digest()),
        isGenuine -> {
          if (!scope.isCancelled()) {
            done.accept(isGenuine ? Optional.of(whole) : Optional.empty());
          }
        });
  }
}
