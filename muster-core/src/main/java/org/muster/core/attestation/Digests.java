package org.muster.core.attestation;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.List;
import java.util.stream.IntStream;
import org.muster.core.plan.Plan;
import org.muster.core.query.Layout;

/**
 * The digests that link one step of a query to the next.
 *
 * <p>A step signs the sum of the digests of the blocks that it read, and the sum for those that it
 * wrote. Each block is written once and read once, so over a whole answer the two totals are equal.
 * That lets a reader follow the chain from 32 bytes a step, where lists would take kilobytes. The
 * sums show whose signed statements disagree.
 *
 * <p>A forger can find other blocks with the same sum. So a step also signs its <em>basis</em>,
 * which is a hash of the lists themselves, and that is what its checker and the asking peer go by.
 */
public final class Digests {
  public static final int BYTES = 16;

  /** By identity. A root works out the basis of each step of a query, and a plan can be large. */
  private static final LoadingCache<Plan, HashCode> OF_PLAN =
      CacheBuilder.newBuilder()
          .weakKeys()
          .build(CacheLoader.from(plan -> Hashing.sha256().hashBytes(plan.toByteArray())));

  private Digests() {}

  /** Of the block that a producer made under this name for this partition. */
  public static ByteString ofBlock(long name, int partition, ByteString rowsDigest) {
    Hasher hasher = Hashing.sha256().newHasher().putLong(name).putInt(partition);
    return ByteString.copyFrom(
        hasher.putBytes(rowsDigest.toByteArray()).hash().asBytes(), 0, BYTES);
  }

  /** Of a producer's blocks for partitions 0, 1 and so on, given the digests of their rows. */
  public static List<ByteString> ofBlocks(long name, List<ByteString> rowsDigests) {
    return IntStream.range(0, rowsDigests.size())
        .mapToObj(partition -> ofBlock(name, partition, rowsDigests.get(partition)))
        .toList();
  }

  /** Of an answer's rows, which are the last step's only output. */
  public static ByteString ofResult(ByteString rows) {
    Hasher hasher = Hashing.sha256().newHasher();
    rows.asReadOnlyByteBufferList().forEach(hasher::putBytes);
    return ByteString.copyFrom(hasher.hash().asBytes(), 0, BYTES);
  }

  /**
   * Of all that decides a step's result, and of that result. With the plan in it, an asker cannot
   * set honest members against each other by signing two plans under one key.
   */
  public static ByteString ofBasis(
      Plan plan, Layout layout, List<ByteString> inputs, List<ByteString> outputs) {
    Hasher hasher = Hashing.sha256().newHasher();
    hasher.putBytes(OF_PLAN.getUnchecked(plan).asBytes());
    hasher.putInt(layout.getPartitions()).putInt(layout.getHotKeysCount());
    layout.getHotKeysList().forEach(key -> hasher.putInt(key.getExchange()).putLong(key.getHash()));
    for (List<ByteString> digests : List.of(inputs, outputs)) {
      hasher.putInt(digests.size());
      digests.forEach(digest -> hasher.putInt(digest.size()).putBytes(digest.toByteArray()));
    }
    return ByteString.copyFrom(hasher.hash().asBytes(), 0, BYTES);
  }

  /** Modulo 2 to the 128th power. */
  public static ByteString sum(Iterable<ByteString> digests) {
    // The leading one keeps the leading zeros of the sum in the array.
    BigInteger sum = BigInteger.ONE.shiftLeft(2 * Byte.SIZE * BYTES);
    for (ByteString digest : digests) {
      sum = sum.add(new BigInteger(1, digest.toByteArray()));
    }
    byte[] bytes = sum.toByteArray();
    return ByteString.copyFrom(bytes, bytes.length - BYTES, BYTES);
  }
}
