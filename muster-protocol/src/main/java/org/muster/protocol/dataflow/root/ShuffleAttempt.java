package org.muster.protocol.dataflow.root;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.Layout;
import org.muster.protocol.dataflow.manifest.Choice;
import org.muster.protocol.dataflow.manifest.Sealed;
import org.muster.protocol.dataflow.wire.ReduceReply;
import org.muster.protocol.dataflow.wire.Round;

/** One choice of seals, some perhaps only promised. It has one round, and perhaps a backup's. */
final class ShuffleAttempt {
  /** One cell's part in a round. */
  static final class Part {
    final CellTracker seat;
    final Round.Source source;
    private final int appointments;

    /** Null while it is only promised. */
    @Nullable Sealed sealed;

    Part(CellTracker seat, Round.Source source) {
      this.seat = seat;
      this.source = source;
      this.appointments = seat.appointments();
      this.sealed = seat.find(source).orElse(null);
    }

    String aggregator() {
      return source.getAggregator();
    }

    boolean isInDoubt() {
      return seat.appointments() > appointments || isLost();
    }

    private boolean isLatecomer() {
      return sealed == null || appointments > 1;
    }

    private boolean isLost() {
      return sealed == null ? !seat.awaits(source) : !seat.stillHolds(sealed);
    }
  }

  final List<Part> parts;
  final Layout layout;
  final boolean prompt;

  /** As of the start: a round that began on a promise fetches its rows, however few they are. */
  final boolean rowsAreHere;

  @Nullable Choice choice;
  @Nullable ReduceReply result;

  /** Until one has been called on. A round with few reducers is light, and soon run again. */
  boolean hasBackups;

  ShuffleAttempt(List<Part> parts, Layout layout, boolean prompt) {
    this.hasBackups = prompt && Layouts.isFull(layout, parts.size());
    this.parts = sparingLatecomers(parts, layout.getPartitions());
    this.layout = layout;
    this.prompt = prompt;
    this.rowsAreHere =
        layout.getPartitions() == 1
            && parts.stream()
                .allMatch(part -> part.sealed != null && part.sealed.seal().getWhole());
  }

  /**
   * The first parts' aggregators are the reducers. A latecomer would hold them all up, so it
   * changes places with one from the end. The others keep their partitions, and the slices that
   * they have.
   */
  private static List<Part> sparingLatecomers(List<Part> parts, int partitions) {
    List<Part> order = new ArrayList<>(parts);

    int spare = order.size() - 1;
    for (int partition = 1; partition < partitions; partition++) {
      while (spare >= partitions && order.get(spare).isLatecomer()) {
        spare--;
      }
      if (spare >= partitions && order.get(partition).isLatecomer()) {
        Collections.swap(order, partition, spare--);
      }
    }
    return order;
  }

  void takeInPromisedSeals() {
    for (Part part : parts) {
      if (part.sealed == null) {
        part.sealed = part.seat.find(part.source).orElse(null);
      }
    }
  }

  boolean isSealed() {
    return parts.stream().allMatch(part -> part.sealed != null);
  }

  List<Sealed> seals() {
    return parts.stream().flatMap(part -> Optional.ofNullable(part.sealed).stream()).toList();
  }

  /** The parts whose aggregators it cannot finish without. */
  List<Part> needed() {
    return rowsAreHere ? parts.subList(0, 1) : parts;
  }

  boolean canFinish() {
    return needed().stream().noneMatch(Part::isLost);
  }
}
