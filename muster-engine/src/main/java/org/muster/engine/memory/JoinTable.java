package org.muster.engine.memory;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.muster.core.plan.Expression;
import org.muster.core.runtime.Interruption;
import org.muster.engine.kernels.LaneSort;
import org.muster.engine.kernels.Matching;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.memory.expressions.Scalar;
import org.muster.engine.rows.Fallback;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.HeapPeak;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/**
 * The built side of a join, sorted by its key's number and then by its band's subject. So the
 * matches of each probing row are a range. If the join has {@link JoinRanges}, it holds one of
 * those at a time.
 */
final class JoinTable {
  private final OpenInput built;
  private final OpenInput probing;
  private final Band band;
  private final JoinKeys keys;
  private final Optional<JoinRanges> ranges;
  private final Scalar columns;
  private final Scalar subjectsOf;
  private final Scalar bounds;
  private final HeapPeak room;
  private final Resources resources;
  private final Runnable freeing = this::free;
  private LaneSort sorter = new LaneSort(Interruption::check);
  private final Page somePage;

  private final Rows rows;
  private final Rows unsortedSubjects;
  private final Rows subjects;
  private final Vector numberOfRow = new Vector(Field.INTEGER);
  private final int[] numbers = new int[Page.MOST_ROWS];
  private int[] starts = {};
  private long[][] sortedSubjects = {};
  private boolean isWhole;

  /** False if it matters only whether a key has any row. */
  private final boolean isOrdered;

  /** The built side is the band's. Its own columns are held only if they are to be read. */
  JoinTable(
      OpenInput built,
      OpenInput probing,
      List<HashJoin.Key> equal,
      Band band,
      boolean readsRows,
      Resources resources) {
    this.resources = resources;
    this.built = built;
    this.probing = probing;
    this.band = band;
    isOrdered = readsRows || !band.edges().isEmpty();
    boolean isLeft = band.isOnLeft();
    ranges = JoinRanges.of(equal, built, probing, isLeft);
    List<HashJoin.Key> ordered = new ArrayList<>(equal);
    ordered.sort(Comparator.comparing(key -> probing.dictionaryOf(key.of(!isLeft)).isEmpty()));
    ranges.ifPresent(cut -> Collections.swap(ordered, 0, ordered.indexOf(cut.key())));
    if (ordered.isEmpty()) {
      ordered.add(new HashJoin.Key(Expressions.truth(), Expressions.truth(), true));
    }
    keys = new JoinKeys(built, probing, ordered, isLeft, resources);

    List<Expression> held = readsRows ? built.held() : List.of();
    columns = built.compile(held);
    rows = Rows.empty(Field.of(built.typesOf(held)));
    List<Expression> banded =
        Lists.transform(band.edges(), edge -> built.overSource(edge.subject()));
    subjectsOf = built.compile(banded);
    subjects = Rows.empty(Field.of(built.typesOf(banded)));
    unsortedSubjects = Rows.empty(subjects.fields());
    bounds =
        probing.compile(Lists.transform(band.edges(), edge -> probing.overSource(edge.bound())));
    room = new HeapPeak(resources);
    somePage = probing.newPage();
  }

  OpenInput built() {
    return built;
  }

  OpenInput probing() {
    return probing;
  }

  boolean isLeft() {
    return band.isOnLeft();
  }

  int size() {
    return numberOfRow.size();
  }

  Vector field(int position) {
    return rows.vector(position);
  }

  /** The row at each of the places that matches refer to. */
  int[] order() {
    return sorter.order();
  }

  Optional<JoinRanges> ranges() {
    return ranges;
  }

  /** Holds one part of a range, and gives the probing side's rows of that part. */
  Iterable<Page> build(int fromCode, int toCode, int part, int parts) {
    JoinRanges cut = ranges.orElseThrow();
    fill(keys.within(part, parts, cut.builtRows(fromCode, toCode), true), fromCode, toCode);
    return () -> keys.within(part, parts, cut.probing().read(fromCode, toCode), false);
  }

  void buildWhole() {
    if (!isWhole) {
      fill(built.pages().read(), 0, Integer.MAX_VALUE);
      isWhole = true;
    }
  }

  /** Finds the matches of a page's rows, and gives the page of the candidates. */
  Page match(Page page, Matching matches) {
    Supplier<Page> candidates =
        () ->
            matches.count() == page.size()
                ? page
                : somePage.turnToSome(page, matches.rows(), matches.count());
    keys.find(page, matches, candidates);
    matches.spanKeys(starts);
    Page found = candidates.get();
    if (found.size() > 0) {
      band.narrow(matches, sortedSubjects, new Rows(bounds.evaluate(found)));
    }
    return found;
  }

  /**
   * The steps below the one that failed each try the same table again. If it kept its room, which
   * is no longer counted, every such attempt could add as much again.
   */
  private void fill(Iterator<Page> pages, int fromCode, int toCode) {
    resources.onFallback(freeing);
    try {
      fillAndSort(pages, fromCode, toCode);
    } catch (Fallback failure) {
      free();
      throw failure;
    }
  }

  private void free() {
    List.of(rows, unsortedSubjects, subjects).forEach(each -> each.vectors().forEach(Vector::free));
    numberOfRow.free();
    keys.free();
    sorter = new LaneSort(Interruption::check);
    starts = new int[0];
    sortedSubjects = new long[0][];
    isWhole = false;
    room.shrinkTo(0);
  }

  private void fillAndSort(Iterator<Page> pages, int fromCode, int toCode) {
    keys.clear(fromCode, toCode);
    rows.clear();
    unsortedSubjects.clear();
    numberOfRow.clear();
    while (pages.hasNext()) {
      Page page = pages.next();
      if (size() + page.size() > numberOfRow.values().length) {
        // All the vectors are about to double.
        room.reach(keys.bytes() + 2 * bytesOfRows());
      }
      keys.add(page, numbers);
      Rows banded = new Rows(subjectsOf.evaluate(page));
      JoinKeys.dropNulls(banded.vectors(), numbers);
      numberOfRow.append(numbers, page.size());
      unsortedSubjects.append(banded, 0, page.size());
      rows.append(new Rows(columns.evaluate(page)), 0, page.size());
      room.reach(keys.bytes() + bytesOfRows());
    }
    starts = starts.length <= keys.count() ? new int[keys.count() + keys.count() / 4 + 1] : starts;
    Matching.findStarts(numberOfRow.values(), size(), keys.count(), starts);
    if (!isOrdered) {
      return;
    }
    sorter.sort(lanesOf(HashJoin.concat(List.of(numberOfRow), unsortedSubjects.vectors())), size());
    subjects.clear();
    subjects.append(unsortedSubjects, order(), 0, size());
    sortedSubjects = lanesOf(subjects.vectors());
  }

  /** Sorting takes three times what the numbers do. */
  private long bytesOfRows() {
    return rows.bytes() + 2 * unsortedSubjects.bytes() + 4 * numberOfRow.bytes();
  }

  private static long[][] lanesOf(List<Vector> fields) {
    return Lists.transform(fields, Vector::values).toArray(long[][]::new);
  }
}
