package org.muster.engine.memory;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.math.LongMath;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Aggregate;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Type;
import org.muster.engine.kernels.KeySort;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.memory.expressions.Interpreter;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.memory.expressions.Scalar;
import org.muster.engine.rows.Bounds;
import org.muster.engine.rows.Fallback;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.operators.Combiner;
import org.muster.engine.rows.operators.KeyTable;
import org.muster.engine.rows.operators.Totals;
import org.muster.engine.rows.ordering.KeyHashes;

/**
 * Runs a {@link Grouping} over a pipeline, in bounded memory. Each row is given the number of its
 * group, and is then added into arrays.
 *
 * <p>If the keys have a {@linkplain GroupKeys#leader leader}, the groups are made one range of its
 * codes at a time, in arrays that are used again and stay in the processor's cache. Otherwise there
 * is one range, from 0 to 1. A range with too many groups is read several times, each time for the
 * keys that have some bits in their hash. But if a key is the source or NULL, two readings do.
 */
final class Aggregation {
  /**
   * Each range costs a search and some cache misses in every segment, so a smaller is no quicker.
   */
  static final int CODES_IN_RANGE = 1 << 17;

  /** A range has fewer codes if their totals would take more. */
  private static final int TOTALS_IN_RANGE_BYTES = 5 << 19;

  private static final int ROWS_IN_RANGE = 1 << 15;
  private static final int ROWS_IN_LISTED_RANGE = 1 << 16;
  private static final long MOST_BYTES = 48 << 20;
  private static final long MOST_BYTES_AHEAD = 256 << 10;

  /** Arrays that one range has made larger than this would only slow down the next. */
  private static final long MOST_REUSED_BYTES = 16 << 20;

  private static final long MOST_IDLE_BYTES = 64 << 10;

  /** Most places of a larger array stay empty, and a hash table takes less room. */
  private static final int MOST_DENSE_VALUES = 1 << 19;

  /** A few groups can fill the heap too, if each has very many measures. */
  private static final int FEWEST_VALUES_TO_SPLIT = 1 << 17;

  private static final int BITS_OF_A_SPLIT = 2;
  private static final int MOST_PARTITION_BITS = 8;

  /** A larger hash table misses the cache so often that a second scan costs less. */
  private static final int MOST_GROUPS_OF_ALL_SOURCES = 1 << 17;

  /** Of some rows, the keys whose hashes end in so many bits of a number. */
  private record Partition(Iterable<Page> rows, int bits, int number, boolean splitsBySource) {
    Partition(Iterable<Page> rows) {
      this(rows, 0, 0, false);
    }

    List<Partition> split(int moreBits) {
      return IntStream.range(0, 1 << moreBits)
          .mapToObj(part -> new Partition(rows, bits + moreBits, number | part << bits, false))
          .toList();
    }
  }

  private final Resources resources;
  private final Pipeline input;
  private final Aggregate aggregate;
  private final Pipeline.Source source;
  private final Pages pages;
  private final GroupKeys keys;

  /** Present if the input can be read by ranges of the first part. */
  private final Optional<RangeReader> ranges;

  private final List<Field> keyFields;
  private final Scalar arguments;
  private final Combiner combiner;
  private final List<Vector> unreadKeys;

  /** Of the parts of the keys, and then of the measures. */
  private final List<Type> types = new ArrayList<>();

  private final Map<Integer, AddressDictionary> dictionaries = new HashMap<>();
  private final List<Expression> outputs = new ArrayList<>();

  /** Whether the memory for a range depends on its rows, and not only on its codes. */
  private final boolean growsWithRows;

  /** The fields of DISTINCT measures that are the address by which the input can be read. */
  private final BitSet distinctSources = new BitSet();

  private final int[] groups = new int[Page.MOST_ROWS];
  private final GroupNumbers.Dense dense = new GroupNumbers.Dense();
  private GroupNumbers.Hashed hashed;

  /** Present if the groups of the last range suited it. */
  private Optional<UsualKeys> usualKeys = Optional.empty();

  private Totals totals;
  private long reservedBytes;
  private long reusedBytes;
  private int partitionBits;
  private boolean hasSplitBySource;

  Aggregation(Pipeline pipeline, Grouping grouping, Resources resources) {

    this.resources = resources;
    source = pipeline.source();
    input = pipeline.project(grouping.columns());
    aggregate = grouping.aggregate();
    List<Type> sourceTypes = input.source().types();
    List<Expression> keyColumns = input.outputs().subList(0, grouping.keyCount());
    pages = Pages.of(input, wantedOrders(input, grouping), resources);
    Interpreter interpreter = pages.interpreter(input, resources);
    keys = new GroupKeys(source, keyColumns, pages, interpreter, resources);

    for (GroupKeys.Part part : keys.parts()) {
      part.dictionary().ifPresent(dictionary -> dictionaries.put(types.size(), dictionary));
      types.add(part.type());
    }
    keyFields = Field.of(CodedSource.asHeld(heldTypes(), keys.texts().keySet()));
    keyColumns.forEach(key -> outputs.add(keys.restored(key)));
    for (Type measure : Iterables.skip(grouping.resultTypes(), keyColumns.size())) {
      outputs.add(Expressions.column(types.size()));
      types.add(measure);
    }

    // The only measures of addresses here are counts, for which their codes will do.
    List<Expression> read = new ArrayList<>();
    for (int column = keyColumns.size(); column < input.outputs().size(); column++) {
      Expression each = input.outputs().get(column);
      read.add(input.source() instanceof CodedSource coded ? coded.identity(each) : each);
    }
    arguments = interpreter.compile(read);
    List<Type> readTypes = new ArrayList<>(Expressions.typesOf(keyColumns, sourceTypes));
    unreadKeys = Rows.empty(Field.of(readTypes)).vectors();
    readTypes.addAll(Expressions.typesOf(read, sourceTypes));
    combiner = Combiner.forTotals(grouping.aggregate(), readTypes).orElseThrow();
    for (Measure measure : grouping.aggregate().getMeasuresList()) {
      if (measure.getDistinct()
          && pages
              .sortedBy()
              .map(Expressions::column)
              .equals(Optional.of(input.outputs().get(measure.getArguments(0))))) {
        distinctSources.set(Field.positions(readTypes, measure.getArgumentsList())[0]);
      }
    }
    boolean anyIsDistinct = false;
    for (Measure measure : grouping.aggregate().getMeasuresList()) {
      anyIsDistinct |= measure.getDistinct();
    }
    growsWithRows = keyFields.size() > 1 || anyIsDistinct;
    ranges =
        keys.leader().isPresent()
            ? Optional.of(pages)
            : keys.eitherLeader()
                .filter(_ -> growsWithRows)
                .flatMap(key -> EitherRanges.of(key, pages, input, resources));
    startAfresh();
  }

  /**
   * The addresses among the keys. But a flood's victim has a million distinct sources, and in their
   * order few need be remembered at a time.
   */
  private static List<Integer> wantedOrders(Pipeline input, Grouping grouping) {
    List<Integer> wanted =
        Subnets.columnsAmong(input.outputs().subList(0, grouping.keyCount()), input.source());
    for (Measure measure : grouping.aggregate().getMeasuresList()) {
      if (measure.getDistinct()
          && input.source() instanceof Pipeline.Stored log
          && !wanted.isEmpty()) {
        Expression counted = input.outputs().get(measure.getArguments(0));
        log.source()
            .filter(column -> counted.equals(Expressions.column(column)))
            .ifPresent(wanted::add);
      }
    }
    return wanted;
  }

  /** Only the first groups are made now, and the rest as they are read. */
  Pipeline result() {
    Grouped grouped = new Grouped(this, resources);
    resources.handover().ifPresentOrElse(grouped::begin, () -> grouped.keep(Page.MOST_ROWS));
    Pipeline.Source made =
        dictionaries.isEmpty()
            ? grouped.heldIfWhole()
            : Pipeline.Encoded.of(types, grouped, dictionaries);
    return new Pipeline(made, List.of(), outputs);
  }

  Optional<GroupsName> name() {
    return GroupsName.of(input, aggregate, new GroupsName.Form(types, outputs, hasRanges()));
  }

  /** By the column of the groups. */
  Map<Integer, AddressDictionary> dictionaries() {
    return dictionaries;
  }

  List<Type> heldTypes() {
    return CodedSource.asHeld(types, dictionaries.keySet());
  }

  boolean hasRanges() {
    return ranges.isPresent();
  }

  /** Whether the groups of some range have come in several runs. */
  boolean hasSplitRanges() {
    return partitionBits > 0;
  }

  /** What {@link #read} reads all the groups with. */
  Optional<RangeReader> ranges() {
    return ranges;
  }

  /** Whether the first part is the very address by which logs are read. */
  boolean isLedByStoredAddress() {
    return readsLogs() && keys.leader().filter(Subnets::areAddresses).isPresent();
  }

  /** What it reads only the groups with that have some codes of such an address. */
  RangeReader rangesOf(CodeSet codes) {
    return ((StoredPages) pages).only(codes, _ -> true);
  }

  /** Present if a column of the result is a measure by which a flood's groups can be left out. */
  Optional<LoneRows> loneRowsFor(int column) {
    return isLedByStoredAddress() && column >= partCount() && column < types.size()
        ? LoneRows.of((StoredPages) pages, input, aggregate.getMeasures(column - partCount()))
        : Optional.empty();
  }

  /** The same groups without their measures. Empty if the logs now have other codes. */
  Optional<Aggregation> ofKeysAlone() {
    return Grouping.of(aggregate.toBuilder().clearMeasures().build(), input.types())
        .map(keysAlone -> new Aggregation(input, keysAlone, resources))
        .filter(other -> other.isLedByStoredAddress() && other.dictionaries.equals(dictionaries));
  }

  /** Whether making a group again costs about as much as keeping it does. */
  boolean isQuick() {
    return isLedByStoredAddress() && !growsWithRows;
  }

  int partCount() {
    return keys.parts().size();
  }

  long mostGroups() {
    long possible = 1;
    for (GroupKeys.Part part : keys.parts()) {
      long values = part.dictionary().map(all -> (long) all.size()).orElse(Long.MAX_VALUE);
      possible = LongMath.saturatedMultiply(possible, values);
    }
    return Math.max(1, Math.min(possible, pages.mostRows()));
  }

  /** Where the last range ends. */
  int end() {
    return hasRanges() ? leadingCodes().size() : 1;
  }

  /** As {@link RangeReader#endOfRange}. */
  int endOfRange(int from, int mostCodes, long mostRows) {
    return hasRanges() ? roundUp(ranges.orElseThrow().endOfRange(from, mostCodes, mostRows)) : 1;
  }

  /** The end of a range of the size that suits this grouping. */
  int endOfRange(int from) {
    if (listsSubnets()) {
      // A subnet with many rows gets a range of its own, of which one row is enough.
      int end = pages.endOfRange(from, CODES_IN_RANGE, ROWS_IN_LISTED_RANGE);
      int start = keys.leader().orElseThrow().roundDown(leadingCodes(), end);
      return start > from ? start : roundUp(end);
    }
    boolean isDense = keyFields.size() == 1 && keys.mayVisit(end());
    boolean isUsual = usualKeys.isPresent() || totals.hashesFewValues();
    int codes =
        Math.clamp(
            Long.highestOneBit(TOTALS_IN_RANGE_BYTES / totals.bytesPerGroup()),
            ROWS_IN_RANGE,
            CODES_IN_RANGE);
    int rows = isUsual ? codes : growsWithRows || !isDense ? ROWS_IN_RANGE : Integer.MAX_VALUE;
    return endOfRange(from, keys.mayVisit(end()) ? codes : end(), rows);
  }

  /**
   * The groups whose first part is from one code to just before another. Each run can be sorted by
   * that part, and is a room that is given, filled anew. A sieve, of a part, spares it other
   * groups.
   */
  Iterator<Rows> read(
      Optional<RangeReader> reader,
      int fromCode,
      int toCode,
      boolean sorted,
      Optional<CodeSieve> sieve,
      Supplier<Rows> rooms) {
    Optional<Scalar> sifted = sieve.flatMap(wanted -> keys.codesOfPart(wanted.column()));
    return new AbstractIterator<>() {
      private final Deque<Partition> partitions = new ArrayDeque<>();
      private final int end = roundUp(toCode);
      private int from;
      private int to = roundUp(fromCode);

      @Override
      protected @Nullable Rows computeNext() {
        while (to < end || !partitions.isEmpty()) {
          if (partitions.isEmpty()) {
            from = to;
            to = Math.min(end, endOfRange(from));
            partitions.addAll(partitionsOf(reader, from, to, sifted.isPresent()));
          }
          Partition next = partitions.pop();
          Rows room = rooms.get();
          Iterator<Page> all = next.rows.iterator();
          Iterator<Page> input =
              sifted.map(codes -> sieve.orElseThrow().sift(all, codes)).orElse(all);
          if (!group(input, from, to, next, sorted, room)) {
            partitions.addAll(next.splitsBySource ? bySource() : next.split(BITS_OF_A_SPLIT));
          } else if (room.size() > 0) {
            return room;
          }
        }
        if (end == end()) {
          freeArrays();
        }
        return endOfData();
      }
    };
  }

  /** What had no room at the last reading is not tried again, unless a sieve leaves less. */
  private List<Partition> partitionsOf(
      Optional<RangeReader> reader, int from, int to, boolean isSifted) {
    if (reader.isPresent()) {
      return List.of(new Partition(() -> reader.get().read(from, to)));
    }
    Partition whole = new Partition(this::readAll, 0, 0, keys.sourceIsNull().isPresent());
    if (isSifted || (partitionBits == 0 && !hasSplitBySource)) {
      return List.of(whole);
    }
    return hasSplitBySource ? bySource() : whole.split(partitionBits);
  }

  /** The groups with a source, by its ranges, and then all those that have NULL in its place. */
  private List<Partition> bySource() {
    hasSplitBySource = true;
    Scalar isNull = keys.sourceIsNull().orElseThrow();
    List<Partition> partitions = new ArrayList<>();
    for (Iterable<Page> range : rangesOfSources()) {
      partitions.add(new Partition(() -> CodeSieve.between(0, 1, range.iterator(), isNull)));
    }
    partitions.add(new Partition(() -> CodeSieve.between(1, 2, readAll(), isNull)));
    return partitions;
  }

  private List<Iterable<Page>> rangesOfSources() {
    int codes = pages.coded().orElseThrow().dictionaryOf(pages.sortedBy().orElseThrow()).size();
    List<Iterable<Page>> ranges = new ArrayList<>();
    for (int next = 0; next < codes; ) {
      int from = next;
      int to = pages.endOfRange(from, codes, ROWS_IN_RANGE);
      ranges.add(() -> pages.read(from, to));
      next = to;
    }
    return ranges;
  }

  /** Whether it only asks which subnets there are, as the proof about a site's own hosts does. */
  private boolean listsSubnets() {
    return types.size() == 1
        && keys.leader().filter(subnets -> !subnets.areAddresses()).isPresent();
  }

  private AddressDictionary leadingCodes() {
    return keys.parts().getFirst().dictionary().orElseThrow();
  }

  private int roundUp(int code) {
    return keys.leader().map(leader -> leader.roundUp(leadingCodes(), code)).orElse(code);
  }

  private int fieldOf(int part) {
    return Field.of(heldTypes().subList(0, part)).size();
  }

  boolean readsLogs() {
    return pages instanceof StoredPages;
  }

  /** Each partition reads all the input again, so the input's own partitions multiply them. */
  private int partitionBitsBelow() {
    return (source instanceof Pipeline.Encoded encoded ? encoded.codes() : source)
            instanceof Grouped below
        ? below.aggregation().partitionBits + below.aggregation().partitionBitsBelow()
        : 0;
  }

  /** The arrays are counted only while a range is made, and a job may have many aggregations. */
  void freeArrays() {
    if (reusedBytes > MOST_IDLE_BYTES) {
      startAfresh();
    }
  }

  private void startAfresh() {
    hashed = new GroupNumbers.Hashed(new KeyTable(keyFields), new KeySort());
    totals = combiner.totals();
    reusedBytes = 0;
  }

  /** Says whether the groups were few enough. However it ends, nothing is left of its rows. */
  private boolean group(
      Iterator<Page> input, int from, int to, Partition partition, boolean sorted, Rows result) {
    boolean isReusable = false;
    try {
      keys.turnTo(from, to);
      GroupNumbers numbers = numbersFor(from, to, partition);
      if (numbers instanceof GroupNumbers.Hashed && hasRanges() && to - from <= CODES_IN_RANGE) {
        hashed.table().expectCodes(from, to);
      }
      if (!makeRoom(numbers, partition)) {
        return false;
      }
      boolean needsOneRow = listsSubnets() && roundUp(from + 1) >= to;
      for (boolean isDone = false; !isDone && input.hasNext(); ) {
        Page page = within(partition, input.next());
        if (!add(page, numbers, partition)) {
          return false;
        }
        isDone = needsOneRow && page.size() > 0;
      }
      result.clear();
      List<Vector> fields = result.vectors();
      List<Vector> keyVectors = new ArrayList<>(fields.subList(0, keyFields.size()));
      keys.texts()
          .keySet()
          .forEach(part -> keyVectors.set(fieldOf(part), new Vector(Field.INTEGER)));
      numbers.drain(sorted, totals, keyVectors, fields.subList(keyFields.size(), fields.size()));
      if (hasRanges() && keyFields.size() > 1 && !(numbers instanceof GroupNumbers.Dense)) {
        usualKeys = UsualKeys.among(new Rows(keyVectors), hashed, usualKeys);
      }
      keys.texts()
          .forEach(
              (part, texts) ->
                  fields.get(fieldOf(part)).appendTexts(keyVectors.get(fieldOf(part)), texts));
      isReusable = reservedBytes <= MOST_REUSED_BYTES;
      return true;
    } finally {
      resources.releaseHeap(reservedBytes);
      reusedBytes = Math.max(reusedBytes, reservedBytes);
      reservedBytes = 0;
      if (!isReusable) {
        startAfresh();
      }
    }
  }

  /** A source is in only one range, so it need be remembered only until that ends. */
  private Iterator<Page> readAll() {
    if (distinctSources.isEmpty()) {
      return pages.read();
    }
    return Iterators.concat(
        Iterators.transform(
            rangesOfSources().iterator(),
            range -> {
              totals.forgetValues(distinctSources::get);
              return range.iterator();
            }));
  }

  private GroupNumbers numbersFor(int from, int to, Partition partition) {
    List<Bounds> bounds = new ArrayList<>();
    keys.parts().forEach(part -> part.bounds().ifPresent(bounds::add));
    if (hasRanges()) {
      bounds.set(0, new Bounds(from, to - 1L, false));
    }
    return bounds.size() == keys.parts().size()
            && GroupNumbers.Dense.countOf(bounds)
                .filter(
                    count ->
                        keys.mayVisit(count)
                            && ((count <= CODES_IN_RANGE
                                    && totals.bytesWithRoomFor(count) <= MOST_BYTES)
                                || (long) count * types.size() <= MOST_DENSE_VALUES))
                .isPresent()
        ? dense.within(bounds)
        : usualKeys.isPresent() && to - from <= CODES_IN_RANGE && partition.bits == 0
            ? usualKeys.get().within(from, to, hashed)
            : hashed;
  }

  private Page within(Partition partition, Page page) {
    if (partition.bits == 0) {
      return page;
    }
    long[] hashes =
        new KeyHashes(Rows.numbers(0, keyFields.size())).of(new Rows(keys.evaluate(page)));
    int[] places = new int[page.size()];
    int count = 0;
    for (int row = 0, mask = (1 << partition.bits) - 1; row < places.length; row++) {
      places[count] = row;
      count += ((int) hashes[row] & mask) == partition.number ? 1 : 0;
    }
    return page.narrowTo(places, count);
  }

  /** Says whether there was room. */
  private boolean add(Page page, GroupNumbers numbers, Partition partition) {
    if (page.size() == 0) {
      return true;
    }
    numbers.number(keys.evaluate(page), page.size(), groups);
    // A hash table knows by itself which groups have rows.
    if (!(numbers instanceof GroupNumbers.Hashed) || types.size() > partCount()) {
      if (!makeRoom(numbers, partition)) {
        return false;
      }
      List<Vector> fields = new ArrayList<>(unreadKeys.size() + types.size());
      for (int i = 0; i < unreadKeys.size(); i++) {
        fields.add(unreadKeys.get(i));
      }
      Scalar.addFields(arguments, page, fields);
      totals.add(groups, page.size(), new Rows(fields));
    }
    return hasRoom(numbers, partition);
  }

  private boolean makeRoom(GroupNumbers numbers, Partition partition) {
    boolean isGranted = hasRoom(numbers, partition);
    if (isGranted) {
      totals.makeRoom(numbers.count());
    }
    return isGranted;
  }

  /** Throws {@link Fallback} if it has none, and a smaller partition would not help. */
  private boolean hasRoom(GroupNumbers numbers, Partition partition) {
    if (partition.splitsBySource
        && numbers instanceof GroupNumbers.Hashed
        && numbers.count() > MOST_GROUPS_OF_ALL_SOURCES) {
      return false;
    }
    long bytes =
        totals.bytesWithRoomFor(numbers.count())
            + numbers.bytes()
            + (long) Long.BYTES * types.size() * numbers.count();
    if (bytes <= reservedBytes) {
      return true;
    }
    boolean maySplit =
        !(numbers instanceof GroupNumbers.Dense)
            && (numbers.count() > Page.MOST_ROWS
                || (long) numbers.count() * types.size() > FEWEST_VALUES_TO_SPLIT)
            && partition.bits + (hasRanges() ? 0 : partitionBitsBelow()) < MOST_PARTITION_BITS;
    // A hash table grows with every page, and reserving takes a lock.
    long ahead = bytes + Math.min(bytes / 4, MOST_BYTES_AHEAD);
    if ((bytes <= MOST_BYTES || !maySplit) && resources.reserveHeap(ahead - reservedBytes, 1)) {
      reservedBytes = ahead;
      return true;
    }
    Fallback.unless(maySplit, Fallback.Reason.HEAP_FULL);
    partitionBits = Math.max(partitionBits, partition.bits + BITS_OF_A_SPLIT);
    return false;
  }
}
