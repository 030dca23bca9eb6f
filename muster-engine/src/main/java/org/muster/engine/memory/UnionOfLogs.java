package org.muster.engine.memory;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Type;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.memory.expressions.Scalar;
import org.muster.engine.rows.Heap;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/** A union of scans of the logs. It holds no rows, and its addresses stay codes. */
final class UnionOfLogs {
  private UnionOfLogs() {}

  /** Empty unless every input reads the logs, and has only plain columns for addresses. */
  static Optional<Pipeline> of(List<Pipeline> inputs, List<Type> nullable, Resources resources) {
    if (nullable.isEmpty()
        || !inputs.stream().allMatch(each -> each.readsLogs() && OpenInput.canKeepCodes(each))) {
      return Optional.empty();
    }
    List<OpenInput> scans =
        inputs.stream().map(each -> new OpenInput(each, false, List.of(), resources)).toList();
    long mostRows = scans.stream().mapToLong(scan -> scan.pages().mostRows()).sum();
    List<Type> types = new ArrayList<>(nullable);
    Map<Integer, SharedCodes> shared = sharedCodes(scans, mostRows, resources);
    Map<Integer, AddressDictionary> dictionaries = new HashMap<>();
    shared.forEach(
        (column, codes) -> {
          dictionaries.put(column, codes.dictionary());
          types.set(column, inputs.getFirst().types().get(column));
        });
    List<Iterable<RunPages.Run>> runs =
        scans.stream()
            .<Iterable<RunPages.Run>>map(
                scan -> {
                  Function<Page, RunPages.Run> toRun = converterOf(scan, shared);
                  return () -> Iterators.transform(scan.pages().read(), toRun::apply);
                })
            .toList();
    return Optional.of(
        Produced.of(
            types,
            dictionaries,
            mostRows,
            Iterables.concat(runs),
            Optional.empty(),
            column -> ranges(column, inputs, scans, shared, resources),
            resources));
  }

  /** Present if every input can be read in the order of the column. */
  private static Optional<RunPages.Ranges> ranges(
      int column,
      List<Pipeline> inputs,
      List<OpenInput> scans,
      Map<Integer, SharedCodes> shared,
      Resources resources) {
    Expression address = Expressions.column(column);
    AddressDictionary all = Objects.requireNonNull(shared.get(column)).dictionary();
    List<SharedRanges> readers = new ArrayList<>();
    List<Function<Page, RunPages.Run>> converters = new ArrayList<>();
    for (int input = 0; input < inputs.size(); input++) {
      OpenInput known = scans.get(input);
      OpenInput sorted = new OpenInput(inputs.get(input), false, List.of(address), resources);
      Optional<SharedRanges> reader =
          SharedRanges.of(
              sorted.pages(),
              known.overSource(address).getColumn(),
              known.dictionaryOf(address).orElseThrow(),
              all);
      // A batch may have come meanwhile, and given the addresses other codes.
      if (reader.isEmpty()
          || !sorted
              .pages()
              .coded()
              .orElseThrow()
              .hasCodesOf(known.pages().coded().orElseThrow())) {
        return Optional.empty();
      }
      readers.add(reader.get());
      converters.add(converterOf(sorted, shared));
    }
    return Optional.of(
        new RunPages.Ranges() {
          @Override
          public int column() {
            return column;
          }

          @Override
          public int endOfRange(int fromCode, int mostCodes, long mostRows) {
            return SharedRanges.endOfRange(readers, fromCode, mostCodes, mostRows);
          }

          @Override
          public Iterator<RunPages.Run> runs(int fromCode, int toCode) {
            return OpenInput.inSteps(
                0,
                readers.size(),
                input -> input + 1,
                (input, _) ->
                    Iterators.transform(
                        readers.get(input).read(fromCode, toCode), converters.get(input)::apply));
          }
        });
  }

  /** For every column of addresses, or for none. */
  private static Map<Integer, SharedCodes> sharedCodes(
      List<OpenInput> scans, long mostRows, Heap heap) {
    Map<Integer, SharedCodes> shared = new HashMap<>();
    SharedCodes.Maker maker = new SharedCodes.Maker(mostRows, heap);
    for (int column = 0; column < scans.getFirst().held().size(); column++) {
      Expression address = Expressions.column(column);
      List<AddressDictionary> own =
          scans.stream().flatMap(scan -> scan.dictionaryOf(address).stream()).toList();
      if (!own.isEmpty()) {
        Optional<SharedCodes> codes = maker.of(own);
        if (codes.isEmpty()) {
          return Map.of();
        }
        shared.put(column, codes.get());
      }
    }
    return shared;
  }

  private static Function<Page, RunPages.Run> converterOf(
      OpenInput scan, Map<Integer, SharedCodes> shared) {
    List<Scalar> columns = new ArrayList<>();
    for (Expression column : Expressions.columns(scan.held().size())) {
      SharedCodes codes = shared.get(column.getColumn());
      columns.add(
          codes == null
              ? scan.compile(List.of(scan.overSource(column)))
              : codes.translated(
                  scan.compile(List.of(scan.coded(column))),
                  scan.dictionaryOf(column).orElseThrow()));
    }
    return page -> {
      List<Vector> fields = new ArrayList<>();
      columns.forEach(column -> Scalar.addFields(column, page, fields));
      return RunPages.Run.of(new Rows(fields));
    };
  }
}
