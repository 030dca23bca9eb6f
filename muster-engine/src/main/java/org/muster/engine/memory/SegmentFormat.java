package org.muster.engine.memory;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How one table's rows lie in a {@link Segment}. Each number here is the place of a vector.
 *
 * @param sortedBy the address by which rows are sorted
 */
record SegmentFormat(
    Optional<Integer> time,
    Optional<Integer> sortedBy,
    Map<Integer, AddressDictionary> addresses,
    Map<Integer, TextDictionary> texts) {
  static SegmentFormat of(Pipeline.Stored table) {
    Map<Integer, AddressDictionary> addresses = new HashMap<>();
    IntStream.range(0, table.columns().size())
        .filter(table::isAddress)
        .forEach(column -> addresses.put(table.vectorOf(column), AddressDictionary.EMPTY));
    Map<Integer, TextDictionary> texts = new HashMap<>();
    table.codedTexts().forEach(column -> texts.put(table.vectorOf(column), new TextDictionary()));
    return new SegmentFormat(
        table.time().map(table::vectorOf), table.source().map(table::vectorOf), addresses, texts);
  }

  SegmentFormat with(
      Map<Integer, AddressDictionary> otherAddresses, Map<Integer, TextDictionary> otherTexts) {
    return new SegmentFormat(time, sortedBy, otherAddresses, otherTexts);
  }

  SegmentFormat resortedBy(int place) {
    return new SegmentFormat(time, Optional.of(place), addresses, texts);
  }

  /** The address by which rows are not sorted, if they have two. */
  Optional<Integer> otherAddress() {
    return sortedBy.flatMap(
        first -> addresses.keySet().stream().filter(place -> !place.equals(first)).findFirst());
  }

  AddressDictionary dictionaryAt(int place) {
    return requireNonNull(addresses.get(place));
  }

  TextDictionary textsAt(int place) {
    return requireNonNull(texts.get(place));
  }

  boolean isAddress(int place) {
    return addresses.containsKey(place);
  }

  /** By the place of each vector of addresses, the code of each serial number. */
  int[] @Nullable [] codesOfSerials() {
    int[] @Nullable [] codes =
        new int[addresses.isEmpty() ? 0 : Collections.max(addresses.keySet()) + 1][];
    addresses.forEach((place, dictionary) -> codes[place] = dictionary.codesOfSerials());
    return codes;
  }
}
