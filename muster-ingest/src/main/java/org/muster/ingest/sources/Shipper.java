package org.muster.ingest.sources;

import java.util.List;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.SenderMemory;

/**
 * What lasts from batch to batch, for the holder of one token and one format.
 *
 * @param status all shippers of the format share it
 */
public record Shipper(String name, LogFormat format, SourceStatus status, SenderMemory memory) {
  /** Names the batches that it sends under one idempotency key. Stores keep hashes of this. */
  public String under(String key) {
    return List.of(name, format, key).toString();
  }
}
