package org.muster.lab.simulation.model;

import java.util.ArrayList;
import java.util.List;
import org.muster.core.plan.Exchange;
import org.muster.core.query.Bundle;
import org.muster.core.query.HeavyKey;
import org.muster.core.query.HotKey;
import org.muster.core.query.Layout;
import org.muster.core.query.Precedence;
import org.muster.core.query.Query;

/** Makes a query's batches, and deals them into one block for each partition. */
final class ModelPartitioner {
  private final Query query;
  private final ModelPlan plan;
  private final Layout layout;
  private final List<Bundle.Builder> blocks = new ArrayList<>();

  ModelPartitioner(Query query, ModelPlan plan, Layout layout) {
    this.query = query;
    this.layout = layout;
    this.plan = plan;
    for (int partition = 0; partition < layout.getPartitions(); partition++) {
      blocks.add(Bundle.newBuilder());
    }
  }

  static Parcel parcel(
      Query query, Flow flow, Provenance provenance, Volume volume, long destination) {
    long bytes = flow.bytes(volume, destination != Parcel.UNDEALT);
    return new Parcel(bytes, Precedence.of(query), provenance, volume, destination);
  }

  static List<HeavyKey> heavyKeys(Volume volume) {
    List<HeavyKey> keys = new ArrayList<>();
    for (int key = 0; key < Volume.HOT_KEYS && volume.hot() > 0; key++) {
      keys.add(
          HeavyKey.newBuilder().setHash(hash(key)).setRows(volume.hot() / Volume.HOT_KEYS).build());
    }
    return keys;
  }

  /** Rows that were dealt for two places, or by two layouts, must never meet. */
  static long destination(int partition, Layout layout) {
    return ((long) layout.toByteString().hashCode() << Integer.SIZE) | (partition + 1);
  }

  static boolean isForPartitionZero(long destination) {
    return (int) destination <= 1;
  }

  void deal(int exchange, Provenance provenance, Volume volume) {
    Flow flow = plan.flows().get(exchange);
    Exchange.Distribution distribution = flow.distribution();
    int partitions = distribution == Exchange.Distribution.GATHER ? 1 : blocks.size();
    List<Provenance> shares =
        provenance.deal(partitions, query.getKey() ^ destination(exchange, layout));
    long first = destination(0, layout);
    for (int partition = 0; partition < partitions; partition++) {
      Volume part =
          distribution == Exchange.Distribution.HASH ? hashed(exchange, volume, partition) : volume;
      Parcel parcel = parcel(query, flow, shares.get(partition), part, first + partition);
      blocks.get(partition).addBatches(parcel.toBatch(exchange, 0));
    }
  }

  List<Bundle> blocks() {
    return blocks.stream().map(Bundle.Builder::build).toList();
  }

  private Volume hashed(int exchange, Volume volume, int partition) {
    int partitions = blocks.size();
    long perKey = volume.hot() / Volume.HOT_KEYS;
    long hot = 0;
    for (int key = 0; key < Volume.HOT_KEYS && perKey > 0; key++) {
      hot += hotRowsAt(exchange, hash(key), perKey, partition);
    }
    return new Volume(volume.common() / partitions, volume.rare() / partitions, hot);
  }

  private long hotRowsAt(int exchange, long hash, long rows, int partition) {
    for (HotKey hot : layout.getHotKeysList()) {
      if (hot.getHash() == hash && hot.getExchange() == exchange) {
        return rows / blocks.size();
      }
      if (hot.getHash() == hash
          && query.getPlan().getExchanges(hot.getExchange()).getSpreadAgainst() == exchange) {
        return rows;
      }
    }
    return hash % blocks.size() == partition ? rows : 0;
  }

  private static long hash(int key) {
    return 1_000_003L * (key + 1);
  }
}
