package org.muster.lab.simulation.model;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import org.muster.core.query.Batch;

/**
 * What a model batch holds in place of rows.
 *
 * @param bytes what the real rows would weigh
 * @param order their query's place in the send queues
 * @param destination a hash of the partition and layout that it was dealt for, or {@link #UNDEALT}
 */
record Parcel(long bytes, long order, Provenance provenance, Volume volume, long destination) {
  static final long UNDEALT = 0;

  /** Begins every parcel, so that {@link Ballast} can find it in any message. */
  static final long MARK = 0xF7A1_C3E5_9B8D_D2B4L;

  static final int ABSENT_BYTES_AT = Long.BYTES;
  static final int ORDER_AT = 2 * Long.BYTES;
  static final int LENGTH = 9 * Long.BYTES;

  static Parcel decode(ByteString data) {
    ByteBuffer buffer = data.asReadOnlyByteBuffer();
    buffer.getLong();
    return new Parcel(
        buffer.getLong() + data.size(),
        buffer.getLong(),
        new Provenance(buffer.getLong(), buffer.getLong()),
        new Volume(buffer.getLong(), buffer.getLong(), buffer.getLong()),
        buffer.getLong());
  }

  /** Pads the data towards its weight, up to a limit. It names the rest as absent bytes. */
  Batch.Builder toBatch(int exchange, int mostBytesInMemory) {
    int length = (int) Math.max(LENGTH, Math.min(bytes, mostBytesInMemory));
    ByteBuffer data =
        ByteBuffer.allocate(length)
            .putLong(MARK)
            .putLong(bytes - length)
            .putLong(order)
            .putLong(provenance.checksum())
            .putLong(provenance.count())
            .putLong(volume.common())
            .putLong(volume.rare())
            .putLong(volume.hot())
            .putLong(destination);
    return Batch.newBuilder()
        .setExchange(exchange)
        .setRows(volume.rows())
        .setData(ByteString.copyFrom(data.array()));
  }
}
