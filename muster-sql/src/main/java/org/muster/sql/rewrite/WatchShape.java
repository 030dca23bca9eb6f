package org.muster.sql.rewrite;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.Sets;
import java.time.Instant;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.QueryTree;

/**
 * What a standing question must know of its query, all taken from the bound tree.
 *
 * @param isDated whether the records that it reads depend on {@code now()}
 * @param window empty if it has none, or if that cannot be told
 * @param isObscure whether it may have a narrower window, which cannot be told
 * @param isPerRecord whether any window that has a matching record gives that record's row
 * @param sweepable the lists for which a {@link Sweep} is proved to find all
 * @param unsweepable the other lists whose new entries may have matches in the past
 * @param matched for each list, the positions of the columns that are compared with records
 */
public record WatchShape(
    boolean isDated,
    Optional<Window> window,
    boolean isObscure,
    boolean isPerRecord,
    Set<String> sweepable,
    Set<String> unsweepable,
    ImmutableSetMultimap<String, Integer> matched) {
  public static final WatchShape UNDATED =
      new WatchShape(
          false, Optional.empty(), false, false, Set.of(), Set.of(), ImmutableSetMultimap.of());

  /** The binder binds the query with {@code now()} meaning an instant. */
  public static WatchShape of(Instant asOf, Function<Instant, QueryTree> binder) {
    QueryTree query = binder.apply(asOf);
    QueryTree other = binder.apply(MovingTimes.otherThan(asOf));
    QueryTree simple = Optimizer.simplify(query);
    MovingTimes times = new MovingTimes(asOf, binder);
    QueryTree widened = Optimizer.simplify(Sweep.widened(query, other));
    boolean keepsAWindow =
        MovingTimes.differ(widened, Optimizer.simplify(Sweep.widened(other, query)));
    SweepProof proof = new SweepProof(widened.root());
    Set<String> sweepable = keepsAWindow ? Set.of() : proof.sweepable();
    boolean isCut =
        simple.root().contains(node -> node instanceof Node.Sort sort && !sort.keepsAllRows());
    return new WatchShape(
        times.moves(),
        times.window(),
        times.isObscure(),
        proof.isPerRecord()
            && !keepsAWindow
            && !isCut
            && !times.isObscure()
            && times.window().filter(Window::endsNow).isPresent(),
        sweepable,
        times.moves() ? Set.copyOf(Sets.difference(proof.mayFindRows(), sweepable)) : Set.of(),
        MatchedColumns.in(simple.root()));
  }
}
