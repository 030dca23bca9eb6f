package org.muster.engine.run;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Relation;
import org.muster.core.plan.RelationTrees;
import org.muster.core.plan.Type;
import org.muster.core.query.Batch;
import org.muster.engine.memory.Handover;
import org.muster.engine.physical.Place;
import org.muster.engine.rows.ordering.RowOrder;

/**
 * The batches that a site need not make again: those of its blocklist alone, and those that it has
 * sent in an earlier pass of the same question.
 */
final class KeptBatches {
  /** Writing shared relations into one another can make a tree grow exponentially. */
  private static final int MOST_NAME_BYTES = 16 << 10;

  /** The relation reads nothing but tables and constants. */
  private record Name(Relation rows, List<Type> types, List<Integer> order) {}

  private final Place place;
  private final Optional<Handover> handover;
  private final List<Optional<Relation>> shared = new ArrayList<>();

  KeptBatches(Place place, List<Relation> sharedRelations) {
    this.place = place;
    handover = place.handover();
    if (handover.isPresent()) {
      sharedRelations.forEach(relation -> shared.add(byItself(relation)));
    }
  }

  Optional<Batch> find(Exchange exchange) {
    return place
        .kept(exchange, Batch.class)
        .or(
            () ->
                handover.flatMap(
                    left -> nameOf(exchange).flatMap(name -> left.find(name, Batch.class))));
  }

  void keep(Exchange exchange, Batch batch) {
    // Rows that a disk has damaged would fail every later query that is given them.
    if (batch.getSpilled()) {
      return;
    }
    place.keep(exchange, batch, batch.getSerializedSize());
    long bytes = batch.getSerializedSize() + 10L * exchange.getSerializedSize();
    handover
        .filter(left -> left.wants(bytes))
        .ifPresent(left -> nameOf(exchange).ifPresent(name -> left.leave(name, batch, bytes)));
  }

  private Optional<Name> nameOf(Exchange exchange) {
    return byItself(exchange.getSource())
        .map(rows -> new Name(rows, exchange.getTypesList(), RowOrder.columnsOf(exchange)));
  }

  /** With the shared relations written in. Empty if it is large, or reads an attached list. */
  private Optional<Relation> byItself(Relation relation) {
    if (relation.hasShared()) {
      int number = relation.getShared();
      return number >= 0 && number < shared.size() ? shared.get(number) : Optional.empty();
    }
    List<Relation> inputs = new ArrayList<>(2);
    for (Relation input : RelationTrees.inputs(relation)) {
      Optional<Relation> whole = byItself(input);
      if (whole.isEmpty()) {
        return whole;
      }
      inputs.add(whole.get());
    }
    Relation whole =
        inputs.equals(RelationTrees.inputs(relation))
            ? relation
            : RelationTrees.withInputs(relation, inputs);
    return Optional.of(whole)
        .filter(_ -> !relation.hasList() && whole.getSerializedSize() <= MOST_NAME_BYTES);
  }
}
