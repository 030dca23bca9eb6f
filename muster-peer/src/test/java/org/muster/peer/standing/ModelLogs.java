package org.muster.peer.standing;

import static org.muster.peer.saved.JsonFiles.JSON;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.net.InetAddresses;
import com.google.protobuf.ByteString;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import org.muster.core.plan.ListEncoding;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.Outcome.Refusal;
import org.muster.core.schema.Timestamps;
import org.muster.peer.api.Questions;
import org.muster.peer.api.Questions.Question;
import org.muster.peer.api.Verdict;

/** Sites with flows, which answer a watch for their addresses as real ones do. */
final class ModelLogs implements Pact {
  /** Its batch's number is its place among all flows, from 1. */
  record Flow(String site, String source, String target, long millis, long storedMillis) {}

  final List<Flow> flows = new ArrayList<>();
  final Set<String> away = new TreeSet<>();

  /** The last batch that each tick read at each site, until that site restarts. */
  final Map<String, Map<Long, Integer>> batches = new HashMap<>();

  Runnable whileAsked = () -> {};
  double budgetShare;
  int asked;

  /** So many flows make a row. */
  int threshold = 1;

  private final List<String> sites;
  private final LongUnaryOperator windowStart;
  private final LongSupplier askersClock;
  private final LongSupplier sitesClock;

  ModelLogs(
      List<String> sites,
      LongUnaryOperator windowStart,
      LongSupplier askersClock,
      LongSupplier sitesClock) {
    this.sites = sites;
    this.windowStart = windowStart;
    this.askersClock = askersClock;
    this.sitesClock = sitesClock;
  }

  @Override
  public String site() {
    return sites.getFirst();
  }

  @Override
  public boolean isReady() {
    return true;
  }

  @Override
  public Result ask(Question question, Predicate<ByteString> isWorthStoring) {
    asked++;
    whileAsked.run();
    int members = question.isLocal() ? 0 : sites.size();
    if (away.size() > sites.size() / 2) {
      return new Result(new Verdict.Refused(Refusal.getDefaultInstance()), 0, members);
    }
    ByteString answer = ByteString.copyFromUtf8(answer(question).toString());
    boolean isStored = isWorthStoring.test(answer) && !question.isLocal();
    return new Result(
        isStored ? new Verdict.Answered(answer) : new Verdict.Unstored(), budgetShare, members);
  }

  private ObjectNode answer(Question question) {
    long asOf = question.asOfMillis();
    Questions.Tick tick = question.tick();
    long from = tick.sweptFromMillis().orElse(windowStart.applyAsLong(asOf));
    long until = tick.isBounded() || tick.sweptFromMillis().isPresent() ? asOf : Long.MAX_VALUE;
    Set<String> listed = entriesOf(question);
    ObjectNode answer =
        JSON.createObjectNode()
            .put("id", "answer-" + asked)
            .put("sql", question.sql())
            .put("as_of", Timestamps.format(asOf))
            .put("local", question.isLocal());
    ArrayNode columns = answer.putArray("columns");
    List.of("src_ip", "dst_ip")
        .forEach(name -> columns.addObject().put("name", name).put("type", "inet"));
    ArrayNode rows = answer.putArray("rows");
    flows.stream()
        .limit(tick.snapshot().map(CoveredSite::getSequence).orElse(Long.MAX_VALUE))
        .filter(flow -> !away.contains(flow.site) && flow.millis >= from && flow.millis <= until)
        .filter(flow -> question.lists().isEmpty() || listed.contains(flow.target))
        .map(flow -> List.of(flow.source, flow.target))
        .collect(ImmutableMultiset.toImmutableMultiset())
        .forEachEntry(
            (ends, count) -> {
              if (count >= threshold) {
                rows.addArray().add(ends.getFirst()).add(ends.getLast());
              }
            });
    ArrayNode warnings = answer.putArray("warnings");
    question
        .warnings()
        .forEach(
            each ->
                warnings.addObject().put("code", each.getCode()).put("message", each.getMessage()));
    ObjectNode manifest = answer.putObject("manifest").put("members", sites.size());
    ArrayNode covered = manifest.putArray("covered");
    ArrayNode missing = manifest.putArray("missing");
    for (String site : sites) {
      if (away.contains(site)) {
        missing.addObject().put("site", site);
      } else {
        ObjectNode entry =
            covered
                .addObject()
                .put("site", site)
                .put("sequence", flows.size())
                .put("snapshot", "01");
        flows.stream()
            .filter(flow -> flow.site.equals(site))
            .mapToLong(Flow::millis)
            .max()
            .ifPresent(newest -> entry.put("newest_record", Timestamps.format(newest)));
        if (tick.earlierMillis() != 0) {
          tellOfLateRecords(site, question, entry.putArray("late_records"));
        }
      }
    }
    return answer;
  }

  private void tellOfLateRecords(String site, Question question, ArrayNode spans) {
    long asOf = question.asOfMillis();
    Questions.Tick tick = question.tick();
    Map<Long, Integer> remembered = batches.computeIfAbsent(site, _ -> new HashMap<>());
    remembered.merge(asOf, flows.size(), Math::min);
    long since = sitesClock.getAsLong() - (askersClock.getAsLong() - tick.earlierMillis()) - 20_000;
    long byClock = flows.stream().takeWhile(flow -> flow.storedMillis < since).count();
    long read =
        remembered.getOrDefault(
            tick.earlierMillis(), (int) Math.min(byClock, tick.earlierBatch().orElse(byClock)));
    long start = windowStart.applyAsLong(asOf);
    for (boolean isOld : List.of(true, false)) {
      LongSummaryStatistics times =
          flows.stream()
              .skip(read)
              .filter(flow -> flow.site.equals(site) && flow.millis < asOf)
              .mapToLong(Flow::millis)
              .filter(millis -> millis < start - 3_600_000 == isOld)
              .summaryStatistics();
      if (times.getCount() > 0) {
        spans
            .addObject()
            .put("from", Timestamps.format(times.getMin() / 1000 * 1000))
            .put(
                "to",
                Timestamps.format(Math.ceilDiv(times.getMax() + 1 + asOf - start, 1000) * 1000));
      }
    }
  }

  private static Set<String> entriesOf(Question question) {
    Set<String> addresses = new HashSet<>();
    question
        .lists()
        .forEach(
            list ->
                ListEncoding.read(
                    list.reference(),
                    list.content(),
                    (value, _) -> addresses.add(text(value.getNetwork().getAddress()))));
    return addresses;
  }

  private static String text(ByteString address) {
    try {
      return InetAddresses.toAddrString(InetAddress.getByAddress(address.toByteArray()));
    } catch (UnknownHostException malformed) {
      throw new AssertionError(malformed);
    }
  }
}
