package org.muster.engine.run;

import static org.muster.engine.rows.QueryException.checkPlan;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.muster.core.plan.Call;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Join;
import org.muster.core.plan.Relation;
import org.muster.core.plan.RelationTrees;
import org.muster.core.plan.Type;
import org.muster.core.runtime.Interruption;
import org.muster.engine.duckdb.sql.Statements;
import org.muster.engine.rows.operators.NetworkSet;

/** Computes some relations of one stage, in one statement and whatever must come before it. */
final class Evaluation {
  private static final List<Type> NETWORKS =
      List.of(Type.newBuilder().setKind(Type.Kind.CIDR).setNullable(true).build());

  private static final Set<Join.Kind> ASKS_IF_ANY =
      EnumSet.of(Join.Kind.SEMI, Join.Kind.ANTI, Join.Kind.MARK);

  private static final Set<Join.Kind> NEEDS_MATCH = EnumSet.of(Join.Kind.INNER, Join.Kind.SEMI);

  private final Place place;
  private final Inputs inputs = new Inputs();
  private final List<Relation> shared = new ArrayList<>();

  private Evaluation(Place place) {
    this.place = place;
  }

  static void run(Place place, List<Relation> shared, List<Target> targets) throws SQLException {
    if (targets.isEmpty()) {
      return;
    }
    Evaluation evaluation = new Evaluation(place);
    for (Relation relation : shared) {
      evaluation.shared.add(evaluation.rewrite(relation));
    }
    List<Target> rewritten = new ArrayList<>();
    for (Target target : targets) {
      rewritten.add(
          new Target(evaluation.rewrite(target.relation()), target.types(), target.sink()));
    }
    rewritten.removeIf(evaluation.inputs::handOver);
    if (!rewritten.isEmpty()) {
      place.execute(evaluation.inputs, evaluation.shared, rewritten);
    }
  }

  private Relation rewrite(Relation relation) throws SQLException {
    return rewrite(relation, Optional.empty());
  }

  /** The result may lack rows that the keys rule out. */
  private Relation rewrite(Relation relation, Optional<DynamicFilter> keys) throws SQLException {
    Interruption.check();

    Optional<Relation> supplied = place.supply(relation, inputs).or(() -> sharedInput(relation));
    if (supplied.isPresent()) {
      return keys.flatMap(
              wanted -> inputs.held(supplied.get()).flatMap(rows -> wanted.narrow(rows, place)))
          .orElse(supplied.get());
    }
    checkPlan(!relation.hasReceive(), "a stage reads an exchange that it does not receive");
    Optional<DynamicFilter> keysBelow = keys.flatMap(wanted -> wanted.below(relation));
    if (relation.hasJoin()) {
      return rewriteJoin(relation, keysBelow);
    }
    List<Relation> below = new ArrayList<>();
    for (Relation input : RelationTrees.inputs(relation)) {
      below.add(rewrite(input, keysBelow));
    }
    List<Reshaping> held = below.stream().flatMap(input -> inputs.held(input).stream()).toList();
    Optional<Relation> done =
        !held.isEmpty() && held.size() == below.size() ? onHeap(relation, held) : Optional.empty();
    return done.orElseGet(() -> RelationTrees.withInputs(relation, below));
  }

  /** An input can be read again, which costs less than DuckDB's copy of it. */
  private Optional<Relation> sharedInput(Relation relation) {
    int number = relation.getShared();
    return relation.hasShared() && number >= 0 && number < shared.size()
        ? Optional.of(shared.get(number)).filter(Relation::hasReceive)
        : Optional.empty();
  }

  private Optional<Relation> onHeap(Relation relation, List<Reshaping> held) {
    return switch (relation.getKindCase()) {
      case PROJECT ->
          held.getFirst().project(relation.getProject().getExpressionsList(), place.siteName());
      case FILTER, SORT -> PreFilter.apply(relation, held.getFirst(), place);
      case UNION -> Reshaping.union(held, place);
      default -> Optional.empty();
    };
  }

  private Relation rewriteJoin(Relation relation, Optional<DynamicFilter> keys)
      throws SQLException {
    Join join = relation.getJoin();
    if (NEEDS_MATCH.contains(join.getKind()) && !mayBeSearch(join)) {
      Relation right = rewrite(join.getRight());
      Optional<DynamicFilter> own =
          inputs
              .held(right)
              .flatMap(
                  rows ->
                      DynamicFilter.of(join, Trees.widthOf(join.getLeft(), this::widthOf), rows));
      return RelationTrees.withInputs(
          relation, List.of(rewrite(join.getLeft(), own.or(() -> keys)), right));
    }
    Relation left = rewrite(join.getLeft(), keys);
    Optional<NetworkSet> networks =
        mayBeSearch(join) ? networksToSearch(join, left) : Optional.empty();
    if (networks.isEmpty()) {
      return RelationTrees.withInputs(relation, List.of(left, rewrite(join.getRight())));
    }
    Optional<Reshaping> held = inputs.held(left);
    if (held.isEmpty() || join.getKind() == Join.Kind.MARK) {
      return RelationTrees.withInputs(relation, List.of(left, inputs.add(networks.get())));
    }
    int address = join.getConditions(0).getCall().getArguments(0).getColumn();
    return held.get().search(address, networks.get(), join.getKind() == Join.Kind.SEMI);
  }

  /** Of a relation that is received or shared. */
  private int widthOf(Relation leaf) {
    return leaf.hasReceive()
        ? place.widthOf(leaf.getReceive())
        : Statements.typesOf(leaf, shared, inputs.described()).size();
  }

  /** A join that only asks whether each address is listed needs no pairs, just a search. */
  private static boolean mayBeSearch(Join join) {
    Call call =
        join.getConditionsCount() == 1
            ? join.getConditions(0).getCall()
            : Call.getDefaultInstance();
    return ASKS_IF_ANY.contains(join.getKind())
        && call.getOperator() == Call.Operator.IP_IN
        && call.getArgumentsCount() == 2
        && call.getArgumentsList().stream().allMatch(Expression::hasColumn)
        && Trees.allLeaves(join.getRight(), leaf -> !leaf.hasShared());
  }

  private Optional<NetworkSet> networksToSearch(Join join, Relation left) throws SQLException {
    Call call = join.getConditions(0).getCall();
    List<Type> leftTypes =
        inputs
            .held(left)
            .map(Reshaping::types)
            .orElseGet(() -> Statements.typesOf(left, shared, inputs.described()));
    int address = call.getArguments(0).getColumn();
    int network = call.getArguments(1).getColumn() - leftTypes.size();
    if (network < 0
        || address < 0
        || address >= leftTypes.size()
        || leftTypes.get(address).getKind() != Type.Kind.INET) {
      return Optional.empty();
    }
    Relation listed = Trees.project(join.getRight(), List.of(Trees.column(network)));
    Exchange name = Exchange.newBuilder().setSource(listed).build();
    Optional<NetworkSet> kept = place.kept(name, NetworkSet.class);
    if (kept.isPresent()) {
      return kept;
    }
    NetworkSet networks = new NetworkSet();
    run(place, List.of(), List.of(new Target(listed, NETWORKS, networks)));
    networks.finish();
    place.keep(name, networks, networks.bytes());
    return Optional.of(networks);
  }
}
