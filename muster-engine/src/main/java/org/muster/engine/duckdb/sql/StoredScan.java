package org.muster.engine.duckdb.sql;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toSet;
import static org.muster.engine.rows.QueryException.checkPlan;

import com.google.common.collect.ImmutableListMultimap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Call;
import org.muster.core.plan.Column;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Scan;
import org.muster.core.plan.Table;
import org.muster.core.plan.Type;
import org.muster.core.schema.IpNetwork;
import org.muster.core.schema.Schema;
import org.muster.core.schema.TableDefinition;
import org.muster.store.segments.Period;
import org.muster.store.segments.Restriction;
import org.muster.store.segments.Summary;

/**
 * Renders a {@link ScanChain}. Bounds on the time, and one test of addresses against constants or
 * sets, become a {@link Restriction}, by which the store reads little.
 *
 * <p>At a site that masks its own hosts, the plan is given only masked columns. The constants of
 * that test are therefore turned back into the addresses that were logged. The test must then pass
 * <em>exactly</em> the rows that it would pass on the masked columns. Otherwise a second condition
 * that fails the query would show which stored addresses had got that far.
 */
final class StoredScan {
  /** Longer lists are searched in a set, which costs a call from DuckDB to Java. */
  private static final int MOST_PLAIN_NETWORKS = 4;

  private static final Type BIGINT = Value.typeOf(Type.Kind.BIGINT);
  private static final Type TIMESTAMP = Value.typeOf(Type.Kind.TIMESTAMP);
  private static final Set<Type.Kind> WHOLE_NUMBERS = Set.of(Type.Kind.INTEGER, Type.Kind.BIGINT);

  private final ScanChain chain;
  private final Scan scan;
  private final Leaves leaves;
  private final List<Expression> conditions = new ArrayList<>();
  private Period period = Period.ALWAYS;

  /** In the addresses that were logged. */
  private @Nullable SoughtAddresses sought;

  /** The same, as the plan sees the addresses. */
  private @Nullable SoughtAddresses soughtAsShown;

  private StoredScan(ScanChain chain, Leaves leaves) {
    this.chain = chain;
    scan = chain.scan();
    this.leaves = leaves;
  }

  /**
   * Matches what a {@link ScanChain} does.
   *
   * @param wantedAbove lets the scan leave out rows that nothing above it needs
   */
  static Optional<StoredScan> match(
      Relation relation, Optional<SoughtAddresses> wantedAbove, Leaves leaves) {
    Optional<StoredScan> matched =
        ScanChain.match(relation, leaves).map(chain -> new StoredScan(chain, leaves));
    matched.ifPresent(scan -> scan.restrict(wantedAbove));
    return matched;
  }

  private void restrict(Optional<SoughtAddresses> wantedAbove) {
    chain.conditions().forEach(this::add);
    if (definition().endpoints().isPresent()) {
      List<Integer> outputs = chain.outputs();
      chooseAddresses(
          wantedAbove.flatMap(
              above -> above.renumbered(at -> at < outputs.size() ? outputs.get(at) : -1)));
    }
  }

  ScanChain chain() {
    return chain;
  }

  TableDefinition definition() {
    return Schema.definition(table());
  }

  /** The name of the column of times, if there is one. */
  Set<String> time() {
    return definition().time().map(Set::of).orElse(Set.of());
  }

  private Table table() {
    return scan.getTable();
  }

  /** How many columns the chain has. */
  int width() {
    return scan.getColumnsCount() + chain.searches().size();
  }

  /** The column of the common schema at this position of the scan. */
  Column column(int position) {
    List<Column> all = Schema.columns(table());
    checkPlan(position >= 0 && position < scan.getColumnsCount(), "no such column");
    int number = scan.getColumns(position);
    checkPlan(number >= 0 && number < all.size(), "no such column");
    return all.get(number);
  }

  /** The conditions that are tested on the rows that the store gives. */
  List<Expression> conditions() {
    return conditions;
  }

  /** The names of the columns whose addresses the store tests. */
  Set<String> soughtColumns() {
    return sought == null
        ? Set.of()
        : sought.networks().keySet().stream().map(at -> column(at).getName()).collect(toSet());
  }

  /** Whether the store looks for one single address, as the source or as the destination. */
  boolean seeksOneAddressOnBothSides() {
    return sought != null
        && soughtColumns().size() == 2
        && sought.networks().values().stream().distinct().limit(2).count() == 1
        && sought.networks().values().stream().allMatch(one -> one.bits() == one.address().width());
  }

  /** Whether the store tests that address for just what the search does. */
  boolean seeks(ScanChain.Search search) {
    return soughtAsShown != null
        && leaves
            .networksIn(search.set())
            .equals(Optional.of(soughtAsShown.networks().get(search.address())));
  }

  Select render() {
    Select rows = render(Optional.empty(), Set.of());
    return rows.with(rows.columns(chain.outputs()));
  }

  /**
   * Gives all the chain's columns. With a summary, two more follow: how many records a row stands
   * for, and the time of the latest.
   *
   * @param unmasked the positions of columns that the caller will mask itself
   */
  Select render(Optional<Summary> summary, Set<Integer> unmasked) {
    List<Type> types =
        new ArrayList<>(Schema.ingestedColumns(table()).stream().map(Column::getType).toList());
    int stored = types.size();
    // The batch's number lies between the stored columns and those two.
    summary.ifPresent(_ -> types.addAll(List.of(BIGINT, BIGINT, TIMESTAMP)));
    Restriction wanted = new Restriction(period, addressTests());
    Select all = leaves.names().alias(leaves.home().logs().rows(table(), summary, wanted), types);
    Map<Boolean, List<Expression>> byPushed =
        conditions.stream()
            .collect(partitioningBy(each -> PushedConditions.allows(each, this::isStoredNumber)));
    List<Value> atScan = columnsOf(all, unmasked);
    Select pushed = all;
    for (Expression condition : requireNonNull(byPushed.get(true))) {
      pushed = pushed.where(Operators.render(condition, atScan, leaves).sql());
    }
    // No other condition gets past this fence, whether it is of this scan or from further up.
    Select read = leaves.names().fenced(pushed);
    List<Value> columns = columnsOf(read, unmasked);
    summary.ifPresent(_ -> columns.addAll(read.columns(List.of(stored + 1, stored + 2))));
    List<Expression> others = requireNonNull(byPushed.get(false));
    if (others.isEmpty()) {
      return read.with(columns);
    }
    Select rows = leaves.names().plain(read.with(columns));
    return rows.where(
        PushedConditions.opaque(
            Operators.render(others, rows.columns(), leaves).stream().map(Value::sql).toList()));
  }

  /** The chain's columns, given those of the store. */
  private List<Value> columnsOf(Select stored, Set<Integer> unmasked) {
    List<Value> columns = new ArrayList<>();
    for (int position = 0; position < scan.getColumnsCount(); position++) {
      Column column = column(position);
      int number = scan.getColumns(position);
      Value value = number == 0 ? leaves.siteName() : stored.column(number - 1);
      columns.add(unmasked.contains(position) ? value : leaves.shown(column, value));
    }
    for (ScanChain.Search search : chain.searches()) {
      Column address = column(search.address());
      Value logged = stored.column(scan.getColumns(search.address()) - 1);
      columns.add(Searches.mark(search.set(), leaves.shown(address, logged)));
    }
    return columns;
  }

  private boolean isStoredNumber(int position) {
    return position < scan.getColumnsCount()
        && WHOLE_NUMBERS.contains(column(position).getType().getKind());
  }

  private void add(Expression condition) {
    Call call = condition.getCall();
    if (condition.hasCall() && call.getOperator() == Call.Operator.AND) {
      call.getArgumentsList().forEach(this::add);
    } else {
      ScanPeriods.passedBy(call, scan)
          .ifPresentOrElse(
              bound -> period = period.intersect(bound), () -> conditions.add(condition));
    }
  }

  /** Takes the narrowest test. The store applies it exactly, so it need not be repeated. */
  private void chooseAddresses(Optional<SoughtAddresses> wantedAbove) {
    record Candidate(
        SoughtAddresses shown, SoughtAddresses logged, @Nullable Expression replaces) {}
    List<Candidate> candidates = new ArrayList<>();
    BiConsumer<SoughtAddresses, @Nullable Expression> offer =
        (shown, replaces) ->
            asLogged(shown)
                .ifPresent(logged -> candidates.add(new Candidate(shown, logged, replaces)));
    for (Expression condition : conditions) {
      SoughtAddresses.of(condition, this::demandOfMark)
          .ifPresent(own -> offer.accept(own, own.exact() ? condition : null));
    }
    wantedAbove.ifPresent(above -> offer.accept(above, null));
    candidates.stream()
        .min(Comparator.comparing(Candidate::logged, SoughtAddresses.BY_BREADTH))
        .ifPresent(
            chosen -> {
              sought = chosen.logged();
              soughtAsShown = chosen.shown();
              conditions.remove(chosen.replaces());
            });
  }

  private Optional<SoughtAddresses> demandOfMark(int column) {
    return chain
        .searchAt(column)
        .flatMap(
            search ->
                leaves
                    .networksIn(search.set())
                    .map(all -> SoughtAddresses.in(search.address(), all)));
  }

  private Optional<SoughtAddresses> asLogged(SoughtAddresses shown) {
    ImmutableListMultimap.Builder<Integer, IpNetwork> logged = ImmutableListMultimap.builder();
    for (var entry : shown.networks().entries()) {
      Optional<List<IpNetwork>> networks = leaves.home().pseudonyms().loggedAs(entry.getValue());
      if (networks.isEmpty() || !isEndpoint(column(entry.getKey()).getName())) {
        return Optional.empty();
      }
      logged.putAll(entry.getKey(), networks.get());
    }
    return Optional.of(new SoughtAddresses(logged.build(), shown.exact()));
  }

  private boolean isEndpoint(String column) {
    return column.equals(endpoints().source()) || column.equals(endpoints().destination());
  }

  private TableDefinition.Endpoints endpoints() {
    return definition().endpoints().orElseThrow();
  }

  private Restriction.@Nullable Addresses addressTests() {
    return sought == null
        ? null
        : new Restriction.Addresses(
            test(sought, endpoints().source()),
            test(sought, endpoints().destination()),
            seeksOneAddressOnBothSides(),
            sought.networks().values());
  }

  private @Nullable String test(SoughtAddresses addresses, String name) {
    List<IpNetwork> networks =
        addresses.networks().keySet().stream()
            .filter(position -> column(position).getName().equals(name))
            .flatMap(position -> addresses.networks().get(position).stream())
            .toList();
    if (networks.size() > MOST_PLAIN_NETWORKS) {
      return "listed(%d, %2$s_family, %2$s_high, %2$s_low)"
          .formatted(leaves.home().logs().addNetworkSet(networks), name);
    }
    return networks.isEmpty()
        ? null
        : networks.stream()
            .map(network -> AddressSql.storedIn(name, network))
            .collect(joining(" OR ", "(", ")"));
  }
}
