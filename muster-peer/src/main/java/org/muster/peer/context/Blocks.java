package org.muster.peer.context;

import com.google.common.collect.AbstractIterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.Interruption;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.IpNetwork;
import org.muster.peer.context.DatabaseFile.Block;

/** Cuts a network, in order, into the blocks in which none of some files changes its details. */
final class Blocks extends AbstractIterator<Block> {
  private final List<DatabaseFile> files;
  private final IpNetwork whole;

  /** For each file, its block that was last looked up. */
  private final @Nullable Block[] latest;

  private @Nullable IpAddress next;

  Blocks(List<DatabaseFile> files, IpNetwork whole) {
    this.files = files;
    this.whole = whole;
    this.latest = new Block[files.size()];
    this.next = whole.address();
  }

  @Override
  protected @Nullable Block computeNext() {
    IpAddress first = next;
    if (first == null || !whole.contains(first)) {
      return endOfData();
    }
    Interruption.check();
    int bits = whole.bits();
    Details details = Details.UNKNOWN;
    for (int file = 0; file < files.size(); file++) {
      Block block = latest[file];
      if (block == null || !block.network().contains(first)) {
        block = files.get(file).blockOf(first);
        latest[file] = block;
      }
      bits = Math.max(bits, block.network().bits());
      details = details.or(block.details());
    }
    next = after(first, first.width() - bits);
    return new Block(new IpNetwork(first, bits), details);
  }

  /** The address that follows a block with so many host bits, unless the addresses end there. */
  private static @Nullable IpAddress after(IpAddress first, int hostBits) {
    if (first.family() == 4) {
      long low = first.low() + (1L << hostBits);
      return low >>> 32 == 0 ? IpAddress.ipv4((int) low) : null;
    }
    long low = hostBits < 64 ? first.low() + (1L << hostBits) : 0;
    long carry = hostBits < 64 ? (low == 0 ? 1 : 0) : 1L << (hostBits - 64);
    long high = first.high() + carry;
    return hostBits == 128 || (high == 0 && low == 0) ? null : IpAddress.ipv6(high, low);
  }
}
