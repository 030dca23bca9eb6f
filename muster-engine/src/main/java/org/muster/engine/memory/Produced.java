package org.muster.engine.memory;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import org.muster.core.plan.Type;

/**
 * The result of a join or a window. Its rows are made as they are read, so an aggregate over them
 * takes no room for them. A run is overwritten by the next, and a reading ends the one before it.
 */
final class Produced implements Pipeline.Computed {
  private final List<Type> types;
  private final long mostRows;
  private final Iterable<RunPages.Run> runs;
  private final Optional<RunPages.Ranges> ranges;
  private final IntFunction<Optional<RunPages.Ranges>> otherRanges;
  private final Resources resources;
  private Optional<Pipeline.Held> kept = Optional.empty();

  private Produced(
      List<Type> types,
      long mostRows,
      Iterable<RunPages.Run> runs,
      Optional<RunPages.Ranges> ranges,
      IntFunction<Optional<RunPages.Ranges>> otherRanges,
      Resources resources) {
    this.otherRanges = otherRanges;
    this.types = types;
    this.mostRows = mostRows;
    this.runs = runs;
    this.ranges = ranges;
    this.resources = resources;
  }

  /** The runs have a code in each column that has a dictionary. */
  static Pipeline of(
      List<Type> columns,
      Map<Integer, AddressDictionary> dictionaries,
      long mostRows,
      Iterable<RunPages.Run> runs,
      Optional<RunPages.Ranges> ranges,
      Resources resources) {
    return of(columns, dictionaries, mostRows, runs, ranges, _ -> Optional.empty(), resources);
  }

  /** The same, with a function that may arrange for ranges of any column. */
  static Pipeline of(
      List<Type> columns,
      Map<Integer, AddressDictionary> dictionaries,
      long mostRows,
      Iterable<RunPages.Run> runs,
      Optional<RunPages.Ranges> ranges,
      IntFunction<Optional<RunPages.Ranges>> otherRanges,
      Resources resources) {
    List<Type> held = CodedSource.asHeld(columns, dictionaries.keySet());
    return Pipeline.of(
        Pipeline.Encoded.of(
            columns,
            new Produced(held, mostRows, runs, ranges, otherRanges, resources),
            dictionaries));
  }

  /** Makes the rows once for all later readings, or throws {@link Fallback}. */
  void keep() {
    if (kept.isEmpty()) {
      resources.onFallback(() -> kept = Optional.empty());
      kept = Optional.of(new InMemoryEngine(resources).hold(Pipeline.of(this)));
    }
  }

  @Override
  public List<Type> types() {
    return types;
  }

  @Override
  public long count() {
    return kept.map(Pipeline.Held::count).orElse(mostRows);
  }

  @Override
  public boolean isCounted() {
    return kept.isPresent();
  }

  @Override
  public Iterator<RunPages.Run> runs() {
    return kept.map(Pipeline.Held::runs).orElseGet(runs::iterator);
  }

  @Override
  public Optional<RunPages.Ranges> ranges() {
    return ranges.filter(_ -> kept.isEmpty());
  }

  @Override
  public Optional<Pipeline.Computed> inOrderOf(int column) {
    return Optional.of(column)
        .filter(_ -> kept.isEmpty())
        .flatMap(otherRanges::apply)
        .map(
            other ->
                new Produced(types, mostRows, runs, Optional.of(other), otherRanges, resources));
  }
}
