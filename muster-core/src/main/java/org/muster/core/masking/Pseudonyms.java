package org.muster.core.masking;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Column;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.IpNetwork;
import org.muster.core.schema.Schema;
import org.muster.core.schema.SiteNetworks;

/**
 * What one site shows in place of its own hosts.
 *
 * <p>Each of the site's own networks is given a {@link Block} of the same size, at a secret place
 * in {@link #RANGE}. A block depends only on the secret and on its network, so adding a network
 * leaves the others' pseudonyms as they were. Every other address is shown as it is, unless it lies
 * in the range itself, as a forged packet's may. Such an address could pass for a pseudonym, so it
 * is hashed into one more block, the <em>opaque</em> one, from which nothing can be turned back.
 *
 * <p>Thread-safe.
 */
public final class Pseudonyms {
  /** The network that holds all pseudonyms. The IETF has reserved it, so no real host is in it. */
  public static final IpNetwork RANGE = IpNetwork.parse("e000::/4");

  /** The pseudonyms of a site that masks nothing. */
  public static final Pseudonyms NONE = new Pseudonyms(new byte[1], List.of());

  /**
   * The most host bits that a block may have. It is enough for {@code fc00::/7}, the largest
   * network that a site could call its own.
   */
  private static final int MOST_HOST_BITS = 121;

  /** A part that were shown larger than this might well hold other sites' pseudonyms. */
  private static final int MOST_PART_BITS = 96;

  private static final int MOST_PLACEMENT_ATTEMPTS = 1_000;
  private static final int CACHE_SIZE = 1 << 16;

  private record Cached(int family, long high, long low, IpAddress pseudonym) {}

  private final HashFunction keyed;
  private final IpNetwork opaque;

  /** Every block, the opaque one too. It does not change once they have been placed. */
  private final List<IpNetwork> taken = new ArrayList<>();

  /** The blocks, sorted by the own networks that they stand for. Those networks do not overlap. */
  private final Block[] blocks;

  /**
   * A direct-mapped cache of recent pseudonyms. A permutation takes a microsecond, and a site's
   * logs name the same hosts again and again. Threads may race here, since an entry is immutable.
   */
  private final @Nullable Cached[] cache;

  /** Throws {@link IllegalArgumentException} if the networks are too large to fit in the range. */
  public Pseudonyms(byte[] secret, List<IpNetwork> ownNetworks) {
    keyed = Hashing.hmacSha256(secret);
    List<Block> placed = new ArrayList<>();
    List<IpNetwork> largestFirst = new ArrayList<>(withMappedForms(ownNetworks));
    largestFirst.sort(Comparator.comparingInt(Pseudonyms::hostBits).reversed());
    largestFirst.forEach(own -> placed.add(blockFor(own)));
    opaque = place("the opaque block", Long.SIZE, taken);
    // These come last, so that they move no pseudonym that release 0.4.0 has given out.
    largestFirst.stream()
        .flatMap(Pseudonyms::translatedForms)
        .filter(form -> largestFirst.stream().noneMatch(own -> overlap(own, form)))
        .forEach(form -> placed.add(blockFor(form)));
    blocks = placed.stream().sorted(Comparator.comparing(Block::own)).toArray(Block[]::new);
    cache = new Cached[blocks.length == 0 ? 0 : CACHE_SIZE];
  }

  private Block blockFor(IpNetwork own) {
    ByteBuffer key = ByteBuffer.wrap(keyed.hashString("hosts of " + own, UTF_8).asBytes());
    IpNetwork shown = place(own.toString(), hostBits(own), taken);
    return new Block(own, shown, Hashing.sipHash24(key.getLong(), key.getLong()));
  }

  /** Whether a column of the common schema can hold an address, and so is shown masked. */
  public static boolean appliesTo(Column column) {
    return Schema.role(column.getName()).mayNameAHost();
  }

  /** Whether a value is a pseudonym, a network of them, or a text that names one. */
  public static boolean occurIn(@Nullable Object value) {
    return switch (value) {
      case IpAddress address -> RANGE.contains(address);
      case IpNetwork network -> RANGE.contains(network.address());
      case String text ->
          text.contains(":") && AddressesInText.in(text).stream().anyMatch(RANGE::contains);
      case null, default -> false;
    };
  }

  /** A secret for shuffling rows, whose order could otherwise rank the real addresses. */
  public String shufflingKey() {
    return keyed.hashString("the order of rows", UTF_8).toString();
  }

  /** Returns whether the site masks any address at all. */
  public boolean masks() {
    return blocks.length > 0;
  }

  /**
   * Returns what is shown in place of the address with these parts, or null if it is shown as it
   * is. This is called for every row, so in the usual cases it makes no object.
   */
  public @Nullable IpAddress replacement(int family, long high, long low) {
    Block block = blockOf(family, high, low);
    if (block == null) {
      return masks() && holds(RANGE, family, high, low)
          ? opaqueFor(new IpAddress(family, high, low).toString())
          : null;
    }
    int hash = Long.hashCode(31 * high + low);
    int slot = (hash ^ hash >>> 16) & (CACHE_SIZE - 1);
    Cached cached = cache[slot];
    if (cached == null || cached.low != low || cached.high != high || cached.family != family) {
      cached = new Cached(family, high, low, block.pseudonymOf(new IpAddress(family, high, low)));
      cache[slot] = cached;
    }
    return cached.pseudonym;
  }

  /**
   * Returns how a network is shown. A single host of this site becomes its pseudonym, and a whole
   * network of this site becomes its block. Any other part of an own network is scattered by the
   * permutation, so it becomes a network of its size that holds no pseudonym. A network that is
   * wider than an own one tells nothing of a host, and stays as it is.
   */
  public IpNetwork show(IpNetwork network) {
    IpAddress first = network.address();
    Block block = blockOf(first.family(), first.high(), first.low());
    IpNetwork around = block == null ? RANGE : block.own();
    if (!masks() || !around.contains(first) || network.bits() < around.bits()) {
      return network;
    }
    if (block != null && network.equals(around)) {
      return block.shown();
    }
    if (block != null && hostBits(network) > 0) {
      return place(
          "the part " + network,
          Math.min(hostBits(network), MOST_PART_BITS),
          new ArrayList<>(taken));
    }
    IpAddress host =
        hostBits(network) == 0 ? replacement(first.family(), first.high(), first.low()) : null;
    IpAddress shown = host == null ? opaqueFor(network.toString()) : host;
    return new IpNetwork(shown, shown.width());
  }

  /** Whether the network, as it is shown, holds other pseudonyms than those of its own hosts. */
  boolean changesMembersOf(IpNetwork network) {
    for (Block block : blocks) {
      if (overlap(network, block.own())) {
        return hostBits(network) > 0 && !network.equals(block.own());
      }
    }
    return masks() && overlap(network, RANGE) && network.bits() < RANGE.bits();
  }

  /**
   * Where an address lies among the real ones. A real address of the site's own can only have been
   * brought by a question. It lies in all networks that are wider than the own one, and in no
   * other.
   */
  IpNetwork unmasked(IpAddress shown) {
    Block block = blockOf(shown.family(), shown.high(), shown.low());
    if (block != null) {
      return block.own().bits() == 0 ? RANGE : IpNetwork.holding(shown, block.own().bits() - 1);
    }
    IpAddress host = RANGE.contains(shown) ? hostOf(shown).orElse(shown) : shown;
    return new IpNetwork(host, host.width());
  }

  /** The text, with a pseudonym for each own address that is written in it. */
  public String show(String text) {
    return AddressesInText.replace(text, this::pseudonymOf);
  }

  /** Returns the address's pseudonym, or empty if the address is not one of the site's own. */
  public Optional<IpAddress> pseudonymOf(IpAddress address) {
    return Optional.ofNullable(blockOf(address.family(), address.high(), address.low()))
        .map(block -> block.pseudonymOf(address));
  }

  /** Returns the host behind a pseudonym, or empty if this site did not make that pseudonym. */
  public Optional<IpAddress> hostOf(IpAddress pseudonym) {
    for (Block block : blocks) {
      if (block.shown().contains(pseudonym)) {
        return Optional.of(block.hostOf(pseudonym));
      }
    }
    return Optional.empty();
  }

  /**
   * Returns whether the address is in the opaque block, so that its original cannot be recovered.
   */
  public boolean isOpaque(IpAddress shown) {
    return masks() && opaque.contains(shown);
  }

  /**
   * Networks that hold exactly those logged addresses that are shown inside this one. Empty if they
   * cannot be listed: for a part of a block, whose hosts are scattered, and for opaque addresses.
   */
  public Optional<List<IpNetwork>> loggedAs(IpNetwork shown) {
    if (masks() && overlap(shown, opaque)) {
      return Optional.empty();
    }
    List<IpNetwork> logged = new ArrayList<>();
    for (Block block : blocks) {
      if (overlap(shown, block.shown())) {
        if (hostBits(shown) >= hostBits(block.shown())) {
          logged.add(block.own());
        } else if (hostBits(shown) == 0) {
          IpAddress host = block.hostOf(shown.address());
          logged.add(new IpNetwork(host, host.width()));
        } else {
          return Optional.empty();
        }
      }
    }
    addShownAsTheyAre(shown, logged);
    return Optional.of(logged);
  }

  /** Adds what is left of a network without the site's own networks and the range of pseudonyms. */
  private void addShownAsTheyAre(IpNetwork network, List<IpNetwork> parts) {
    boolean split = false;
    for (Block block : blocks) {
      for (IpNetwork hidden : List.of(block.own(), RANGE)) {
        if (overlap(network, hidden) && network.bits() >= hidden.bits()) {
          return;
        }
        split |= overlap(network, hidden);
      }
    }
    if (!split) {
      parts.add(network);
      return;
    }
    IpAddress first = network.address();
    int bit = hostBits(network) - 1;
    IpAddress middle =
        bit >= Long.SIZE
            ? new IpAddress(first.family(), first.high() | 1L << (bit - Long.SIZE), first.low())
            : new IpAddress(first.family(), first.high(), first.low() | 1L << bit);
    addShownAsTheyAre(new IpNetwork(first, network.bits() + 1), parts);
    addShownAsTheyAre(new IpNetwork(middle, network.bits() + 1), parts);
  }

  private @Nullable Block blockOf(int family, long high, long low) {
    int from = 0;
    int to = blocks.length;
    while (from < to) {
      int middle = (from + to) >>> 1;
      IpNetwork own = blocks[middle].own();
      if (holds(own, family, high, low)) {
        return blocks[middle];
      } else if (isBefore(own.address(), family, high, low)) {
        from = middle + 1;
      } else {
        to = middle;
      }
    }
    return null;
  }

  private static boolean holds(IpNetwork network, int family, long high, long low) {
    IpAddress first = network.address();
    int sharedBits =
        first.high() != high
            ? Long.numberOfLeadingZeros(first.high() ^ high)
            : Long.SIZE + Long.numberOfLeadingZeros(first.low() ^ low);
    return first.family() == family && 128 - sharedBits <= hostBits(network);
  }

  private static boolean isBefore(IpAddress address, int family, long high, long low) {
    if (address.family() != family) {
      return address.family() < family;
    }
    return address.high() != high
        ? Long.compareUnsigned(address.high(), high) < 0
        : Long.compareUnsigned(address.low(), low) < 0;
  }

  private IpAddress opaqueFor(String text) {
    return IpAddress.ipv6(opaque.address().high(), keyed.hashString(text, UTF_8).asLong());
  }

  /**
   * Picks a block that overlaps none that is taken. Only its first 64 bits are drawn, so that a
   * small network's pseudonyms are short to write and cheap to send.
   */
  private IpNetwork place(String name, int hostBits, List<IpNetwork> others) {
    checkArgument(hostBits <= MOST_HOST_BITS, "%s is too large to be masked", name);
    for (int attempt = 0; attempt < MOST_PLACEMENT_ATTEMPTS; attempt++) {
      long drawn = keyed.hashString("place " + attempt + " of " + name, UTF_8).asLong();
      IpAddress inside = IpAddress.ipv6(RANGE.address().high() | drawn >>> RANGE.bits(), 0);
      IpNetwork block = IpNetwork.holding(inside, inside.width() - hostBits);
      if (others.stream().noneMatch(other -> overlap(block, other))) {
        others.add(block);
        return block;
      }
    }
    throw new IllegalArgumentException("the networks together are too large to be masked");
  }

  /**
   * Adds the IPv6-mapped form of each IPv4 network. Some sensors log a host in that form, which
   * would identify it just as well.
   */
  private static List<IpNetwork> withMappedForms(List<IpNetwork> networks) {
    List<IpNetwork> all = new ArrayList<>(networks);
    for (IpNetwork network : networks) {
      if (network.address().family() == 4) {
        all.add(new IpNetwork(IpAddress.parse("::ffff:" + network.address()), 96 + network.bits()));
      }
    }
    return new SiteNetworks(all).outermost();
  }

  /** An IPv4 network as NAT64 and 6to4 write it. */
  private static Stream<IpNetwork> translatedForms(IpNetwork network) {
    IpAddress first = network.address();
    return first.family() == 4
        ? Stream.of(
            new IpNetwork(IpAddress.parse("64:ff9b::" + first), 96 + network.bits()),
            new IpNetwork(
                IpAddress.ipv6(0x2002L << 48 | first.low() << 16, 0), 16 + network.bits()))
        : Stream.empty();
  }

  private static boolean overlap(IpNetwork one, IpNetwork other) {
    return one.contains(other.address()) || other.contains(one.address());
  }

  private static int hostBits(IpNetwork network) {
    return network.address().width() - network.bits();
  }
}
