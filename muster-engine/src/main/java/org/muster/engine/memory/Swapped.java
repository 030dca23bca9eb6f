package org.muster.engine.memory;

import com.google.common.collect.Iterators;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Type;
import org.muster.engine.memory.RunPages.Run;

/**
 * Groups whose first column has changed places with another. Both hold codes.
 *
 * @param field the place of that column among the fields
 */
record Swapped(Grouped groups, int column, int field) implements Pipeline.Computed {
  @Override
  public List<Type> types() {
    return groups.types();
  }

  @Override
  public long count() {
    return groups.count();
  }

  @Override
  public boolean isCounted() {
    return groups.isCounted();
  }

  @Override
  public Iterator<Run> runs() {
    return swapped(groups.runs());
  }

  @Override
  public Optional<RunPages.Ranges> ranges() {
    return groups
        .ranges()
        .map(
            ranges ->
                new RunPages.Ranges() {
                  @Override
                  public int column() {
                    return column;
                  }

                  @Override
                  public int endOfRange(int fromCode, int mostCodes, long mostRows) {
                    return ranges.endOfRange(fromCode, mostCodes, mostRows);
                  }

                  @Override
                  public Iterator<Run> runs(int fromCode, int toCode) {
                    return swapped(ranges.runs(fromCode, toCode));
                  }
                });
  }

  private Iterator<Run> swapped(Iterator<Run> runs) {
    return Iterators.transform(
        runs,
        run ->
            new Run(
                (wanted, target, rows, count) ->
                    run.block()
                        .appendTo(
                            wanted == 0 ? field : wanted == field ? 0 : wanted,
                            target,
                            rows,
                            count),
                run.first(),
                run.end()));
  }
}
