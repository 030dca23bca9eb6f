package org.muster.ingest.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.muster.store.SampleRows.count;

import com.google.common.io.MoreFiles;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.lists.RefusedListException;
import org.muster.core.plan.Table;
import org.muster.core.query.CoveredSite;
import org.muster.core.schema.BlockedNetwork;
import org.muster.core.schema.IpNetwork;
import org.muster.ingest.LocalSite;
import org.muster.ingest.files.Importer;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.BlocklistParser;
import org.muster.ingest.lines.LineOptions;
import org.muster.runtime.files.FileDisk;
import org.muster.store.Losses;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;
import org.muster.store.batches.Bookmark;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Withdrawal;
import org.muster.store.ledger.BatchEntry;
import org.muster.store.segments.Period;

@Timeout(120)
class BlocklistsTest {
  private static final String TWO = "192.0.2.1\n192.0.2.2\n";
  private static final String OK = "HTTP/1.1 200 OK\r\nConnection: close\r\n";

  @TempDir Path folder;
  private SiteStore store;
  private Sources sources;
  private ServerSocket server;
  private BlocklistFeed feed;
  private Path own;

  @BeforeEach
  void start() throws IOException {
    store = SiteStore.open(folder.resolve("store"), "site");
    sources = new Sources(store, new FileDisk(folder.resolve("exporters")));
    server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    URI url = URI.create("http://localhost:" + server.getLocalPort() + "/drop.txt");
    feed = new BlocklistFeed(url, Duration.ZERO, folder.resolve("feeds"));
    own = Files.writeString(folder.resolve("own.txt"), "10.0.0.0/8\n");
  }

  @AfterEach
  void stop() throws IOException {
    sources.close();
    store.close();
    server.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\n", "# Too many requests\n", "<p>503</p>\n", "{}", "::1\n\0\0"})
  void aReplyThatIsNoListDoesNotReplaceTheCopy(String body) throws Exception {
    fetch(head(TWO) + TWO);
    assertThatThrownBy(() -> fetch(head(body) + body)).hasMessageContaining("stays in force");
    assertThat(feed.copy()).hasContent(TWO);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\n",
        " \r\n\t\n",
        "\uFEFF",
        "198.51.100.8 has exceeded its download limit.\n",
        "198.51.100.8/32 has exceeded its limit\n",
        "Error 429\nToo many requests\nClient:\n198.51.100.8\nServer:\n203.0.113.1\n",
        "198.51.100.8, you ask too often",
        "2001:db8::8 - 429 Too Many Requests\n",
        "Too many requests from\n198.51.100.8\n",
        "<html>\nClient:\n198.51.100.8\nServer:\n203.0.113.1\n</html>\n"
      })
  void anErrorReplacesNeitherACopyNorAFile(String body) throws Exception {
    aReplyThatIsNoListDoesNotReplaceTheCopy(body);
    BlocklistLoader loader = new BlocklistLoader(List.of(own), store, new SourceStatus("b"));
    save(TWO, loader);
    assertThatThrownBy(() -> save(body, loader)).hasMessageContaining("stays in force");
    assertThat(entries()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "::1 # has scanned us\n",
        "::1,scanner\n",
        "::1\tscanner\n",
        "::1 17\n",
        "10.0.0.0/8 is private\n",
        "::1 scans\n::2 sends spam\n::3 too\n"
      })
  void aListMayShrinkAndHaveWords(String list) throws Exception {
    fetch(head(TWO) + TWO);
    fetch(head(list) + list);
    assertThat(feed.copy()).hasContent(list);
    BlocklistLoader loader = new BlocklistLoader(List.of(own), store, new SourceStatus("b"));
    save(TWO, loader);
    save(list, loader);
    assertThat(entries()).isEqualTo(list.lines().count());
  }

  @ParameterizedTest
  @ValueSource(strings = {"# Ours\n", "::1 scans\n", "Our list\n::1\n", "::1 scans\n::2 spams\n"})
  void aShortListWithWordsCanBeEdited(String first) throws Exception {
    List<Path> files = List.of(own, Files.writeString(folder.resolve("other.txt"), "::9\n"));
    save(first, new BlocklistLoader(files, store, new SourceStatus("b")));
    Files.writeString(files.getLast(), TWO);
    save("::3 ssh scanner\n", new BlocklistLoader(files, store, new SourceStatus("b")));
    assertThat(entries()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"# Ours\n", "::1 scans\n", "Our list\n::1\n::2\n::3\n::4\n"})
  void butNoPageReplacesIt(String first) throws Exception {
    BlocklistLoader loader = new BlocklistLoader(List.of(own), store, new SourceStatus("b"));
    save(first, loader);
    for (String page :
        List.of(
            "<html>\n<p>Your address is</p>\n::8\n</html>\n",
            "<h1>Too many requests</h1>\n::8\n",
            "Error\nClient:\n::8\n",
            "Too many requests from\n::8\n",
            "::8 has exceeded its limit\nTry again later\n",
            "Error 429\nToo many requests\nClient:\n::8\nServer:\n::9\n")) {
      assertThatThrownBy(() -> save(page, loader), page).hasMessageContaining("stays in force");
    }
  }

  @Test
  void norDoesAnErrorOfTheListsOwnSize() throws Exception {
    anErrorReplacesNeitherACopyNorAFile("Slow down\n192.0.2.8\n");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aVersionUnlikeTheLastReplacesNoListHoweverItComes(int kind) throws Exception {
    String whole = "192.0.2.10\n".repeat(30);
    String unlike =
        List.of(
                "bad.example\n".repeat(50) + TWO.repeat(3),
                TWO.repeat(3) + "192.0.2.1",
                TWO.repeat(3) + "Fatal error: out of memory\n")
            .get(kind);
    fetch(head(whole) + whole);
    assertThatThrownBy(() -> fetch(head(unlike) + unlike)).hasMessageContaining("stays in force");
    save(whole, new BlocklistLoader(List.of(own), store, new SourceStatus("b")));
    BlocklistLoader restarted = new BlocklistLoader(List.of(own), store, new SourceStatus("b"));
    assertThatThrownBy(() -> save(unlike, restarted)).hasMessageContaining("stays in force");
    save(TWO, restarted);
    assertThat(entries()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"86400", "Fri, 01 Jan 2100 00:00:00 GMT"})
  void aServerSaysWhenItIsAskedAgain(String time) {
    assertThatThrownBy(() -> fetch("HTTP/1.1 429 No\r\nRetry-After: " + time + "\r\n\r\n"))
        .cause()
        .isInstanceOfSatisfying(
            RefusedListException.class, refused -> assertThat(refused.retryAfter()).hasDays(1));
  }

  @Test
  void aFirstPageIsNoList() {
    assertThatThrownBy(() -> fetch(OK + "Link: </drop.txt?p=2>; rel=\"next\"\r\n\r\n" + TWO))
        .hasMessageContaining("several pages");
  }

  @Test
  void aListUnderATitleCanBeEdited() throws Exception {
    for (String list : List.of("Ours\n::1\n::2\n", "Ours\n::33\n", "Ours\n::4 scans\n")) {
      save(list, new BlocklistLoader(List.of(own), store, new SourceStatus("b")));
      assertThat(entries()).isEqualTo(list.lines().count() - 1);
    }
  }

  @Test
  void aFeedOfNamesAndAddressesGoesOn() throws Exception {
    String names = "a.example\nb.example\nc.example\nd.example\n";
    for (String list : List.of(names + TWO, names + TWO + "::1\n")) {
      fetch(head(list) + list);
      assertThat(feed.copy()).hasContent(list);
    }
  }

  @Test
  void anErrorIsNoFirstCopy() {
    assertThatThrownBy(() -> fetch(OK + "\r\n::1 has no subscription\n"))
        .hasMessageContaining("amid words");
    assertThat(feed.copy()).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "# names\n0.0.0.0 a.example\n0.0.0.0 b.example\n",
        "127.0.0.1\ta.example # malware\r\n",
        ":: a.example b.example\n:: c.example",
        "127.0.0.1 localhost\n::1 ip6-localhost\nff02::1 ip6-allnodes\n10.0.0.5 myhost\n",
        "0.0.0.0 adserver\n0.0.0.0 tracker-2 wpad # ads\n",
        "10.9.9.9\tadserver\r\n10.9.9.9\ttracker\r\n10.9.9.9\t3rdparty\r\n",
        "127.0.0.1 localhost\n10.0.0.5 printer\n10.0.0.6 nas nas.lan\n10.0.0.7 gateway\n",
        "10.9.9.9 a.example\n10.9.9.9 b.example\n10.9.9.9 xn--c-8sb.example.\n"
      })
  void aHostsFileReplacesNoListHoweverItComes(String hosts) throws Exception {
    aReplyThatIsNoListDoesNotReplaceTheCopy(hosts);
    BlocklistLoader loader = new BlocklistLoader(List.of(own), store, new SourceStatus("b"));
    save(TWO, loader);
    assertThatThrownBy(() -> save(hosts, loader)).hasMessageContaining("is a hosts file");
    Importer importer = new Importer(LogFormat.BLOCKLIST, new LocalSite(store), _ -> {});
    assertThatThrownBy(() -> importer.read(own, new LineOptions(Clock.systemUTC(), null)))
        .hasMessageContaining("is a hosts file");
    assertThat(entries()).isEqualTo(2);
  }

  @Test
  void aListMayNameItsHostsAndHaveOneThatResolvesToNowhere() throws Exception {
    BlocklistLoader loader = new BlocklistLoader(List.of(own), store, new SourceStatus("b"));
    save(
        "192.0.2.1 a.example\n192.0.2.1 b.example\n192.0.2.2 c.example\n127.0.0.1 d.example\n",
        loader);
    assertThat(entries()).isEqualTo(4);
  }

  private void save(String list, BlocklistLoader loader) throws IOException {
    Files.writeString(own, list);
    loader.step();
    loader.step();
  }

  @Test
  void aFeedThatNeverHadEntriesMayHaveNone() throws Exception {
    fetch(OK + "\r\n# None.\n");
    assertThat(feed.copy()).hasContent("# None.\n");
  }

  @Test
  void theLastReleasesCopyStaysInForce() throws Exception {
    Files.writeString(Files.createDirectories(feed.copy().getParent()).resolve("drop.txt"), TWO);
    assertThatThrownBy(() -> fetch(head(""))).hasMessageContaining("stays in force");
    assertThat(feed.copy()).hasContent(TWO);
  }

  @Test
  void aWithdrawnFeedStaysOutUntilItsContentChanges() throws Exception {
    BlocklistLoader loader = new BlocklistLoader(List.of(), store, new SourceStatus("b"));
    loader.use(List.of(feed.copy()), List.of(feed));
    load(TWO, loader);
    store.withdraw(Withdrawal.ofBatches(List.of(1L)));
    load(TWO, loader);
    assertThat(entries()).isZero();
    load("::1\n", loader);
    assertThat(entries()).isOne();
    load(TWO, loader);
    assertThat(entries()).isEqualTo(2);
  }

  @Test
  void withdrawingAListThatHasBeenReplacedDoesNotBarIt() throws Exception {
    BlocklistLoader loader = new BlocklistLoader(List.of(), store, new SourceStatus("b"));
    loader.use(List.of(feed.copy()), List.of(feed));
    load(TWO, loader);
    load("::1\n", loader);
    store.withdraw(Withdrawal.ofBatches(List.of(1L)));
    load(TWO, loader);
    assertThat(entries()).isEqualTo(2);
  }

  @Test
  void aWithdrawnFileStaysOutThoughItIsCopied(@TempDir Path lists) throws Exception {
    for (String name : List.of("original", "copy")) {
      Path file = Files.writeString(lists.resolve(name), TWO);
      BlocklistLoader loader = new BlocklistLoader(List.of(file), store, new SourceStatus("b"));
      loader.step();
      loader.step();
      store.withdraw(Withdrawal.ofBatches(List.of(1L)));
      assertThat(entries()).isZero();
    }
  }

  @Test
  void aListThatIsKeptOutIsReportedUntilItChanges() throws Exception {
    SourceStatus status = new SourceStatus("b");
    BlocklistLoader loader = new BlocklistLoader(List.of(own), store, status);
    save(TWO, loader);
    store.withdraw(Withdrawal.ofBatches(List.of(1L)));
    save(TWO + "# again\n", loader);
    assertThat(status.trouble()).get().asString().contains("withdrawn");

    SourceStatus restarted = new SourceStatus("b");
    loader = new BlocklistLoader(List.of(own), store, restarted);
    loader.step();
    assertThat(restarted.trouble()).isEqualTo(status.trouble());
    save(TWO + "::1\n", loader);
    assertThat(entries()).isEqualTo(3);
    assertThat(restarted.trouble()).isEmpty();
  }

  private void load(String list, BlocklistLoader loader) throws Exception {
    fetch(head(list) + list);
    loader.step();
    loader.step();
  }

  @Test
  void norDoesOneThatBreaksOff() throws Exception {
    fetch(head(TWO) + TWO);
    for (String cut : List.of(head(TWO) + "192.0.2.1\n", OK + "\r\n192.0.2.1\n192.")) {
      assertThatThrownBy(() -> fetch(cut)).hasMessageContaining("stays in force");
      assertThat(feed.copy()).hasContent(TWO);
    }
    fetch(OK + "\r\n::1\n");
    assertThat(feed.copy()).hasContent("::1\n");
  }

  private void loadByTheLastRelease(String list) throws Exception {
    save(list, new BlocklistLoader(List.of(own), store, new SourceStatus("b")));
    String former = store.position("blocklists").orElseThrow().replaceAll("(\\w+)=\\S+", "+$1");
    store.append(LogBatch.withoutRows().withBookmark(new Bookmark("blocklists", former)));
  }

  private BlocklistLoader upgradeFromTheLastRelease() throws Exception {
    loadByTheLastRelease(TWO.repeat(10));
    BlocklistLoader upgraded = new BlocklistLoader(List.of(own), store, new SourceStatus("b"));
    upgraded.step();
    return upgraded;
  }

  @Test
  void aFileThatWasRefusedAfterAnUpgradeStaysOutAfterARestart() throws Exception {
    BlocklistLoader upgraded = upgradeFromTheLastRelease();
    String error = "198.51.100.8,rate limit exceeded\n";
    assertThatThrownBy(() -> save(error, upgraded)).hasMessageContaining("stays in force");

    BlocklistLoader restarted = new BlocklistLoader(List.of(own), store, new SourceStatus("b"));
    restarted.step();
    var _ = catchThrowable(restarted::step);
    assertThat(entries()).as("entries").isGreaterThan(1);
  }

  @Test
  void soDoesOneThatChangedWhileThePeerWasUpgraded() throws Exception {
    loadByTheLastRelease(TWO.repeat(10));
    BlocklistLoader upgraded = new BlocklistLoader(List.of(own), store, new SourceStatus("b"));
    for (String wrong : List.of("198.51.100.8,rate limit exceeded\n", TWO.repeat(3).strip())) {
      assertThatThrownBy(() -> save(wrong, upgraded)).hasMessageContaining("stays in force");
    }
    save("::1\n", upgraded);
    assertThat(entries()).isOne();
  }

  @Test
  void aClosingLineThatWasLearnedAfterAnUpgradeIsMissedAfterARestart() throws Exception {
    loadByTheLastRelease(TWO.repeat(10) + "# End\n");
    new BlocklistLoader(List.of(own), store, new SourceStatus("b")).step();

    BlocklistLoader restarted = new BlocklistLoader(List.of(own), store, new SourceStatus("b"));
    assertThatThrownBy(() -> save(TWO, restarted)).hasMessageContaining("breaks off");
  }

  @Test
  void aFileThatTheLastReleaseLoadedIsJudgedByItsSize() throws Exception {
    BlocklistLoader upgraded = upgradeFromTheLastRelease();
    assertThatThrownBy(() -> save("198.51.100.8,rate limit exceeded\n", upgraded))
        .hasMessageContaining("stays in force");
    save("::1\n", upgraded);
    assertThat(entries()).isOne();
  }

  @Test
  void aFileIsEmptiedOnlyOnPurpose() throws Exception {
    Path blank = Files.createFile(folder.resolve("blank.txt"));
    BlocklistLoader loader = new BlocklistLoader(List.of(blank, own), store, new SourceStatus("b"));
    loader.step();
    loader.step();
    Files.writeString(own, "");
    loader.step();
    assertThatThrownBy(loader::step).hasMessageContaining("own.txt is empty");
    assertThat(entries()).isEqualTo(1);

    Files.writeString(own, "# Nobody, for now.\n");
    loader.step();
    loader.step();
    assertThat(entries()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 70})
  void aReloadLetsADownloadGoOn(int sentBefore) throws Exception {
    String reply = head(TWO) + TWO;
    sources.loadBlocklists(List.of(feed.copy()), List.of(feed));
    try (Socket client = accept()) {
      write(client, reply.substring(0, sentBefore));
      BlocklistFeed rarer = new BlocklistFeed(feed.url(), Duration.ofHours(1), feed.folder());
      sources.loadBlocklists(List.of(feed.copy(), own), List.of(rarer));
      write(client, reply.substring(sentBefore));
      await(() -> entries() == 3);
    }
    server.setSoTimeout(1);
    assertThatThrownBy(server::accept).as("a second download").isInstanceOf(IOException.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 70})
  void aRemovedFeedsDownloadEndsAtOnceAndLeavesNothing(int sentBefore) throws Exception {
    sources.loadBlocklists(List.of(feed.copy()), List.of(feed));
    try (Socket client = accept()) {
      write(client, (head(TWO) + TWO).substring(0, sentBefore));
      sources.loadBlocklists(List.of(own), List.of());
      await(() -> entries() == 1);
      assertThat(feed.copy()).doesNotExist();
      assertThat(sources.statuses()).map(SourceStatus::name).containsExactly("blocklist");

      sources.loadBlocklists(List.of(feed.copy()), List.of(feed));
      try (Socket successor = accept()) {
        write(successor, head(TWO) + TWO);
      }
      await(() -> entries() == 2);
    }
  }

  @Test
  void aCancelledDownloadDoesNotDialAgain() throws Exception {
    for (int round = 0; round < 100; round++) {
      sources.loadBlocklists(List.of(feed.copy()), List.of(feed));
      // This asserts that the next connection brings a request.
      try (var _ = accept()) {
        sources.loadBlocklists(List.of(), List.of());
      }
    }
  }

  @Test
  void aFileThatIsRemovedWhileItIsReadNeverComesInForce() throws Exception {
    Path large = Files.writeString(folder.resolve("large.txt"), "ip\n" + TWO.repeat(1_000_000));
    sources.loadBlocklists(List.of(own, large), List.of());
    await(() -> sources.statuses().getFirst().tally().skipped() > 0);
    sources.loadBlocklists(List.of(own), List.of());
    long before = store.head().sequence();
    await(() -> entries() == 1);
    sources.close();
    assertThat(Thread.getAllStackTraces().keySet())
        .map(Thread::getName)
        .doesNotContain("blocklist");
    assertThat(store.batches(Long.MAX_VALUE, 9, null))
        .filteredOn(batch -> batch.sequence() > before)
        .map(BatchEntry::rows)
        .containsExactly(1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theListGoesWithItsLastFileAndComesBackWithIt(boolean restarts) throws Exception {
    sources.loadBlocklists(List.of(own), List.of());
    await(() -> entries() == 1);
    if (restarts) {
      sources.close();
      sources = new Sources(store, new FileDisk(folder.resolve("exporters")));
    }
    sources.loadBlocklists(List.of(), List.of());
    await(() -> entries() == 0);
    sources.loadBlocklists(List.of(own), List.of());
    await(() -> entries() == 1);
  }

  @Test
  void butOneThatWasPostedSinceStays() throws Exception {
    BlocklistLoader loader = new BlocklistLoader(List.of(own), store, new SourceStatus("b"));
    loader.step();
    loader.step();
    BlockedNetwork posted = new BlockedNetwork(IpNetwork.parse("192.0.2.0/24"), null, null);
    store.append(LogBatch.of(Table.BLOCKLIST, List.of(posted, posted)));
    loader.use(List.of(), List.of());
    loader.step();
    loader.step();
    assertThat(store.head().sequence()).isEqualTo(2);
  }

  @Test
  void aListThatIsNotLoadedIsAGapOfTheBlocklistAlone() throws Exception {
    Path late = folder.resolve("late.txt");
    sources.loadBlocklists(List.of(own, late), List.of());
    assertThat(gaps(Table.BLOCKLIST)).containsExactly("not_stored");
    assertThat(gaps(Table.FIREWALL)).isEmpty();
    Files.writeString(late, TWO);
    await(() -> gaps(Table.BLOCKLIST).isEmpty());
    assertThat(entries()).isEqualTo(3);
    Files.writeString(late, "<p>503</p>\n");
    await(() -> gaps(Table.BLOCKLIST).equals(List.of("not_stored")));
    sources.loadBlocklists(List.of(), List.of());
    await(() -> gaps(Table.BLOCKLIST).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.1.1.4:80", "1.1.1.0 24", "1.1.1.6 - 9", "1.1.1.6 to 2.9 # lab"})
  void aLineThatIsNotUnderstoodIsAGapWhileItsListIsInForce(String line) throws Exception {
    save(TWO + line + "\n", new BlocklistLoader(List.of(own), store, new SourceStatus("b")));
    stop();
    start();
    assertThat(gaps(Table.BLOCKLIST)).containsExactly("malformed");
    assertThat(gaps(Table.FIREWALL)).isEmpty();
    save(
        TWO + "1.1.1.6 - 2027-01-09\n1.1.1.7 3\n1.1.1.8 # no newline",
        new BlocklistLoader(List.of(own), store, new SourceStatus("b")));
    assertThat(gaps(Table.BLOCKLIST)).isEmpty();
  }

  @Test
  void anAddressInItsIpv6FormIsListedInBoth() {
    RowList list = new RowList(null);
    for (String line : List.of("::ffff:1.1.1.7", "::ffff:1.1.2.0/120", "::ffff:0:0/96")) {
      new BlocklistParser("own").accept(line, () -> "", list);
    }
    assertThat(list.rows)
        .map(row -> ((BlockedNetwork) row).network().toString())
        .containsExactly(
            "::ffff:1.1.1.7/128",
            "1.1.1.7/32",
            "::ffff:1.1.2.0/120",
            "1.1.2.0/24",
            "::ffff:0.0.0.0/96");
  }

  @Test
  void aCopyIsAsOldAsItsFetchWhateverItsFileSays() throws Exception {
    feed = new BlocklistFeed(feed.url(), Duration.ofHours(1), feed.folder());
    fetch(head(TWO) + TWO);
    Files.setLastModifiedTime(feed.copy(), FileTime.fromMillis(0));
    // With nobody to reply, a fetch would fail.
    assertThat(new FeedFetcher(feed).step()).isFalse();

    restoreCopy();
    fetch(head("::1\n") + "::1\n");
    assertThat(feed.copy()).hasContent("::1\n");
  }

  @Test
  void afterALossAListHasAGapUntilItsFeedIsFetched() throws Exception {
    feed = new BlocklistFeed(feed.url(), Duration.ofHours(1), feed.folder());
    BlocklistLoader loader = new BlocklistLoader(List.of(), store, new SourceStatus("b"));
    loader.use(List.of(feed.copy(), own), List.of(feed));
    load(TWO, loader);
    restoreCopy();
    Gap lost = new Gap(null, 0, System.currentTimeMillis(), GapCause.LOST_LOGS, null);
    store.losses().show(() -> List.of(new Losses.Loss(lost, 1, true)));

    save("10.0.0.0/16\n", loader);
    assertThat(gaps(Table.BLOCKLIST))
        .as("loaded anew from the old copy")
        .containsExactly("lost_logs");

    load(TWO, loader);
    assertThat(gaps(Table.BLOCKLIST)).isEmpty();
    assertThat(store.head().sequence()).isEqualTo(2);
  }

  private void restoreCopy() throws IOException {
    MoreFiles.deleteDirectoryContents(feed.copy().resolveSibling(""));
    Files.writeString(feed.copy(), TWO);
  }

  private List<String> gaps(Table table) throws Exception {
    try (Snapshot snapshot = store.pin()) {
      return snapshot.covered(() -> Map.of(table, Period.ALWAYS)).getGapsList().stream()
          .map(CoveredSite.Gap::getCause)
          .toList();
    }
  }

  private void fetch(String reply) throws Exception {
    FutureTask<Boolean> step = new FutureTask<>(new FeedFetcher(feed)::step);
    Thread.ofPlatform().start(step);
    try (Socket client = accept()) {
      write(client, reply);
    }
    step.get(60, SECONDS);
  }

  /** Returns a connection whose request has been read. */
  private Socket accept() throws IOException {
    Socket client = server.accept();
    BufferedReader in = new BufferedReader(new InputStreamReader(client.getInputStream(), UTF_8));
    assertThat(in.lines().takeWhile(line -> !line.isEmpty())).contains("GET /drop.txt HTTP/1.1");
    return client;
  }

  private static String head(String body) {
    return OK + "Content-Length: " + body.length() + "\r\n\r\n";
  }

  private static void write(Socket client, String text) throws IOException {
    client.getOutputStream().write(text.getBytes(UTF_8));
  }

  private long entries() throws Exception {
    return count(store, Table.BLOCKLIST);
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(20);
    }
  }
}
