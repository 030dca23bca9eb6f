package org.muster.sql.distribute;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.muster.core.plan.Call.Operator;
import org.muster.sql.distribute.PlacedTree.Where;
import org.muster.sql.tree.Computation;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Home;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Order;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Variable;
import org.muster.sql.tree.Variety;

/** Places a tree from the bottom up, and moves rows only when an operator needs them elsewhere. */
final class Placer {
  /** One more than an answer may have, so that too long an answer still fails as such. */
  private static final long ENOUGH_TO_FAIL = 100_001;

  private final Shipping shipping;
  private final boolean mayBeLong;
  private final Map<Computation, Node> computed;
  private final Map<Computation, Node.Exchange> sent = new HashMap<>();

  private Placer(Shipping shipping, Map<Computation, Node> computed, boolean mayBeLong) {
    this.mayBeLong = mayBeLong;
    this.shipping = shipping;
    this.computed = computed;
  }

  /**
   * Each root with its exchanges, ending on one peer. After those comes the tree of each
   * computation, ending in an exchange.
   *
   * @param mayBeLong whether the result may have more rows than an answer of the pact
   */
  static List<Node> placeAll(List<Node> roots, Map<Computation, Node> computed, boolean mayBeLong) {
    boolean byPrefix =
        Stream.concat(roots.stream(), computed.values().stream())
            .anyMatch(root -> root.contains(Placer::gainsFromPrefixes));
    Placer placer = new Placer(new Shipping(byPrefix), computed, mayBeLong);
    return Stream.concat(
            roots.stream().map(root -> placer.gatherResult(placer.place(root)).node()),
            computed.keySet().stream().map(placer::send))
        .toList();
  }

  /**
   * The rows are sent even if they are where their readers want them. Only then do readers in
   * different stages get the same rows, whichever engine runs each and however often it tries.
   */
  private Node.Exchange send(Computation computation) {
    Node.Exchange exchange = sent.get(computation);
    if (exchange == null) {
      PlacedTree rows = place(requireNonNull(computed.get(computation)));
      List<Variable> keys =
          rows.where() == Where.PARTITIONS && !rows.keys().isEmpty()
              ? rows.keys().stream().map(key -> key.iterator().next()).distinct().toList()
              : rows.node().outputs();
      Node.Exchange.Route route = rows.isWhole() ? Shipping.GATHER : shipping.together(keys);
      exchange = new Node.Exchange(rows.node(), route, null);
      sent.put(computation, exchange);
    }
    return exchange;
  }

  /** Whether, with neighbouring addresses kept together, the node needs no exchange of its own. */
  private static boolean gainsFromPrefixes(Node node) {
    return switch (node) {
      case Node.Join join ->
          JoinPlacer.containment(join).isPresent()
              && !Home.runs(join)
              && !Home.isConstant(join.right());
      case Node.Aggregate aggregate ->
          aggregate.keys().values().stream().anyMatch(PlacedTree::isWithinPrefix)
              && !Home.runs(aggregate.input());
      default -> false;
    };
  }

  PlacedTree place(Node node) {
    if (node instanceof Node.Exchange exchange) {
      return Shipping.arrived(exchange);
    }
    if (Home.isConstant(node)) {
      return new PlacedTree(node, Where.ANYWHERE);
    }
    Optional<Set<Variable>> site = Home.siteColumns(node);
    if (site.isPresent()) {
      return new PlacedTree(node, Where.SITES, List.of(site.get()), false);
    }
    return switch (node) {
      case Node.Filter filter -> placeFilter(filter);
      case Node.Project project -> {
        PlacedTree input = place(project.input());
        yield input.with(over(project, input), project.assignments());
      }
      case Node.Aggregate aggregate -> new AggregatePlacer(this, shipping).place(aggregate);
      case Node.Join join ->
          new JoinPlacer(shipping, join, place(join.left()), place(join.right())).place();
      case Node.Sort sort -> placeSort(sort);
      case Node.Window window -> placeWindow(window, Constant.TRUE);
      case Node.Union union -> placeUnion(union);
      case Node.Shared shared ->
          Shipping.arrived(send(shared.computation()))
              .with(shared, new LinkedHashMap<>(shared.columns()));
      case Node.Scan _, Node.Values _, Node.ListScan _, Node.Exchange _, Node.Received _ ->
          throw new IllegalStateException("a leaf has its place already");
    };
  }

  static Node over(Node node, PlacedTree input) {
    return node.mapInputs(_ -> input.node());
  }

  private PlacedTree placeFilter(Node.Filter filter) {
    PlacedTree input =
        filter.input() instanceof Node.Window window
            ? placeWindow(window, filter.condition())
            : place(filter.input());
    return input.with(over(filter, input));
  }

  private PlacedTree placeSort(Node.Sort sort) {
    PlacedTree input = place(sort.input());
    PlacedTree whole;
    if (sort.keepsAllRows()) {
      // Only the result is sorted without a limit.
      whole = gatherResult(input);
    } else if (sort.limit() == null) {
      whole = Shipping.send(input, Shipping.GATHER);
    } else {
      whole = gatherFirst(input, sort.order(), sort.offset() + sort.limit());
    }
    return whole.with(over(sort, whole));
  }

  /** Bounds what a careless SELECT * can make the sites send. Groups are left to merge cheaply. */
  private PlacedTree gatherResult(PlacedTree rows) {
    boolean raw =
        rows.where() == Where.SITES && !rows.node().contains(Node.Aggregate.class::isInstance);
    return raw && !mayBeLong
        ? gatherFirst(rows, List.of(), ENOUGH_TO_FAIL)
        : Shipping.send(rows, Shipping.GATHER);
  }

  /** The first rows of the whole are among the first rows of each part. */
  private static PlacedTree gatherFirst(PlacedTree rows, List<Order> order, long count) {
    if (rows.isWhole()) {
      return rows;
    }
    Node first = new Node.Sort(rows.node(), order, 0, count);
    return Shipping.send(
        rows.with(first),
        Shipping.GATHER,
        first.mapInputs(_ -> new Node.Received(first.outputs())));
  }

  private PlacedTree placeWindow(Node.Window window, Term filterAbove) {
    PlacedTree input = place(window.input());
    if (!input.keepsTogether(window.partition())) {
      Optional<Term> cutOff = cutOff(window, filterAbove);
      // The first rows of a few partitions are better gathered at once, which saves a hop.
      boolean tiny = cutOff.isPresent() && Variety.greatest(window.partition()) == Variety.FEW;
      Node.Exchange.Route route = tiny ? Shipping.GATHER : shipping.together(window.partition());
      if (cutOff.isPresent()) {
        UnaryOperator<Node> leading =
            rows ->
                new Node.Project(
                    new Node.Filter(window.mapInputs(_ -> rows), cutOff.get()),
                    Terms.identity(rows.outputs()));
        input =
            Shipping.send(
                input.with(leading.apply(input.node())),
                route,
                leading.apply(new Node.Received(input.node().outputs())));
      } else {
        input = Shipping.send(input, route);
      }
    }
    return input.with(over(window, input));
  }

  /** A row's rank among some rows is at most its rank among all, so a cut-off can apply early. */
  private static Optional<Term> cutOff(Node.Window window, Term filter) {
    if (window.functions().size() != 1 || !window.functions().values().iterator().next().isRank()) {
      return Optional.empty();
    }
    Variable rank = window.outputs().getLast();
    return Terms.conjuncts(filter).stream()
        .flatMap(
            test ->
                Stream.of(Operator.EQUAL, Operator.LESS, Operator.LESS_OR_EQUAL)
                    .map(test::argumentsOf))
        .filter(
            pair ->
                pair.size() == 2
                    && pair.getFirst().equals(rank)
                    && pair.getLast() instanceof Constant)
        .map(pair -> Terms.test(Operator.LESS_OR_EQUAL, rank, pair.getLast()))
        .findFirst();
  }

  private PlacedTree placeUnion(Node.Union union) {
    List<PlacedTree> inputs = union.inputs().stream().map(this::place).toList();
    boolean whole = inputs.stream().allMatch(PlacedTree::isWhole);
    List<Node.Union.Branch> branches = new ArrayList<>();
    List<PlacedTree> outputs = new ArrayList<>();
    for (int i = 0; i < inputs.size(); i++) {
      Node.Union.Branch branch = union.branches().get(i);
      PlacedTree input = inputs.get(i);
      if (!whole && input.where() != Where.PARTITIONS) {
        // Any key would do. Hashing needs one, even where the branch has no columns.
        Map<Variable, Term> columns = Terms.identity(Terms.variables(branch.values()));
        if (columns.isEmpty()) {
          Terms.assign(columns, Constant.TRUE);
        }
        input =
            Shipping.send(
                input.with(new Node.Project(input.node(), columns)),
                Shipping.hash(List.copyOf(columns.keySet()), false));
      }
      branches.add(new Node.Union.Branch(input.node(), branch.values()));
      outputs.add(input.with(input.node(), union.definitions(branch)));
    }
    Node placed = new Node.Union(union.outputs(), branches);
    PlacedTree first = outputs.getFirst();
    if (whole) {
      return new PlacedTree(placed, Where.ONE_PEER);
    }
    boolean alike =
        outputs.stream()
            .allMatch(
                each -> each.keys().equals(first.keys()) && each.byPrefix() == first.byPrefix());
    return alike ? first.with(placed) : new PlacedTree(placed, Where.PARTITIONS);
  }
}
