package org.muster.peer.context;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.ListEncoding;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.IpNetwork;
import org.muster.peer.context.DatabaseFile.Block;
import org.muster.sql.lists.AttachedList;
import org.muster.sql.lists.NetworkDirectory;
import org.slf4j.LoggerFactory;

/**
 * The operator's MMDB files, read together. For each detail, the first file that has it wins. A
 * file that has been replaced is opened again when it is next needed. Thread-safe.
 */
public final class NetworkDatabases implements NetworkDirectory {
  /** A network with more blocks than this is not described. */
  private static final int MOST_BLOCKS = 1_024;

  /** All public addresses. The gaps are Teredo and 6to4, where the files repeat their IPv4 data. */
  private static final List<IpNetwork> EVERYWHERE = everywhere();

  private record Made(List<DatabaseFile> from, Selection selection) {}

  private final Cache<Made, AttachedList> lists =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(ListEncoding.MOST_BYTES / 2)
          .<Made, AttachedList>weigher((_, list) -> Math.max(64 << 10, list.content().size()))
          .build();

  private List<DatabaseFile> files;

  private NetworkDatabases(List<DatabaseFile> files) {
    this.files = files;
  }

  public static NetworkDatabases open(List<Path> paths) throws IOException {
    List<DatabaseFile> files = new ArrayList<>();
    for (Path path : paths) {
      files.add(DatabaseFile.open(path));
    }
    return new NetworkDatabases(files);
  }

  @Override
  public AttachedList networks(Selection selection) {
    Made key = new Made(files(), selection);
    if (key.from.isEmpty()) {
      return NONE.networks(selection);
    }
    AttachedList list = lists.getIfPresent(key);
    if (list == null) {
      list = AttachedList.of(selection.name(), COLUMNS, rowsOf(key.from, selection));
      lists.put(key, list);
    }
    return list;
  }

  /** The newest version of each file that can be read. */
  synchronized List<DatabaseFile> files() {
    files = files.stream().map(NetworkDatabases::newest).toList();
    return files;
  }

  /** The details that hold for every address in the network. */
  static Details describe(List<DatabaseFile> files, IpNetwork network) {
    Iterator<Block> blocks = new Blocks(files, network);
    Details common = blocks.next().details();
    for (int seen = 1; !common.equals(Details.UNKNOWN) && blocks.hasNext(); seen++) {
      common = seen < MOST_BLOCKS ? common.and(blocks.next().details()) : Details.UNKNOWN;
    }
    return common;
  }

  private static List<List<@Nullable String>> rowsOf(
      List<DatabaseFile> files, Selection selection) {
    List<List<@Nullable String>> rows = new ArrayList<>();
    for (IpNetwork range : EVERYWHERE) {
      for (Iterator<Block> blocks = new Blocks(files, range); blocks.hasNext(); ) {
        Block block = blocks.next();
        Details details = block.details();
        String asn = Objects.toString(details.asn(), null);
        String key = selection.function() == Function.AS_NETWORKS ? asn : details.country();
        if (key != null && (selection.keys().isEmpty() || selection.keys().contains(key))) {
          rows.add(
              Arrays.<@Nullable String>asList(
                  block.network().toString(), asn, details.owner(), details.country()));
          checkArgument(
              rows.size() <= ListEncoding.MOST_ROWS,
              "%s has more than 100,000 networks; name fewer, or group by subnet and have the owners and countries shown beside the answer",
              selection.name());
        }
      }
    }
    return rows;
  }

  private static DatabaseFile newest(DatabaseFile file) {
    try {
      return Files.getLastModifiedTime(file.path()).equals(file.modified())
          ? file
          : DatabaseFile.open(file.path());
    } catch (IOException unreadable) {
      LoggerFactory.getLogger(NetworkDatabases.class)
          .warn(
              "Going on with the earlier version of {}: {}", file.path(), unreadable.getMessage());
      return file;
    }
  }

  private static List<IpNetwork> everywhere() {
    Stream<IpNetwork> ipv6 = Stream.of(IpNetwork.parse("2000::/3"));
    for (String alias : List.of("2001::/32", "2002::/16")) {
      ipv6 = ipv6.flatMap(range -> without(range, IpNetwork.parse(alias)));
    }
    return Stream.concat(Stream.of(IpNetwork.parse("0.0.0.0/0")), ipv6.sorted()).toList();
  }

  /**
   * The rest of an IPv6 network is the other half at each step down to a gap of at most 64 bits.
   */
  private static Stream<IpNetwork> without(IpNetwork range, IpNetwork gap) {
    if (!range.contains(gap.address())) {
      return Stream.of(range);
    }
    return IntStream.rangeClosed(range.bits() + 1, gap.bits())
        .mapToObj(
            bits ->
                IpNetwork.holding(
                    IpAddress.ipv6(gap.address().high() ^ (1L << (Long.SIZE - bits)), 0), bits));
  }
}
