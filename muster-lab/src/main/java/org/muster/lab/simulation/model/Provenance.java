package org.muster.lab.simulation.model;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.muster.core.query.CoveredSite;

/**
 * What some rows were made of, in two numbers.
 *
 * <p>A contribution starts with a hash of its query, site and snapshot. Merging adds. Dealing rows
 * to partitions splits the numbers into shares that look random, and that add up again only if
 * every share is counted once. The same rows and layout give the same shares, as a checker needs.
 * So the last stage's sum equals the sum over the manifest unless something was dropped, doubled,
 * or taken from two attempts.
 *
 * @param count how many contributions went in; it only makes a failure easier to read
 */
public record Provenance(long checksum, long count) {
  static final Provenance NOTHING = new Provenance(0, 0);

  static Provenance of(String sql, CoveredSite snapshot, int exchange) {
    long hash =
        Hashing.farmHashFingerprint64()
            .newHasher()
            .putUnencodedChars(sql)
            .putUnencodedChars(snapshot.getSite())
            .putBytes(snapshot.getSnapshot().asReadOnlyByteBuffer())
            .putInt(exchange)
            .hash()
            .asLong();
    return new Provenance(hash, 1);
  }

  Provenance plus(Provenance other) {
    return new Provenance(checksum + other.checksum, count + other.count);
  }

  /** Marks the passage through a stage, so that skipping one shows. Sums survive it. */
  Provenance through(int exchange) {
    return new Provenance(checksum * (2 * exchange + 3), count);
  }

  List<Provenance> deal(int shares, long seed) {
    RandomGenerator random = new SplittableRandom(checksum ^ seed);
    List<Provenance> dealt = new ArrayList<>(shares);
    Provenance rest = this;
    for (int i = 1; i < shares; i++) {
      Provenance share = new Provenance(random.nextLong(), count / shares);
      rest = new Provenance(rest.checksum - share.checksum, rest.count - share.count);
      dealt.add(share);
    }
    dealt.add(rest);
    return dealt;
  }

  /** As an answer's rows. */
  ByteString toJson() {
    return ByteString.copyFromUtf8("[[" + checksum + "," + count + "]]");
  }
}
