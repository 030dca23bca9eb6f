package org.muster.data.engine.rows;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Plan;
import org.muster.core.query.Batch;
import org.muster.core.query.HotKey;
import org.muster.core.query.Layout;

/** Deals the rows of an exchange to partitions by their keys. Equal input is dealt equally. */
public final class Dealer implements RowSink {
  private static final int EVERY_PARTITION = -1;

  private final int number;
  private final KeyHashes keys;
  private final long[] spreadKeys;
  private final long[] copiedKeys;
  private final List<BatchWriter> writers = new ArrayList<>();
  private int nextInTurn;

  public Dealer(Plan plan, int number, Layout layout) {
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
      writers.add(new BatchWriter(exchange, page, packing));
    }
  }

  @Override
  public void accept(Rows run) {
    int[] order = keys.order(run).rows();
    long[] hashes = keys.of(run);
    int[] destinations = new int[order.length];
    int[] sizes = new int[writers.size()];
    int copies = 0;
    boolean hasHotKeys = spreadKeys.length + copiedKeys.length > 0;
    for (int i = 0; i < order.length; i++) {
      long hash = hashes[order[i]];
      destinations[i] = hasHotKeys ? destination(hash) : KeyHashes.partition(hash, sizes.length);
      if (destinations[i] == EVERY_PARTITION) {
        copies++;
      } else {
        sizes[destinations[i]]++;
      }
    }
    int[][] picks = new int[sizes.length][];
    for (int partition = 0; partition < picks.length; partition++) {
      picks[partition] = new int[sizes[partition] + copies];
      sizes[partition] = 0;
    }
    for (int i = 0; i < order.length; i++) {
      if (destinations[i] == EVERY_PARTITION) {
        for (int partition = 0; partition < picks.length; partition++) {
          picks[partition][sizes[partition]++] = order[i];
        }
      } else {
        picks[destinations[i]][sizes[destinations[i]]++] = order[i];
      }
    }
    for (int partition = 0; partition < picks.length; partition++) {
      writers.get(partition).write(run, picks[partition], sizes[partition]);
    }
    // Slices pack less well than their whole, and all of them are on the heap at once.
    BatchWriter.checkSize(writers.stream().mapToLong(BatchWriter::size).sum() / 3);
  }

  /** One batch for each partition. */
  public List<Batch> finish() {
    return writers.stream().map(writer -> writer.finish(number).build()).toList();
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
