package org.muster.ingest.sources;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;
import org.muster.core.lists.ListShape;
import org.muster.core.lists.RefusedListException;
import org.muster.core.memory.HeapAccounts;
import org.muster.core.memory.NoRoomException;
import org.muster.core.plan.Table;
import org.muster.core.runtime.Interruption;
import org.muster.ingest.progress.ListEndings;
import org.muster.store.SiteStore;
import org.muster.store.batches.Bookmark;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Origin;
import org.muster.store.errors.StoreException;

/** Keeps the site's blocklist equal to the union of some files. */
final class BlocklistLoader {
  private static final String SOURCE = "blocklists";

  /** The bookmark of {@link #learnShapes}. The list's own must stay with the list's batch. */
  private static final String SHAPES = "shapes of blocklists";

  private static final Duration UNTIL_THE_NEXT_LIST = Duration.ofDays(3_650);

  /** Entries that take about a quarter of the heap. A shorter list is not what has filled it. */
  private static final long MANY_ENTRIES = HeapAccounts.OF_THIS_PROCESS.bytes() / 400;

  private final SiteStore store;
  private final SourceStatus status;
  private final ListVersions versions = new ListVersions();
  private volatile List<Path> files;
  private volatile List<BlocklistFeed> feeds = List.of();
  private volatile Interruption reading = new Interruption();
  private volatile @Nullable String refused;

  /** Since when the wanted files are not the list in force; null if they are. */
  private volatile @Nullable Long behindSinceMillis;

  private String refusal = "";
  private String seen = "";
  private boolean knowsBookmark;

  /**
   * Release 0.2.0 withdrew the last list and deleted its entries, so only its files can tell them.
   */
  private boolean lacksBar;

  private String loaded = "";
  private String marks = "";

  /** The last list whose origin was looked up. */
  private long knownList;

  private boolean isKnownListOwn;

  BlocklistLoader(List<Path> files, SiteStore store, SourceStatus status) {
    this.files = files;
    this.store = store;
    this.status = status;
  }

  /** Once this returns, no list of other files is committed. Any thread may call it. */
  synchronized void use(List<Path> wanted, List<BlocklistFeed> feeds) {
    versions.use(feeds);
    this.feeds = feeds;
    refused = null;
    if (!wanted.equals(files)) {
      interrupt();
      files = wanted;
      fallBehind();
    }
  }

  void interrupt() {
    reading.request();
  }

  /** Returns whether a list from files may be in force, which must go with its last file. */
  boolean mayHaveLoaded() {
    try {
      return store.position(SOURCE).orElse("").contains("\n");
    } catch (StoreException leftToTheSteps) {
      return true;
    }
  }

  /** Returns at once, on any thread. */
  List<Gap> unstoredGaps() {
    Long since = behindSinceMillis;
    return since == null || files.isEmpty()
        ? List.of()
        : List.of(
            new Gap(Table.BLOCKLIST, since, System.currentTimeMillis(), GapCause.NOT_STORED, null));
  }

  private synchronized void fallBehind() {
    if (behindSinceMillis == null) {
      behindSinceMillis = System.currentTimeMillis();
    }
  }

  private synchronized void catchUpWith(List<Path> ofStep) {
    if (ofStep.equals(files)) {
      behindSinceMillis = null;
    }
  }

  boolean step() throws IOException {
    try {
      return loadIfChanged();
    } catch (IOException | RuntimeException e) {
      fallBehind();
      throw e;
    }
  }

  /** Loads files only once they have stayed the same from one step to the next. */
  private boolean loadIfChanged() throws IOException {
    if (!knowsBookmark) {
      readBookmark();
    }
    List<Path> ofStep = files;
    // Read first, since a copy is replaced before its fetch is noted.
    long currentUntilMillis =
        feeds.stream()
            .mapToLong(feed -> feed.fetchedMillis() + feed.refresh().toMillis())
            .reduce(Long.MAX_VALUE, Math::min);
    String version = versions.of(ofStep);
    boolean stable = version.equals(seen);
    seen = version;
    if (version.equals(refused)) {
      throw new IOException(refusal);
    }
    if (version.equals(loaded) ? lacksBar : stable && (!ofStep.isEmpty() || isOwnListInForce())) {
      try {
        load(ofStep, version);
      } catch (RefusedListException wrong) {
        refused = version;
        refusal = String.valueOf(wrong.getMessage());
        throw wrong;
      } catch (CancellationException noLongerWanted) {
        return true;
      }
    }
    if (version.equals(loaded)) {
      catchUpWith(ofStep);
      learnShapes(ofStep, version);
      if (!ofStep.isEmpty() && !isKeptOut() && isOwnListInForce()) {
        store.losses().listMatchesItsSources(knownList, currentUntilMillis);
      }
    }
    return false;
  }

  /** Release 0.4.0 stored none, but its files tell them for as long as they are unchanged. */
  private void learnShapes(List<Path> ofStep, String version) throws IOException {
    if (ofStep.isEmpty() || marks.contains("=")) {
      return;
    }
    ListEndings endings = new ListEndings(marks);
    for (Path file : ofStep) {
      endings.note(file, BlocklistFile.survey(file, file.toString(), _ -> {}).wording());
    }
    if (version.equals(versions.of(ofStep))) {
      store.append(
          LogBatch.withoutRows()
              .withBookmark(new Bookmark(SHAPES, version + endings.marks()))
              .from(origin()));
      readBookmark();
    }
  }

  /** The bookmark has a line for each file's version, and then the marks of their endings. */
  private void readBookmark() throws StoreException {
    String position = store.position(SOURCE).orElse("");
    loaded = position.substring(0, position.lastIndexOf('\n') + 1);
    marks = position.substring(loaded.length());
    String learned = marks.contains("=") ? "" : store.position(SHAPES).orElse("");
    if (!loaded.isEmpty()
        && learned.lastIndexOf('\n') + 1 == loaded.length()
        && learned.startsWith(loaded)) {
      marks = learned.substring(loaded.length()) + " " + marks;
    }
    lacksBar = store.withdrawals().lacksBarOnList(SOURCE);
    knowsBookmark = true;
    if (isKeptOut()) {
      status.missing(
          "this very list was withdrawn, and is not loaded: change it, or import it",
          UNTIL_THE_NEXT_LIST);
    }
  }

  private boolean isKeptOut() {
    return marks.endsWith(Bookmark.KEPT_OUT);
  }

  /** A list that was imported or posted does not go with the last file. */
  private boolean isOwnListInForce() throws StoreException {
    long inForce = store.head().blocklistSequence();
    if (inForce != knownList) {
      isKnownListOwn =
          store.batches(inForce + 1, 1, null).stream()
              .anyMatch(batch -> batch.sequence() == inForce && origin().equals(batch.origin()));
      knownList = inForce;
    }
    return isKnownListOwn;
  }

  private Origin origin() {
    return Origin.source(status.name());
  }

  private void load(List<Path> ofStep, String version) throws IOException {
    long unreadableBefore = status.tally().unreadable();
    ListEndings endings = new ListEndings(marks);
    RowList list = new RowList(status);
    reading = new Interruption();
    for (Path file : ofStep) {
      BlocklistFile found = read(file, list, endings);
      endings.finishFile(file, found.isUnterminated(), found.inDoubt(), list);
    }
    if (commit(list, endings, version)) {
      long unreadable = status.tally().unreadable() - unreadableBefore;
      status.missing(
          unreadable == 0 ? null : unreadable + " lines of the list are malformed",
          UNTIL_THE_NEXT_LIST);
      status.tally().addHeld(endings.held().size());
      status.stored(list.rows.size());
    }
  }

  /** Returns false if the files have changed meanwhile, others are wanted, or it was withdrawn. */
  private synchronized boolean commit(RowList list, ListEndings endings, String version)
      throws IOException {
    if (!version.equals(versions.of(files))) {
      return false;
    }
    if (version.equals(loaded)) {
      store.withdrawals().barList(SOURCE, list.rows);
      lacksBar = false;
      return false;
    }
    store.append(
        LogBatch.of(Table.BLOCKLIST, list.rows)
            .withRemarks(endings.held())
            .withBookmark(new Bookmark(SOURCE, version + endings.marks()))
            .from(origin()));
    readBookmark();
    return !isKeptOut();
  }

  /** If a file of release 0.4.0 has changed before its shape was learned, its size is known. */
  private Optional<ListShape> lastShapeOf(Path file, BlocklistFile now, ListEndings endings)
      throws IOException {
    Optional<ListShape> shape = endings.lastShapeOf(file);
    if (marks.contains("=")) {
      return shape;
    }
    double timesAsLong = (double) ListVersions.sizeIn(loaded, file) / Math.max(1, Files.size(file));
    return shape.map(
        counts -> now.wording().guessFormer(counts, timesAsLong, endings.endedInNewline(file)));
  }

  /** A download that fails tends to leave an error page, or nothing, in a list's place. */
  private BlocklistFile read(Path file, RowList list, ListEndings endings) throws IOException {
    BlocklistFile found;
    boolean isOfAFeed = feeds.stream().anyMatch(feed -> feed.copy().equals(file));
    try {
      found = reading.call(() -> BlocklistFile.read(file, isOfAFeed, list.rows::add, status));
    } catch (NoRoomException full) {
      throw list.rows.size() < MANY_ENTRIES
          ? new IOException("the peer's memory is nearly full", full)
          : new RefusedListException(file + " is too large for MUSTER_MEMORY");
    }
    endings.note(file, found.wording());
    // A feed's copy was judged against the last one when it was fetched.
    Optional<String> objection =
        found
            .wording()
            .objectionToFile(isOfAFeed ? null : lastShapeOf(file, found, endings).orElse(null));
    if (objection.isPresent()) {
      throw new RefusedListException(file + " " + objection.get());
    }
    return found;
  }
}
