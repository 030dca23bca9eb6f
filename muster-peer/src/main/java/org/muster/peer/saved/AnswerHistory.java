package org.muster.peer.saved;

import static org.muster.peer.saved.JsonFiles.JSON;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.core.masking.AddressesInText;
import org.muster.core.query.Audience;
import org.muster.core.runtime.Disk;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.Timestamps;
import org.muster.peer.api.AnswerSummary;
import org.muster.peer.api.BlockingCalls;
import org.muster.peer.api.Questions.Question;
import org.muster.peer.api.Routes;
import org.muster.peer.http.Exchange;
import org.muster.peer.http.HttpException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The list of the latest answers that were given at this site, through any client.
 *
 * <p>It is kept in pages of a few entries, so that an answer costs one small write and the oldest
 * entries go with their file. No reply waits for that write, so a crash can lose the last entries,
 * though not the answers that they name. All work is done in order on one thread.
 */
public final class AnswerHistory {
  static final int MOST_ENTRIES = 1_000;

  private static final Logger LOG = LoggerFactory.getLogger(AnswerHistory.class);
  private static final int PAGE_ENTRIES = 20;
  private static final int MOST_SQL_CHARACTERS = 2_000;
  private static final int MOST_SCOPE_CHARACTERS = 200;
  private static final int USUAL_LIMIT = 50;

  /**
   * One answer. Times are in ISO 8601, and long texts are cut short. One for all sites has no
   * scope.
   */
  record Entry(
      String id,
      String sql,
      String analyst,
      String asOf,
      String answeredAt,
      int rows,
      int covered,
      int members,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable String scope) {
    Entry without(IpAddress host) {
      String rest = AddressesInText.without(host, sql);
      return new Entry(id, rest, analyst, asOf, answeredAt, rows, covered, members, scope);
    }
  }

  /** One file of the history. Pages are numbered from 0, and entries are oldest first. */
  record Page(long number, List<Entry> entries) {}

  private final JsonFiles<Page> records;
  private final Executor thread;
  private final NavigableMap<Long, List<Entry>> pages = new TreeMap<>();

  /**
   * Reads the history from its disk.
   *
   * @param thread runs one task at a time, in order
   */
  public AnswerHistory(Disk disk, Executor thread) throws IOException {
    this.records = new JsonFiles<>(disk, Page.class);
    this.thread = thread;
    records.forEach(page -> pages.put(page.number(), new ArrayList<>(page.entries())));
  }

  public void addTo(Routes routes) {
    new BlockingCalls(routes, thread).add("GET /v1/answers", call -> list(call.exchange()));
  }

  /** Notes an answer without blocking. A list that is asked for afterwards holds it. */
  void note(Question question, ByteString answer) {
    long now = System.currentTimeMillis();
    // Only the entry waits for the disk, since an answer and a question's lists may be large.
    Entry entry = entry(question, AnswerSummary.of(answer), now);
    try {
      thread.execute(() -> append(entry));
    } catch (RejectedExecutionException full) {
      LOG.warn("An answer is left out of the history, because the disk is too slow.");
    }
  }

  /** Takes an address out of the questions' texts. Call it on the history's thread. */
  public void erase(IpAddress host) throws IOException {
    for (Map.Entry<Long, List<Entry>> page : pages.entrySet()) {
      List<Entry> rest = page.getValue().stream().map(entry -> entry.without(host)).toList();
      if (!rest.equals(page.getValue())) {
        records.write(page.getKey().toString(), new Page(page.getKey(), rest));
        page.getValue().replaceAll(entry -> entry.without(host));
      }
    }
  }

  /** All entries, newest first. */
  Stream<Entry> entries() {
    return pages.descendingMap().values().stream()
        .flatMap(page -> page.reversed().stream())
        .limit(MOST_ENTRIES);
  }

  private static Entry entry(Question question, AnswerSummary answer, long now) {
    return new Entry(
        answer.id(),
        Ascii.truncate(question.sql(), MOST_SQL_CHARACTERS, "..."),
        question.analyst(),
        Timestamps.format(question.asOfMillis()),
        Timestamps.format(now),
        answer.rows(),
        answer.covered(),
        answer.members(),
        Ascii.truncate(Audience.of(question.terms()).toString(), MOST_SCOPE_CHARACTERS, "..."));
  }

  private void append(Entry entry) {
    if (pages.isEmpty() || pages.lastEntry().getValue().size() >= PAGE_ENTRIES) {
      pages.put(pages.isEmpty() ? 0 : pages.lastKey() + 1, new ArrayList<>());
    }
    Page last = new Page(pages.lastKey(), pages.lastEntry().getValue());
    last.entries().add(entry);
    try {
      while (pages.size() > MOST_ENTRIES / PAGE_ENTRIES + 1) {
        records.delete(pages.pollFirstEntry().getKey().toString());
      }
      records.write(Long.toString(last.number()), last);
    } catch (IOException trouble) {
      LOG.warn("Cannot save the history of answers: {}", trouble.toString());
    }
  }

  private JsonNode list(Exchange exchange) throws HttpException {
    Integer limit = Ints.tryParse(exchange.parameter("limit").orElse("" + USUAL_LIMIT));
    if (limit == null || limit < 0) {
      throw HttpException.badRequest("limit must be a number of answers, such as 50.");
    }
    Optional<String> analyst = exchange.parameter("analyst");
    String text = exchange.parameter("contains").orElse("").toLowerCase(Locale.ROOT);
    List<Entry> found =
        entries()
            .filter(entry -> analyst.map(entry.analyst()::equals).orElse(true))
            .filter(entry -> entry.sql().toLowerCase(Locale.ROOT).contains(text))
            .limit(limit)
            .toList();
    return JSON.valueToTree(Map.of("answers", found));
  }
}
