package org.muster.peer.lists;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.muster.client.lists.IndicatorFile;
import org.muster.core.lists.FeedJudge;
import org.muster.core.lists.RefusedListException;
import org.muster.core.memory.HeapAccounts;
import org.muster.core.memory.HeapUse;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.memory.NoRoomException;
import org.muster.core.query.Audience;
import org.muster.core.query.Warnings;
import org.muster.core.runtime.Disk;
import org.muster.core.schema.Timestamps;
import org.muster.ingest.sources.Download;
import org.muster.ingest.sources.Polling;
import org.muster.peer.api.Questions.Question;
import org.muster.peer.api.ReadingRoom;
import org.muster.peer.http.HttpException;
import org.muster.peer.saved.JsonFiles;
import org.muster.sql.lists.AttachedList;
import org.muster.sql.syntax.Lexeme;
import org.slf4j.LoggerFactory;

/** A site's named lists. Thread-safe. Only the methods that throw {@link IOException} block. */
public final class NamedLists implements Closeable {
  private static final int MOST_LISTS = 20;
  private static final long MOST_BYTES = HeapAccounts.OF_THIS_PROCESS.fitted(32 << 20);

  /** A line of one address takes this many times its length as a row, in two versions. */
  private static final long BYTES_OF_A_BYTE = 2 * ReadingRoom.BYTES_OF_A_BYTE;

  private static final Set<String> BEFORE_A_TABLE = Set.of("from", "join", "table", ",", "(");

  /**
   * Names a list's version.
   *
   * @param lineage changes if the list is removed and added again, which begins the numbers anew
   */
  public record Version(long lineage, long number) {}

  /**
   * Chooses a list's entries by the numbers of the versions in which they came and left.
   *
   * @param matched the positions of the columns that tell entries apart, beside their addresses
   */
  public record Selection(long addedAfter, long addedBy, long leftAfter, Set<Integer> matched) {
    static final Selection PRESENT = new Selection(0, Long.MAX_VALUE, Long.MAX_VALUE - 1, Set.of());

    boolean takes(long addedIn, long leftIn) {
      return addedIn > addedAfter && addedIn <= addedBy && leftIn > leftAfter;
    }
  }

  /**
   * Some entries of a list.
   *
   * @param lacksSome whether some of the new ones have left, and could not be kept
   */
  public record Entries(AttachedList list, Version version, boolean lacksSome) {}

  private final JsonFiles<ListVersion> files;
  private final Path scratch;
  private final Polling polling;
  private final InstantSource clock;
  private final MemoryAccount account = HeapAccounts.OF_THIS_PROCESS.open(HeapUse.LISTS);
  private final SortedMap<String, NamedList> lists = new ConcurrentSkipListMap<>();

  private final Map<String, Closeable> refreshing = new ConcurrentHashMap<>();

  private volatile ToLongFunction<String> readByAll = _ -> Long.MAX_VALUE;
  private volatile Function<String, List<Set<Integer>>> matchedByWatches = _ -> List.of();

  /** Lets one list be added or removed at a time. No refresh takes it. */
  private final Object changing = new Object();

  /**
   * Reads the lists from the disk. None is refreshed until {@link #start}.
   *
   * @param scratch a folder for downloads
   */
  public NamedLists(Disk disk, Path scratch, Polling polling, InstantSource clock)
      throws IOException {
    this.files = new JsonFiles<>(disk, ListVersion.class);
    this.scratch = scratch;
    this.polling = polling;
    this.clock = clock;
    files.forEach(
        version -> {
          try {
            keep(NamedList.of(version));
          } catch (IOException damaged) {
            LoggerFactory.getLogger(NamedLists.class)
                .warn("Cannot read the list {}: {}", version.source().name(), damaged.getMessage());
          }
        });
  }

  public void start() {
    synchronized (changing) {
      lists.keySet().forEach(this::startRefreshing);
    }
  }

  /**
   * Gives a question the named lists that it may read, unless it has its own of those names. One
   * that its sites may not see is {@linkplain AttachedList#barred barred}.
   */
  public Question attachTo(Question question) {
    return attachTo(question, Map.of());
  }

  /** The same, but some of the lists have these entries in place of their present ones. */
  public Question attachTo(Question question, Map<String, AttachedList> chosen) {
    Question whole = question;
    for (NamedList list : readBy(question.sql(), question.lists())) {
      String name = list.source().name();
      AttachedList content = chosen.getOrDefault(name, list.content());
      whole =
          whole.reading(
              list.tlp()
                  .objection(name, Audience.of(question.terms()))
                  .filter(_ -> !question.isLocal())
                  .map(content::barred)
                  .orElse(content));
      if (list.isStale(clock.millis())) {
        String message =
            "The list %s may lack new entries. It was last refreshed at %s."
                .formatted(name, Timestamps.format(list.fetchedAtMillis()));
        whole = whole.warning(List.of(Warnings.of("stale_list", message)));
      }
    }
    return whole;
  }

  /** It may also give one whose name is a column's. A plan takes only the lists that it reads. */
  List<NamedList> readBy(String sql, List<AttachedList> given) {
    if (lists.isEmpty()) {
      return List.of();
    }
    List<NamedList> found = new ArrayList<>();
    String previous = "";
    for (Lexeme lexeme : Lexeme.split(sql)) {
      if (lexeme.kind() == Lexeme.Kind.BLANK) {
        continue;
      }
      String word =
          Ascii.toLowerCase(
              CharMatcher.is('"').trimFrom(sql.substring(lexeme.start(), lexeme.end())));
      NamedList list = BEFORE_A_TABLE.contains(previous) ? lists.get(word) : null;
      if (list != null
          && found.stream().noneMatch(each -> each.source().name().equals(word))
          && given.stream().noneMatch(each -> each.reference().getName().equals(word))) {
        found.add(list);
      }
      // A table's name may have its schema's before it.
      previous = word.equals("public") || word.equals(".") ? previous : word;
    }
    return found;
  }

  public Optional<Version> versionOf(String name) {
    return Optional.ofNullable(lists.get(name)).map(NamedList::version);
  }

  /** Keeps the entries that leave a list after the version that the function gives for its name. */
  public void keepDepartedAfter(ToLongFunction<String> oldestRead) {
    readByAll = oldestRead;
  }

  /** Numbers a list's entries also by each set of columns that the function gives for its name. */
  public void tellApartBy(Function<String, List<Set<Integer>>> matched) {
    matchedByWatches = matched;
  }

  public Entries select(String name, Selection selection) throws IOException {
    NamedList list = lists.get(name);
    if (list != null
        && selection.addedAfter() == 0
        && selection.addedBy() >= list.version().number()
        && selection.leftAfter() >= list.lastLeftIn()) {
      return new Entries(list.content(), list.version(), false);
    }
    return ReadingRoom.read(
        BYTES_OF_A_BYTE * files.size(name),
        () -> {
          ListVersion saved = files.read(name);
          ListHistory history = saved.history().by(saved.table(), selection.matched());
          return new Entries(
              saved.encode(selection),
              saved.history().version(),
              selection.addedAfter() > 0 && history.droppedUpTo() > selection.addedAfter());
        });
  }

  List<ObjectNode> describeAll(boolean toAdministrator) {
    return lists.values().stream()
        .map(list -> list.describe(clock.millis(), toAdministrator))
        .toList();
  }

  Optional<ListSource> sourceOf(String name) {
    return Optional.ofNullable(lists.get(name)).map(NamedList::source);
  }

  ObjectNode describe(String name, boolean toAdministrator) throws HttpException {
    NamedList list = lists.get(name);
    if (list == null) {
      throw new HttpException(404, "not_found", "There is no named list '" + name + "'.");
    }
    return list.describe(clock.millis(), toAdministrator);
  }

  /** Fetches the list at once. If that fails, nothing changes. */
  void put(ListSource source) throws HttpException, IOException {
    synchronized (changing) {
      if (!lists.containsKey(source.name()) && lists.size() >= MOST_LISTS) {
        throw HttpException.badRequest(
            "A site may have %d named lists. Remove one first.".formatted(MOST_LISTS));
      }
      stopRefreshing(source.name());
      try {
        load(source, new FeedJudge(), false);
      } finally {
        startRefreshing(source.name());
      }
    }
  }

  void delete(String name) throws IOException {
    synchronized (changing) {
      stopRefreshing(name);
      try {
        files.delete(name);
        account.add(-bytesOf(lists.remove(name)));
      } finally {
        startRefreshing(name);
      }
    }
  }

  private void startRefreshing(String name) {
    NamedList list = lists.get(name);
    if (list != null) {
      FeedJudge judge = new FeedJudge();
      refreshing.computeIfAbsent(
          name, _ -> polling.start("list " + name, list.pause(), () -> refreshIfDue(name, judge)));
    }
  }

  private void stopRefreshing(String name) throws IOException {
    Closeable running = refreshing.remove(name);
    if (running != null) {
      running.close();
    }
  }

  private void refreshIfDue(String name, FeedJudge judge) throws IOException {
    NamedList list = lists.get(name);
    if (list == null || !list.isDue(clock.millis())) {
      return;
    }
    try {
      load(list.source(), judge, true);
    } catch (CancellationException stopped) {
      throw stopped;
    } catch (IOException | RuntimeException trouble) {
      lists.put(name, list.failing(String.valueOf(trouble.getMessage())));
      throw trouble;
    }
  }

  private void load(ListSource source, FeedJudge judge, boolean isRefresh) throws IOException {
    Path reply = Files.createDirectories(scratch).resolve("list-" + source.name());
    Path unpacked = scratch.resolve("unpacked-" + source.name());
    Files.deleteIfExists(reply);
    try {
      Download download = source.fetch(reply, unpacked);
      ReadingRoom.read(
          BYTES_OF_A_BYTE * Files.size(download.file()),
          () -> {
            ListVersion last = lastVersion(source.name());
            Optional<IndicatorFile> file =
                ListVersion.judged(download, judge, isRefresh ? last : null);
            if (file.isPresent()) {
              ListVersion next =
                  ListVersion.of(
                      source,
                      file.get(),
                      lists.get(source.name()),
                      last,
                      new ListHistory.Watches(
                          readByAll.applyAsLong(source.name()),
                          matchedByWatches.apply(source.name())),
                      clock.millis());
              putInForce(next, NamedList.of(next));
            }
            return true;
          });
    } catch (NoRoomException full) {
      throw new RefusedListException("this peer has too little memory to read it just now");
    } finally {
      Files.deleteIfExists(reply);
      Files.deleteIfExists(unpacked);
    }
  }

  /** A damaged file must not keep a good download out. Its indicators are then new again. */
  private @Nullable ListVersion lastVersion(String name) {
    try {
      return lists.containsKey(name) ? files.read(name) : null;
    } catch (IOException damaged) {
      return null;
    }
  }

  private synchronized void putInForce(ListVersion version, NamedList list) throws IOException {
    String name = version.source().name();
    long others =
        lists.values().stream().mapToLong(NamedLists::bytesOf).sum() - bytesOf(lists.get(name));
    if (others + bytesOf(list) > MOST_BYTES) {
      throw new RefusedListException(
          "this peer's named lists may take %d MB in all".formatted(MOST_BYTES >> 20));
    }
    files.write(name, version);
    keep(list);
  }

  private void keep(NamedList list) {
    account.add(bytesOf(list) - bytesOf(lists.put(list.source().name(), list)));
  }

  private static long bytesOf(@Nullable NamedList list) {
    return list == null ? 0 : list.content().content().size();
  }

  @Override
  public void close() throws IOException {
    // It does not wait for a list that is being added, whose feed may be slow.
    for (String name : refreshing.keySet()) {
      stopRefreshing(name);
    }
  }
}
