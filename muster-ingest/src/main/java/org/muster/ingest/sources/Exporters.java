package org.muster.ingest.sources;

import static java.util.Comparator.comparing;

import com.google.common.base.Strings;
import com.google.common.base.Ticker;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.SequenceLoss;
import org.muster.ingest.sources.Delivery.Way;
import org.muster.ingest.sources.SenderRecord.Finding;
import org.muster.ingest.sources.SenderRecord.Name;
import org.muster.store.batches.Gap;

/**
 * The {@link SenderRecord}s of one source. A gap is shown while a record gives it, and is kept for
 * the store once that no longer does. Thread-safe.
 */
public final class Exporters {
  /** UDP's senders are easily forged. Newcomers are left out, since a silent one must not be. */
  private static final int MOST_ADDRESSES = 1_000;

  private static final int MOST_HOSTS = 10_000;
  private static final int MOST_ENDED = 1_000;
  private static final Pattern ENDS_AN_ADDRESS =
      Pattern.compile("(\\d{1,3}\\.){3}$|:\\p{XDigit}*:$");
  private static final Pattern LAST_NUMBER = Pattern.compile("(.*?)(\\d{1,18}+)(\\D*+)");

  /**
   * What is known of one exporter.
   *
   * @param number stands for the address where that must not be shown
   * @param lostDatagrams by the sequence numbers of NetFlow v9 and sFlow
   * @param lostRecords by those of NetFlow v5 and IPFIX, which number records instead
   * @param hosts those that its lines name, each with its name for an address
   */
  public record Report(
      String address,
      int number,
      long records,
      long recordsInLastMinute,
      Duration sinceLastRecord,
      Duration usualPause,
      boolean silent,
      long lostDatagrams,
      long lostRecords,
      List<Report> hosts) {}

  private final Ticker ticker;
  private final InstantSource clock;
  private boolean watchesLogs;

  /** An address comes before its hosts. */
  private final Map<Name, SenderRecord> senders = new LinkedHashMap<>();

  private int hosts;
  private int numbered;
  private boolean hasNews;

  /** The gaps that have ended, and that the store has not taken yet. */
  private final List<Gap> ended = new ArrayList<>();

  Exporters(Ticker ticker, InstantSource clock) {
    this.ticker = ticker;
    this.clock = clock;
  }

  /** For the writers of files, whose names no stranger can forge. */
  synchronized void watchAnyNumber() {
    watchesLogs = true;
  }

  /** Notes what has just come by a socket, on this connection or else on 0. */
  void note(Delivery delivery, long connection) {
    note(delivery, Way.SOCKET, clock.millis(), connection);
  }

  void note(Delivery delivery, Way way, long arrivalMillis) {
    note(delivery, way, arrivalMillis, 0);
  }

  private synchronized void note(Delivery delivery, Way way, long arrivalMillis, long connection) {
    long now = ticker.read();
    delivery
        .parts()
        .forEach(
            (host, part) -> {
              boolean mayBeNew = way != Way.BACKLOG || part.quoted > 0;
              SenderRecord whole = find(new Name(delivery.address(), ""), null, mayBeNew);
              if (whole == null) {
                return;
              }
              // Most hosts of a relay may be no firewalls.
              mayBeNew &= part.records + part.quoted > 0;
              SenderRecord named =
                  host.isEmpty() ? null : find(new Name(delivery.address(), host), whole, mayBeNew);
              SenderRecord writer = named == null ? whole : named;
              if (watchesLogs && part.records > 0 && writer.isNew()) {
                succeedLowerNumber(writer, whole, now);
              }
              if (named != null) {
                change(whole, now, each -> each.count(part, way, now));
              }
              if (writer.isCutOff()) {
                disconnect(writer.connection());
              }
              long before = writer.connection();
              change(
                  writer,
                  now,
                  each -> {
                    each.count(part, way, now);
                    each.judge(part, arrivalMillis, connection);
                  });
              hasNews |= writer.connection() != before;
              Optional.ofNullable(writer.endStop(part, arrivalMillis)).ifPresent(this::end);
            });
  }

  private @Nullable SenderRecord find(Name name, @Nullable SenderRecord whole, boolean mayBeNew) {
    SenderRecord known = senders.get(name);
    boolean hasRoom =
        whole == null ? watchesLogs || senders.size() - hosts < MOST_ADDRESSES : hosts < MOST_HOSTS;
    if (known == null && mayBeNew && hasRoom) {
      known = new SenderRecord(name, whole == null ? ++numbered : 0, whole, ticker, clock);
      senders.put(name, known);
      hosts += whole == null ? 0 : 1;
    }
    return known;
  }

  /**
   * Has a new sender go on from its namesake in the log with the number before, if there is one.
   */
  private void succeedLowerNumber(SenderRecord writer, SenderRecord log, long now) {
    Matcher name = LAST_NUMBER.matcher(log.name.address());
    if (!name.matches() || ENDS_AN_ADDRESS.matcher(name.group(1)).find()) {
      return;
    }
    String lower = Long.toString(Long.parseLong(name.group(2)) - 1);
    for (String number : List.of(lower, Strings.padStart(lower, name.group(2).length(), '0'))) {
      String former = name.group(1) + number + name.group(3);
      SenderRecord before = senders.get(new Name(former, writer.name.host()));
      SenderRecord itsLog = senders.get(new Name(former, ""));
      if (before != null && itsLog != null && writer.goOnFrom(before, now) && log.isNew()) {
        var _ = log.goOnFrom(itsLog, now);
      }
    }
  }

  /** Changes a record, and keeps each of its gaps that it gives no longer. */
  private void change(SenderRecord sender, long now, Consumer<SenderRecord> change) {
    List<Finding> before = sender.findings(now);
    boolean owed = sender.mayOweAGap();
    change.accept(sender);
    hasNews |= sender.mayOweAGap() != owed;
    if (!before.isEmpty()) {
      List<Gap> after = gapsOf(sender.findings(now)).toList();
      gapsOf(before)
          .filter(gap -> after.stream().noneMatch(lasting -> encloses(lasting, gap)))
          .forEach(this::end);
    }
  }

  private static Stream<Gap> gapsOf(List<Finding> findings) {
    return findings.stream().flatMap(finding -> finding.gaps().stream());
  }

  private static boolean encloses(Gap outer, Gap inner) {
    return outer.cause() == inner.cause() && outer.and(inner).equals(outer);
  }

  /** Says that a connection's sender has closed it, or has been heard on another. */
  synchronized void disconnect(long connection) {
    changeAllOn(connection, SenderRecord::disconnect);
  }

  /** Says that a connection has ended without its sender's knowledge. */
  synchronized void cutOff(long connection) {
    changeAllOn(connection, SenderRecord::cutOff);
  }

  private void changeAllOn(long connection, Consumer<SenderRecord> change) {
    long now = ticker.read();
    for (SenderRecord sender : senders.values()) {
      if (sender.connection() == connection) {
        change(sender, now, change);
        hasNews = true;
      }
    }
  }

  /** Forgets all senders, since their source is removed. Their gaps until now stay. */
  synchronized void retireAll() {
    forget(_ -> true);
  }

  private void forget(Predicate<SenderRecord> isGone) {
    long now = ticker.read();
    for (SenderRecord sender : List.copyOf(senders.values())) {
      boolean isHost = !sender.name.host().isEmpty();
      if (isGone.test(sender) || !senders.containsKey(new Name(sender.name.address(), ""))) {
        gapsOf(sender.findings(now)).forEach(this::end);
        senders.remove(sender.name);
        hosts -= isHost ? 1 : 0;
      }
    }
  }

  /** A store that takes nothing for long must not make the list grow without end. */
  private void end(Gap gap) {
    hasNews = true;
    ended.add(gap);
    if (ended.size() > MOST_ENDED) {
      PendingGaps byCause = new PendingGaps();
      ended.forEach(byCause::add);
      ended.clear();
      ended.addAll(byCause.all());
    }
  }

  /** Returns the gaps that no batch has yet: those that last, and those that have ended. */
  synchronized List<Gap> gaps() {
    List<Gap> all = new ArrayList<>(ended);
    long now = ticker.read();
    for (SenderRecord sender : senders.values()) {
      sender.findings(now).forEach(finding -> all.addAll(finding.gaps()));
    }
    return joined(all);
  }

  /** Joins those of one cause that overlap, as the gaps of a relay and of its hosts do. */
  static List<Gap> joined(List<Gap> gaps) {
    List<Gap> joined = new ArrayList<>();
    for (Gap gap :
        gaps.stream().sorted(comparing(Gap::cause).thenComparingLong(Gap::fromMillis)).toList()) {
      boolean overlaps =
          !joined.isEmpty()
              && joined.getLast().cause() == gap.cause()
              && joined.getLast().toMillis() >= gap.fromMillis();
      joined.add(overlaps ? joined.removeLast().and(gap) : gap);
    }
    return joined;
  }

  synchronized List<Gap> endedGaps() {
    return List.copyOf(ended);
  }

  synchronized void stored(List<Gap> gaps) {
    ended.removeAll(gaps);
  }

  synchronized void noteLoss(SequenceLoss loss) {
    SenderRecord sender = senders.get(new Name(loss.sender(), ""));
    if (sender != null) {
      sender.noteLoss(loss);
    }
  }

  /** In the order of their first records. */
  public synchronized List<Report> reports() {
    long now = ticker.read();
    forget(sender -> sender.isForgotten(now));
    ListMultimap<String, Report> ofHosts = ArrayListMultimap.create();
    senders.values().stream()
        .filter(sender -> !sender.name.host().isEmpty())
        .forEach(host -> ofHosts.put(host.name.address(), host.report(now, List.of())));
    return senders.values().stream()
        .filter(sender -> sender.name.host().isEmpty())
        .map(whole -> whole.report(now, List.copyOf(ofHosts.get(whole.name.address()))))
        .toList();
  }

  /** Returns whether a crash would now lose a gap, so that saving must not wait. */
  synchronized boolean hasNews() {
    return hasNews;
  }

  synchronized SavedExporters save() {
    hasNews = false;
    long now = ticker.read();
    forget(sender -> sender.isForgotten(now));
    return SavedExporters.newBuilder()
        .addAllExporters(
            senders.values().stream()
                .filter(SenderRecord::isWorthSaving)
                .map(SenderRecord::save)
                .toList())
        .build();
  }

  synchronized void restore(SavedExporters saved) {
    for (SavedExporters.Exporter each :
        FormerExporters.convert(saved, clock.millis()).getExportersList()) {
      SenderRecord whole = find(new Name(each.getAddress(), ""), null, true);
      SenderRecord sender =
          whole == null ? null : find(new Name(each.getAddress(), each.getHost()), whole, true);
      if (sender != null) {
        sender.restore(each);
      }
    }
  }

  synchronized Optional<String> trouble() {
    long now = ticker.read();
    forget(sender -> sender.isForgotten(now));
    var problems =
        senders.values().stream()
            .flatMap(sender -> sender.findings(now).stream())
            .map(Finding::problem)
            .filter(Objects::nonNull)
            .toList();
    String more =
        problems.size() > 1
            ? ", and its senders have " + (problems.size() - 1) + " more problems"
            : "";
    return problems.stream().findFirst().map(first -> first.get() + more);
  }
}
