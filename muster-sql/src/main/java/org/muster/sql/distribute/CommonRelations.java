package org.muster.sql.distribute;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.muster.core.plan.Relation;
import org.muster.core.plan.RelationTrees;

/** Moves the relations that a stage uses more than once into its shared list. */
final class CommonRelations {
  /** Peers refuse deeply nested messages, so a long chain is cut into shared pieces too. */
  private static final int MAX_DEPTH = 16;

  private final Multiset<Relation> uses = HashMultiset.create();
  private final Map<Relation, Integer> numbers = new HashMap<>();
  private final List<Relation> shared = new ArrayList<>();

  CommonRelations(List<Relation> roots) {
    roots.forEach(this::count);
  }

  List<Relation> shared() {
    return shared;
  }

  Relation rewrite(Relation root) {
    return rewrite(root, 0);
  }

  private void count(Relation relation) {
    uses.add(relation);
    if (uses.count(relation) == 1 || !isWorthSharing(relation)) {
      RelationTrees.inputs(relation).forEach(this::count);
    }
  }

  private Relation rewrite(Relation relation, int depth) {
    if (!isWorthSharing(relation) || (uses.count(relation) == 1 && depth < MAX_DEPTH)) {
      return RelationTrees.mapInputs(relation, input -> rewrite(input, depth + 1));
    }
    Integer number = numbers.get(relation);
    if (number == null) {
      shared.add(RelationTrees.mapInputs(relation, input -> rewrite(input, 1)));
      number = shared.size() - 1;
      numbers.put(relation, number);
    }
    return Relation.newBuilder().setShared(number).build();
  }

  /** Keeping a copy of rows that are already at hand would gain nothing. */
  private static boolean isWorthSharing(Relation relation) {
    return switch (relation.getKindCase()) {
      case SCAN, LIST, RECEIVE, SHARED, KIND_NOT_SET -> false;
      case PROJECT -> isWorthSharing(relation.getProject().getInput());
      // An engine keeps what it has made of a list, for later queries too.
      case FILTER, AGGREGATE -> !RelationTrees.isOverOneList(relation);
      case VALUES, JOIN, SORT, UNION, WINDOW -> true;
    };
  }
}
