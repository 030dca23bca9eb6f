package org.muster.engine.rows.packing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Plan;
import org.muster.core.query.Batch;
import org.muster.core.query.HotKey;
import org.muster.core.query.Layout;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rows.RowSink;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.ordering.KeyHashes;
import org.muster.engine.rows.ordering.RowOrder;

/** Deals the rows of an exchange to partitions by their keys. Equal input is dealt equally. */
public final class HashPartitioner implements RowSink {
  private static final int EVERY_PARTITION = -1;

  private final int number;
  private final KeyHashes keys;
  private final long[] spreadKeys;
  private final long[] copiedKeys;
  private final List<BatchWriter> writers = new ArrayList<>();
  private int[] destinations = {};
  private int[] picks = {};
  private int nextInTurn;

  public HashPartitioner(Plan plan, int number, Layout layout, OutputBudget budget) {
    this.number = number;
    Exchange exchange = plan.getExchanges(number);
    keys = new KeyHashes(exchange);
    List<Long> spread = new ArrayList<>();
    List<Long> copied = new ArrayList<>();
    for (HotKey hot : layout.getHotKeysList()) {
      QueryException.checkPlan(
          hot.getExchange() >= 0
              && hot.getExchange() < plan.getExchangesCount()
              && plan.getExchanges(hot.getExchange()).hasSpreadAgainst(),
          "a hot key of an exchange that cannot be spread");
      if (hot.getExchange() == number) {
        spread.add(hot.getHash());
      }
      if (plan.getExchanges(hot.getExchange()).getSpreadAgainst() == number) {
        copied.add(hot.getHash());
      }
    }
    QueryException.checkPlan(
        spread.stream().noneMatch(copied::contains), "a key is spread on both sides of a join");
    spreadKeys = spread.stream().mapToLong(Long::longValue).sorted().toArray();
    copiedKeys = copied.stream().mapToLong(Long::longValue).sorted().toArray();
    Rows page = Rows.empty(Field.of(exchange.getTypesList()));
    NumberPacking packing = new NumberPacking();
    for (int partition = 0; partition < layout.getPartitions(); partition++) {
      writers.add(new BatchWriter(exchange, page, packing, budget));
    }
  }

  @Override
  public void accept(Rows run) {
    RowOrder sorted = keys.order(run);
    int[] order = sorted.wasSorted() ? null : sorted.rows();
    int[] starts = findDestinations(keys.of(run), order, run.size());
    pick(order, run.size(), starts.clone());
    for (int partition = 0; partition < writers.size(); partition++) {
      writers.get(partition).write(run, picks, starts[partition], starts[partition + 1]);
    }
  }

  /** One batch for each partition. */
  public List<Batch> finish() {
    return writers.stream().map(writer -> writer.finish(number).build()).toList();
  }

  /** Gives where each partition's rows will start among the picks, and where the last end. */
  private int[] findDestinations(long[] hashes, int @Nullable [] order, int count) {
    destinations = atLeast(destinations, count);
    int[] found = destinations;
    int partitions = writers.size();
    boolean hasHotKeys = spreadKeys.length + copiedKeys.length > 0;
    // The first counts the rows for every partition.
    int[] starts = new int[partitions + 1];
    for (int i = 0; i < count; i++) {
      long hash = hashes[order == null ? i : order[i]];
      int destination = hasHotKeys ? destination(hash) : KeyHashes.partition(hash, partitions);
      found[i] = destination;
      starts[destination - EVERY_PARTITION]++;
    }
    int copies = starts[0];
    starts[0] = 0;
    for (int partition = 0; partition < partitions; partition++) {
      starts[partition + 1] = Math.addExact(starts[partition], starts[partition + 1] + copies);
    }
    return starts;
  }

  private void pick(int @Nullable [] order, int count, int[] next) {
    picks = atLeast(picks, next[writers.size()]);
    int[] picked = picks;
    int[] found = destinations;
    for (int i = 0; i < count; i++) {
      int row = order == null ? i : order[i];
      if (found[i] == EVERY_PARTITION) {
        for (int partition = 0; partition < writers.size(); partition++) {
          picked[next[partition]++] = row;
        }
      } else {
        picked[next[found[i]]++] = row;
      }
    }
  }

  private static int[] atLeast(int[] room, int length) {
    return room.length < length ? new int[length + length / 4] : room;
  }

  private int destination(long hash) {
    if (Arrays.binarySearch(copiedKeys, hash) >= 0) {
      return EVERY_PARTITION;
    }
    if (Arrays.binarySearch(spreadKeys, hash) >= 0) {
      nextInTurn = (nextInTurn + 1) % writers.size();
      return nextInTurn;
    }
    return KeyHashes.partition(hash, writers.size());
  }
}
