package org.muster.runtime.files;

import com.google.common.hash.Hashing;
import com.google.common.math.IntMath;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The format of a file that is overwritten in place. Each half of it is a slot for one version:
 *
 * <pre>magic (4 bytes), CRC32C of the rest (4), number (8), length (4), content</pre>
 *
 * <p>Even numbers go into the first slot, and odd ones into the second. So a write that is torn
 * leaves the version before it whole. The slots share no page. The checksum also covers the slot's
 * size, so that a file which was cut in half is not taken for a smaller, older one.
 */
final class Slots {
  /** Its first byte is 0, with which no protocol buffer begins. */
  private static final int MAGIC = 0x00534c54;

  private static final int CHECKED_FROM = 8;
  private static final int HEADER_BYTES = 20;
  private static final int PAGE_BYTES = 4_096;

  record Version(long number, ByteString content) {
    boolean fitsIn(long fileBytes) {
      return HEADER_BYTES + content.size() <= fileBytes / 2;
    }

    long placeIn(long fileBytes) {
      return number % 2 * (fileBytes / 2);
    }

    ByteBuffer asSlotIn(long fileBytes) {
      ByteBuffer slot = ByteBuffer.allocate(HEADER_BYTES + content.size());
      content.copyTo(slot.putInt(MAGIC).putInt(0).putLong(number).putInt(content.size()));
      return slot.putInt(Integer.BYTES, checksum(slot, content.size(), fileBytes / 2)).flip();
    }

    /** A whole file with this content in both slots. It has room for the content to grow. */
    ByteBuffer asFile() {
      int slotBytes =
          Math.max(PAGE_BYTES, IntMath.ceilingPowerOfTwo(HEADER_BYTES + content.size()));
      ByteBuffer file = ByteBuffer.allocate(2 * slotBytes);
      for (Version each : List.of(new Version(number - 1, content), this)) {
        file.position((int) each.placeIn(file.capacity())).put(each.asSlotIn(file.capacity()));
      }
      return file.clear();
    }
  }

  private Slots() {}

  /** Written at the start of a slot, it voids that slot. */
  static ByteBuffer blank() {
    return ByteBuffer.allocate(HEADER_BYTES);
  }

  /** Returns the newest whole version, or nothing if the file has another format or is damaged. */
  static Optional<Version> newestIn(ByteString file) {
    if (file.isEmpty() || file.size() % (2 * PAGE_BYTES) != 0) {
      return Optional.empty();
    }
    return Stream.of(file.substring(0, file.size() / 2), file.substring(file.size() / 2))
        .flatMap(slot -> versionIn(slot).stream())
        .max(Comparator.comparingLong(Version::number));
  }

  /**
   * Whether only one slot is whole, so that the other may have had a later version. Release 0.4.0
   * left the second blank beside a file's first version.
   */
  static boolean hasBadHalf(ByteString file, Version newest) {
    int half = file.size() / 2;
    ByteString other = file.substring(half - (int) newest.placeIn(file.size())).substring(0, half);
    return versionIn(other).isEmpty()
        && !(newest.number() == 0 && other.startsWith(ByteString.copyFrom(blank())));
  }

  /** Earlier releases wrote the content bare. */
  static ByteString contentOf(ByteString file) {
    return newestIn(file).map(Version::content).orElse(file);
  }

  private static Optional<Version> versionIn(ByteString bytes) {
    ByteBuffer slot = bytes.asReadOnlyByteBuffer().slice();
    int magic = slot.getInt();
    int checksum = slot.getInt();
    long number = slot.getLong();
    int length = slot.getInt();
    boolean isWhole =
        magic == MAGIC
            && length >= 0
            && length <= slot.remaining()
            && checksum == checksum(slot, length, bytes.size());
    return isWhole
        ? Optional.of(new Version(number, bytes.substring(HEADER_BYTES, HEADER_BYTES + length)))
        : Optional.empty();
  }

  private static int checksum(ByteBuffer slot, int length, long slotBytes) {
    return Hashing.crc32c()
        .newHasher()
        .putLong(slotBytes)
        .putBytes(slot.slice(CHECKED_FROM, HEADER_BYTES - CHECKED_FROM + length))
        .hash()
        .asInt();
  }
}
