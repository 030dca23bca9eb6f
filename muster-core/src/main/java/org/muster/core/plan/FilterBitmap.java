package org.muster.core.plan;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.Optional;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * A leased filter as it travels: a compressed Bloom filter with one hash function, which is that of
 * the operator {@code BUCKET}.
 */
public final class FilterBitmap {
  /** With a quarter of a million addresses in the filter, 3% of the others seem to be in it. */
  public static final int BUCKETS = 1 << 23;

  /** A site keeps no filter that is larger, since nearly every address would seem to be in it. */
  public static final int MOST_PACKED_BYTES = BUCKETS / Byte.SIZE;

  private FilterBitmap() {}

  public static ByteString pack(BitSet buckets) {
    ByteString.Output packed = ByteString.newOutput();
    try (OutputStream deflating = new DeflaterOutputStream(packed)) {
      deflating.write(buckets.toByteArray());
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return packed.toByteString();
  }

  /** Empty if the bytes are malformed. They may come from any member. */
  public static Optional<BitSet> unpack(ByteString packed) {
    try (InputStream inflating = new InflaterInputStream(packed.newInput())) {
      return Optional.of(BitSet.valueOf(inflating.readNBytes(BUCKETS / Byte.SIZE)));
    } catch (IOException malformed) {
      return Optional.empty();
    }
  }
}
