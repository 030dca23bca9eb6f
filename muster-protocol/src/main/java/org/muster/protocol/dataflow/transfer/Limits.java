package org.muster.protocol.dataflow.transfer;

/**
 * The sizes at which the dataflow divides its work. The simulator makes them tiny, so that its few
 * bytes are chunked, spilled and split as gigabytes would be.
 *
 * @param chunkBytes the most rows in one message
 * @param sealBytes an aggregator merges its contributions once it has this much
 * @param groupBytes a group of sites that would send more is split over several aggregators
 * @param heapBytes rows that have come in are spilled to disk beyond this, and so are rows that
 *     wait to go out. It is also the capacity of each budget for answers
 */
public record Limits(int chunkBytes, long sealBytes, long groupBytes, long heapBytes) {
  public static Limits forHeap(long heapBytes) {
    return new Limits(1 << 20, 12 << 20, 32 << 20, heapBytes / 10);
  }
}
