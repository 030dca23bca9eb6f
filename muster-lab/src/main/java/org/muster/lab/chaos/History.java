package org.muster.lab.chaos;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.common.hash.HashCode;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.muster.client.MusterClient.Receipt;
import org.muster.lab.load.Inquiry;
import org.muster.lab.load.Outcome;

/** What the clients sent and got, in memory and as lines of JSON. Thread-safe. */
final class History implements Closeable {
  /** A batch that a site acknowledged. It was the site's {@code number}th. */
  record Stored(int site, long number, Receipt receipt, long acknowledgedMillis) {}

  /**
   * An attempt to fetch an answer.
   *
   * @param result {@link #FOUND}, an error's code, or silence
   * @param healed whether every fault had been undone by then
   */
  record Fetch(String id, int site, String result, Optional<HashCode> digest, boolean healed) {
    static final String FOUND = "found";
  }

  private final Writer lines;
  private final List<Stored> batches = new ArrayList<>();
  private final List<Inquiry> inquiries = new ArrayList<>();
  private final List<Outcome.Answered> answers = new ArrayList<>();
  private final List<Fetch> fetches = new ArrayList<>();

  History(Writer lines) {
    this.lines = lines;
  }

  synchronized void add(Stored batch) {
    batches.add(batch);
    write(
        event("batch", batch.site())
            .put("number", batch.number())
            .put("rows", batch.receipt().rows())
            .put("sequence", batch.receipt().sequence())
            .put("snapshot", batch.receipt().snapshot()));
  }

  synchronized void add(Inquiry inquiry, String reply) {
    inquiries.add(inquiry);
    if (inquiry.outcome() instanceof Outcome.Answered answer) {
      answers.add(answer);
    }
    write(
        event("question", inquiry.asker())
            .put("sent_ms", inquiry.sentMillis())
            .put("sql", inquiry.question().sql())
            .put("min_coverage", inquiry.terms().minCoverage())
            .put("outcome", inquiry.outcome().label())
            .putRawValue("reply", new RawValue(reply.replace('\n', ' '))));
  }

  synchronized void add(Fetch fetch) {
    fetches.add(fetch);
    write(
        event("fetch", fetch.site())
            .put("id", fetch.id())
            .put("result", fetch.result())
            .put("sha256", fetch.digest().map(HashCode::toString).orElse(null)));
  }

  synchronized List<Stored> batches() {
    return List.copyOf(batches);
  }

  synchronized List<Inquiry> inquiries() {
    return List.copyOf(inquiries);
  }

  synchronized List<Outcome.Answered> answers() {
    return List.copyOf(answers);
  }

  synchronized List<Fetch> fetches() {
    return List.copyOf(fetches);
  }

  @Override
  public synchronized void close() throws IOException {
    lines.close();
  }

  private static ObjectNode event(String kind, int site) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("event", kind)
        .put("at_ms", System.currentTimeMillis())
        .put("site", site);
  }

  private void write(ObjectNode event) {
    try {
      lines.write(event + "\n");
    } catch (IOException trouble) {
      throw new UncheckedIOException(trouble);
    }
  }
}
