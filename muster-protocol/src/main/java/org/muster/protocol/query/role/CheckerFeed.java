package org.muster.protocol.query.role;

import static java.util.Objects.requireNonNull;
import static java.util.function.Predicate.not;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.muster.core.query.Bundle;
import org.muster.core.query.Precedence;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Scope;
import org.muster.protocol.overlay.ReplyListener;
import org.muster.protocol.query.exchange.BlockStore;
import org.muster.protocol.query.exchange.Limits;
import org.muster.protocol.query.wire.Chunk;
import org.muster.protocol.query.wire.Destination;
import org.muster.protocol.query.wire.Exhibit;
import org.muster.protocol.query.wire.ExhibitReply;
import org.muster.protocol.query.wire.Procedures;

/**
 * What one holder has sent to one of its checkers. Inputs go in <em>parcels</em>, which are blocks
 * that join many of them, so that a cell's small contributions take one frame and not one each. A
 * small parcel is enclosed in its step's exhibit. A block is sent once, even if several stages read
 * it. A contribution is sent for one step alone, so that the checker need not keep it until the
 * pass ends. Only a change of the layout has it sent again.
 */
final class CheckerFeed implements Cancellable {
  /** Parcels that are sent ahead can be under way together, so each has half a window. */
  private static final int FELLOWS = 2;

  /**
   * An exhibit keeps its copy of what it encloses until the step is checked, outside any account.
   */
  private static final int MOST_ENCLOSED_BYTES = 64 << 10;

  private final Job job;
  private final String root;
  private final Destination checker;
  private final BlockStore store;
  private final Scope scope = new Scope();

  /** Where the checker will find each input that has been sent. */
  private final Map<BlockStore.Name, Exhibit.Part> sent = new HashMap<>();

  /** The contributions of the seals that have been shown. */
  private final Set<BlockStore.Name> spent = new HashSet<>();

  private long parcels;
  private long bytesAhead;
  private long bytesInParcels;

  CheckerFeed(Job job, String root, Destination checker, BlockStore store) {
    this.job = job;
    this.root = root;
    this.checker = checker;
    this.store = store;
    job.context().health().suggestRelay(checker.getSite(), root);
  }

  /**
   * Sends inputs before their step is signed, if they fill a chunk and so cost no further frame.
   * Any member can push blocks to a reducer, so the total is bounded.
   */
  void sendAhead(Supplier<List<BlockStore.Name>> inputs) {
    Limits limits = job.context().transfers().limits();
    // Each block's arrival leads here, and listing them all would be most of its cost.
    if (store.bytesAdded() - bytesInParcels < limits.chunkBytes()) {
      return;
    }
    List<BlockStore.Name> unsent =
        unsent(inputs.get().stream().filter(not(spent::contains)).toList());
    long bytes = unsent.stream().mapToLong(name -> rowsOf(name).getSerializedSize()).sum();
    if (bytes >= limits.chunkBytes() && bytesAhead + bytes <= limits.groupBytes()) {
      bytesAhead += bytes;
      scope.add(push(parcelOf(unsent), FELLOWS));
    }
  }

  boolean hasSent() {
    return parcels > 0;
  }

  void preview(Exhibit stage, List<BlockStore.Name> inputs) {
    call(withInputs(stage, inputs).setPreview(true), _ -> {});
  }

  /**
   * Shows a step, and pushes its outputs too if the checker asks for them. Cancelling the result
   * lets go of the outputs. The exhibit still goes, since later steps may read what it encloses.
   */
  Cancellable show(Exhibit step, List<BlockStore.Name> inputs, List<Bundle> outputs) {
    Exhibit.Builder exhibit = withInputs(step, inputs);
    if (step.getStep().getAttestation().getStage() == 0) {
      inputs.forEach(sent::remove);
      spent.addAll(inputs);
    }
    long ofOutputs = parcels++;
    List<Bundle> kept = new ArrayList<>(outputs);
    Scope showing = new Scope();
    showing.add(kept::clear);
    call(
        exhibit.addAllOutputs(partsOf(ofOutputs, outputs)),
        reply -> {
          if (reply.getWantsOutputs() && !showing.isCancelled()) {
            showing.add(push(joined(ofOutputs, kept), 1));
          }
        });
    scope.add(showing);
    return showing;
  }

  @Override
  public void cancel() {
    scope.cancel();
  }

  private void call(Exhibit.Builder exhibit, ReplyListener<ExhibitReply> listener) {
    long order = Precedence.of(job.query());
    scope.add(
        job.dht().call(checker.getSite(), Procedures.EXHIBIT, exhibit.build(), order, listener));
  }

  private List<BlockStore.Name> unsent(List<BlockStore.Name> inputs) {
    return inputs.stream().filter(name -> !sent.containsKey(name)).distinct().toList();
  }

  private Bundle rowsOf(BlockStore.Name name) {
    return store.get(name.sender(), name.block());
  }

  /** Says where each input is, and sends those that the checker lacks. */
  private Exhibit.Builder withInputs(Exhibit step, List<BlockStore.Name> inputs) {
    Exhibit.Builder exhibit = step.toBuilder().setRoot(root).setStore(checker.getStore());
    List<BlockStore.Name> unsent = unsent(inputs);
    if (!unsent.isEmpty()) {
      Chunk parcel = parcelOf(unsent);
      if (parcel.getRows().getSerializedSize() <= MOST_ENCLOSED_BYTES
          && job.context().transfers().fitsInAMessage(parcel.getRows())) {
        if (payFor(parcel)) {
          exhibit.setEnclosed(parcel);
        }
      } else {
        scope.add(push(parcel, 1));
      }
    }
    for (int place = 0; place < inputs.size(); place++) {
      exhibit.getInputsBuilder(place).mergeFrom(requireNonNull(sent.get(inputs.get(place))));
    }
    return exhibit;
  }

  /** A new parcel of these inputs, which count as sent from now on. */
  private Chunk parcelOf(List<BlockStore.Name> inputs) {
    long parcel = parcels++;
    List<Bundle> rows = inputs.stream().map(this::rowsOf).toList();
    bytesInParcels += rows.stream().mapToLong(Bundle::getSerializedSize).sum();
    Streams.forEachPair(inputs.stream(), partsOf(parcel, rows).stream(), sent::put);
    return joined(parcel, rows);
  }

  private static Chunk joined(long parcel, List<Bundle> contents) {
    Bundle.Builder joined = Bundle.newBuilder();
    contents.forEach(rows -> joined.addAllBatches(rows.getBatchesList()));
    return Chunk.newBuilder().setBlock(parcel).setRows(joined).build();
  }

  private static List<Exhibit.Part> partsOf(long parcel, List<Bundle> contents) {
    List<Exhibit.Part> parts = new ArrayList<>();
    int first = 0;
    for (Bundle rows : contents) {
      parts.add(
          Exhibit.Part.newBuilder()
              .setBlock(parcel)
              .setFirstBatch(first)
              .setBatches(rows.getBatchesCount())
              .build());
      first += rows.getBatchesCount();
    }
    return parts;
  }

  private boolean payFor(Chunk parcel) {
    return job.payToSend(checker.getSite(), parcel.getRows().getSerializedSize());
  }

  private Cancellable push(Chunk parcel, int fellows) {
    if (!payFor(parcel)) {
      return Cancellable.NOTHING;
    }
    return job.context()
        .transfers()
        .push(
            Precedence.of(job.query()),
            root,
            checker,
            parcel.getBlock(),
            parcel.getRows(),
            fellows,
            () -> {},
            job::resign);
  }
}
