package org.muster.ingest.netflow;

import static org.muster.ingest.totals.RunningTotal.JITTER_MILLIS;
import static org.muster.ingest.totals.RunningTotal.LONGEST_PAUSE_MILLIS;

import com.google.common.cache.Cache;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.netflow.ImportedOptions.Span;
import org.muster.ingest.netflow.MessageStream.Count;
import org.muster.ingest.netflow.SavedTemplates.Option.Kind;

/**
 * The options in the files of earlier imports, which the site keeps. A file that goes on from one
 * of those takes them over. In any other within an hour of it, a flow that lacks them is held.
 */
final class EarlierImports {
  /** The subject of such a flow. Its file has been read ahead, so it has nothing to wait for. */
  static final String SUBJECT = "earlier import";

  /** Beyond this, the oldest spans of an address are forgotten. */
  private static final int MOST_BYTES = 64 << 10;

  /** How far this import has read a port. */
  private record Reading(Header last, MessageStream stream, @Nullable Span span) {}

  private final Announcements announcements;
  private final Cache<String, List<Span>> spans = Numbering.bounded();
  private final Cache<SavedTemplates, Announcements> restored = Numbering.bounded();
  private final Cache<Sender, Reading> readings = Numbering.bounded();
  private @Nullable UnaryOperator<String> site;

  EarlierImports(Announcements announcements) {
    this.announcements = announcements;
  }

  void recallFrom(UnaryOperator<String> saved) {
    site = saved;
  }

  /** Call it before the message's records are read. */
  void note(Header header, Count count, MessageStream stream) {
    if (!isKept(header.exporter())) {
      return;
    }
    Reading before = readings.getIfPresent(header.sender());
    Span span = before == null || before.stream().id() != stream.id() ? null : before.span();
    if (before == null) {
      for (Span each : spansAt(header.exporter())) {
        if (leadsTo(each, header, count)
            && (span == null || each.getFromMillis() >= span.getFromMillis())) {
          span = each;
        }
      }
      if (span != null) {
        announcements.adopt(header.sender(), optionsOf(span), stream.stretch());
      }
    }
    readings.put(header.sender(), new Reading(header, stream, span));
  }

  /** Another port's or domain's counts only for a flow that names a sampler. */
  boolean hadRate(Header header, DataRecord flow) {
    return had(
        header,
        (sender, options) ->
            (sender.equals(header.sender()) || flow.get(Element.SAMPLER) != 0)
                && !announcements.hasAnyRate(sender)
                && options.find(sender, Kind.RATE, flow) != null);
  }

  boolean hadBoot(Header header) {
    return had(header, (_, options) -> options.boot(header.sender()) != null);
  }

  /** Returns what the site is to keep, for each address of which this import has shown more. */
  Map<String, String> save() {
    Map<String, String> changed = new HashMap<>();
    for (Reading reading : List.copyOf(readings.asMap().values())) {
      Header last = reading.last();
      SavedTemplates options = announcements.savedOf(last.sender());
      List<Span> all = spansAt(last.exporter());
      if (options.equals(SavedTemplates.getDefaultInstance())
          || all.stream()
              .anyMatch(span -> span.getOptions().equals(options) && covers(span, last))) {
        continue;
      }
      Span old = reading.span();
      Span.Builder span =
          Span.newBuilder().setFromMillis(last.exportMillis()).setFromSequence(last.sequence());
      if (old != null
          && old.getOptions().equals(options)
          && old.getLast().getExportMillis() <= last.exportMillis()) {
        span = old.toBuilder();
        all.remove(old);
      }
      all.add(
          span.setOptions(options)
              .setLast(reading.stream().save().addPorts(last.sender().toSaved()))
              .setBootMillis(last.bootMillis())
              .build());
      while (all.size() > 1 && all.stream().mapToInt(Span::getSerializedSize).sum() > MOST_BYTES) {
        all.removeFirst();
      }
      readings.put(last.sender(), new Reading(last, reading.stream(), all.getLast()));
      changed.put(
          last.exporter().sender(),
          Base64.getEncoder()
              .encodeToString(ImportedOptions.newBuilder().addAllSpans(all).build().toByteArray()));
    }
    return changed;
  }

  private boolean had(Header header, BiPredicate<Sender, Announcements> option) {
    return isKept(header.exporter())
        && spansAt(header.exporter()).stream()
            .anyMatch(span -> isNear(span, header) && option.test(senderOf(span), optionsOf(span)));
  }

  private static boolean leadsTo(Span span, Header header, Count count) {
    if (!senderOf(span).equals(header.sender())
        || header.exportMillis() < span.getFromMillis()
        || !isNear(span, header)) {
      return false;
    }
    long bootsApart = (int) (span.getBootMillis() - header.bootMillis());
    return covers(span, header)
        || MessageStream.restore(span.getLast(), _ -> {}).isNext(header, count)
        || (!header.exporter().isIpfix()
            && Math.abs(bootsApart) <= 2 * JITTER_MILLIS
            && header.sequence() - span.getLast().getSequence() > 0);
  }

  private static boolean covers(Span span, Header header) {
    int first = span.getFromSequence();
    return span.getFromMillis() <= header.exportMillis()
        && header.exportMillis() <= span.getLast().getExportMillis()
        && Integer.compareUnsigned(header.sequence() - first, span.getLast().getSequence() - first)
            <= 0;
  }

  private static boolean isNear(Span span, Header header) {
    return span.getFromMillis() - LONGEST_PAUSE_MILLIS <= header.exportMillis()
        && header.exportMillis() <= span.getLast().getExportMillis() + LONGEST_PAUSE_MILLIS;
  }

  private static Sender senderOf(Span span) {
    return Sender.of(span.getLast().getPorts(0));
  }

  /** Raw files that name no exporter may be of different devices. */
  private boolean isKept(Exporter exporter) {
    return site != null
        && !exporter.sender().isEmpty()
        && exporter.version() != Exporter.NETFLOW_V5;
  }

  private Announcements optionsOf(Span span) {
    return restored
        .asMap()
        .computeIfAbsent(
            span.getOptions(),
            saved -> {
              Announcements options = new Announcements(new Runs(false));
              options.restore(saved);
              return options;
            });
  }

  private List<Span> spansAt(Exporter exporter) {
    return spans.asMap().computeIfAbsent(exporter.sender(), this::recall);
  }

  private List<Span> recall(String address) {
    byte[] saved = Base64.getDecoder().decode(site == null ? "" : site.apply(address));
    try {
      return new ArrayList<>(ImportedOptions.parseFrom(saved).getSpansList());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("the site's options of " + address + " are damaged", e);
    }
  }
}
