package org.muster.ingest.netflow;

import com.google.common.base.Suppliers;
import com.google.common.cache.Cache;
import com.google.common.collect.ImmutableList;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.ExporterSettings;
import org.muster.ingest.SenderSettings;
import org.muster.ingest.netflow.Announcements.Boot;
import org.muster.ingest.netflow.MessageStream.Stretch;
import org.muster.ingest.netflow.SavedTemplates.Option.Kind;
import org.muster.ingest.totals.RunningTotal;

/**
 * Decides which {@link Announcements} hold for a flow. A port uses another's only if it goes on
 * with that one's sequence numbers, or if that one sends no flows, this one no options, and their
 * uptimes do not differ. Otherwise it may be a second device or the same one after a restart, and
 * its flows await its own options. Where the operator's settings do not fill in what an exporter
 * leaves out, the flow gets an {@link Assumption}.
 */
final class ExporterOptions {
  /**
   * What holds for one flow.
   *
   * @param bootMillis 0 if it is not known
   * @param awaited the subject under which the flow is to be held, if it lacks an option
   */
  record Applied(
      @Nullable Integer rate,
      @Nullable Integer biflowDirection,
      long bootMillis,
      @Nullable String awaited,
      ImmutableList<Assumption> assumptions) {
    Applied awaiting(@Nullable String subject) {
      return subject == null
          ? this
          : new Applied(rate, biflowDirection, bootMillis, subject, assumptions);
    }

    Applied bootedAt(long millis) {
      return new Applied(rate, biflowDirection, millis, awaited, assumptions);
    }

    Applied assumingIf(boolean holds, Assumption more) {
      return holds
          ? new Applied(
              rate,
              biflowDirection,
              bootMillis,
              awaited,
              ImmutableList.<Assumption>builder().addAll(assumptions).add(more).build())
          : this;
    }
  }

  private final Announcements announcements;
  private final Numbering numbering;
  private final ExporterTemplates templates;
  private final FirstOptions first;
  private final SampledExporters sampled;
  private final Consumer<String> whenSettled;
  private SenderSettings stated = SenderSettings.NONE;

  /** The export time of the first flow that has awaited each subject. */
  private final Cache<String, Long> awaitedSince = Numbering.bounded();

  /** The announcer whose uptime each port has shared. A clock may be set between announcements. */
  private final Cache<Sender, Sender> sharedUptime = Numbering.bounded();

  /**
   * @param whenSettled hears of each subject whose flows can now be read again
   */
  ExporterOptions(
      Announcements announcements,
      Numbering numbering,
      ExporterTemplates templates,
      FirstOptions first,
      SampledExporters sampled,
      Consumer<String> whenSettled) {
    this.sampled = sampled;
    this.first = first;
    this.announcements = announcements;
    this.numbering = numbering;
    this.templates = templates;
    this.whenSettled = whenSettled;
  }

  /** Takes the operator's settings. Flows that await options may no longer need them. */
  void use(SenderSettings settings) {
    stated = settings;
    if (first.isLive()) {
      settings.exporters().keySet().forEach(first::cameFrom);
    }
  }

  ExporterSettings settingsOf(Header header) {
    return stated.of(header.exporter().sender());
  }

  boolean isOneDevice(Exporter exporter) {
    return Boolean.TRUE.equals(stated.of(exporter.sender()).oneDevice());
  }

  static String rateSubject(Sender sender) {
    return subject("rate", sender);
  }

  static String bootSubject(Sender sender) {
    return subject("boot", sender);
  }

  void learn(Message message, DataRecord options) {
    announcements.learn(message, options);
    if (options.get(Element.BOOT_MILLIS) != 0 || options.statedRate() != null) {
      first.cameFrom(message.header().exporter().sender());
    }
    if (options.get(Element.BOOT_MILLIS) != 0) {
      settle(bootSubject(message.header().sender()));
    }
    Integer rate = options.statedRate();
    if (rate != null) {
      sampled.announced(message.header(), rate);
      settle(rateSubject(message.header().sender()));
    }
  }

  /** Looks each option up once for all the records of a set, which mostly share it. */
  final class OfSet {
    private record Selection(long sampler, long input, @Nullable Integer statedRate) {}

    private final Header header;
    private final @Nullable Stretch stretch;
    private final Map<Selection, Applied> known = new HashMap<>();
    private final Supplier<Optional<Boot>> boot;
    private final Supplier<Boolean> doubtsLackOfRate;
    private final ExporterSettings settings;

    /**
     * @param stretch the set's; null if it was held, and what it awaited has come
     */
    OfSet(Header header, @Nullable Stretch stretch) {
      this.header = header;
      this.stretch = stretch;
      boot = Suppliers.memoize(() -> bootOf(header));
      doubtsLackOfRate = Suppliers.memoize(() -> sampled.doubtsLackOfRate(header));
      settings = settingsOf(header);
    }

    Applied of(DataRecord flow) {
      Selection selection =
          new Selection(
              flow.get(Element.SAMPLER), flow.get(Element.INPUT_INTERFACE), flow.statedRate());
      Applied undated = known.computeIfAbsent(selection, _ -> withoutBoot(header, flow));
      boolean needsBoot = FlowTimes.needsBoot(flow, header);
      Applied found = needsBoot ? withBoot(undated, flow) : undated;
      boolean lacksBoot = needsBoot && found.bootMillis() == 0 && !settings.timesByExport();
      boolean lacksRate = found.rate() == null && settings.sampling() == null;
      boolean namesASampler = selection.sampler() != 0;
      // The site counts an import's running totals, and cannot read them again.
      if ((lacksBoot || (lacksRate && namesASampler))
          && found.awaited() == null
          && (first.isLive() || Counters.of(flow, false).totals().isEmpty())) {
        found = found.awaiting(first.await(header.exporter(), stretch == null));
      }
      return found.awaited() != null
          ? found
          : found
              .assumingIf(lacksBoot, Assumption.ENDED_AT_EXPORT)
              .assumingIf(
                  lacksRate && (namesASampler || doubtsLackOfRate.get()), Assumption.NO_RATE);
    }

    private Applied withBoot(Applied undated, DataRecord flow) {
      Boot announced = boot.get().orElse(null);
      Sender own = header.sender();
      Sender announcer = announcements.announcerOfBoot(own);
      if (announced != null && holds(announced, header, stretch, flow)) {
        return undated
            .bootedAt(announced.millis())
            .assumingIf(!surelySpeaksFor(announcer, header), Assumption.BOOT_OF_ANOTHER_PORT);
      }
      if (settings.timesByExport()) {
        return undated;
      }
      if (announced == null) {
        return mayBeRestartOf(header, announcer)
            ? undated.awaiting(await(bootSubject(own), header))
            : undated;
      }
      // Nothing can date a flow from before the boot that has just been announced.
      return undated.awaiting(
          stretch == null && announced.millis() != 0 ? "" : await(bootSubject(announcer), header));
    }
  }

  private Applied withoutBoot(Header header, DataRecord flow) {
    Sender own = header.sender();
    Sender announcer = announcements.announcersAt(own.exporter()).getOrDefault(own.exporter(), own);
    Predicate<Sender> speaks = other -> speaksFor(other, header);
    Integer direction =
        Counters.areTwoWay(flow) ? find(own, announcer, Kind.BIFLOW_DIRECTION, flow, speaks) : null;
    Integer rate = flow.statedRate();
    if (rate != null) {
      return new Applied(rate, direction, 0, null, ImmutableList.of());
    }
    rate = announcedRate(own, announcer, flow, speaks);
    if (rate != null && !announcements.hasOutdatedRates(own)) {
      sampled.announced(header, rate);
      Integer sure = announcedRate(own, announcer, flow, other -> surelySpeaksFor(other, header));
      return new Applied(rate, direction, 0, null, ImmutableList.of())
          .assumingIf(!rate.equals(sure), Assumption.RATE_OF_ANOTHER_PORT);
    }
    Integer setting = settingsOf(header).sampling();
    if (setting != null) {
      return new Applied(setting == 1 ? null : setting, direction, 0, null, ImmutableList.of());
    }
    boolean awaitsRate =
        rate != null
            || (mayBeRestartOf(header, announcer)
                && !announcements.hasAnyRate(own)
                && announcements.find(announcer, Kind.RATE, flow) != null);
    return new Applied(
        null,
        direction,
        0,
        awaitsRate ? await(rateSubject(own), header) : null,
        ImmutableList.of());
  }

  private @Nullable Integer announcedRate(
      Sender own, Sender announcer, DataRecord flow, Predicate<Sender> speaks) {
    Integer rate = find(own, announcer, Kind.RATE, flow, speaks);
    return rate != null ? rate : announcements.rateInOtherDomains(own.exporter(), flow, speaks);
  }

  private Optional<Boot> bootOf(Header header) {
    Sender announcer = announcements.announcerOfBoot(header.sender());
    return Optional.ofNullable(announcements.boot(announcer))
        .filter(_ -> speaksFor(announcer, header));
  }

  private boolean speaksFor(Sender announcer, Header header) {
    Sender own = header.sender();
    return isOneSocketOrStream(announcer, own)
        || (!Boolean.FALSE.equals(settingsOf(header).oneDevice())
            && !templates.describesFlows(announcer)
            && !templates.describesOptions(own)
            && mayShareUptime(announcer, header));
  }

  /** Two ports look the same whether they are one device, or two that have booted together. */
  private boolean surelySpeaksFor(Sender announcer, Header header) {
    return settingsOf(header).oneDevice() == null
        ? isOneSocketOrStream(announcer, header.sender())
        : speaksFor(announcer, header);
  }

  private boolean isOneSocketOrStream(Sender announcer, Sender own) {
    return announcer.socket().equals(own.socket())
        || own.port() == 0
        || numbering.areOneStream(own, announcer);
  }

  /** Only version 9 has an uptime in its headers. */
  private boolean mayShareUptime(Sender announcer, Header header) {
    Boot boot = announcements.boot(announcer);
    if (header.exporter().isIpfix() || boot == null) {
      return true;
    }
    long apart = (int) (boot.millis() - header.bootMillis());
    if (boot.millis() != 0 && Math.abs(apart) <= 2 * RunningTotal.JITTER_MILLIS) {
      sharedUptime.put(header.sender(), announcer);
    }
    return announcer.equals(sharedUptime.getIfPresent(header.sender()));
  }

  private boolean mayBeRestartOf(Header header, Sender announcer) {
    return !speaksFor(announcer, header) && !numbering.isSeparate(header.sender());
  }

  /**
   * Where messages are missing, a restart may have gone unseen, and the flow must bear the boot
   * out.
   */
  private static boolean holds(
      Boot boot, Header header, @Nullable Stretch stretch, DataRecord flow) {
    if (boot.millis() == 0) {
      return false;
    }
    if (stretch != null && stretch.equals(boot.stretch())) {
      return true;
    }
    return !boot.isAfter(header.exportMillis())
        && (stretch == null || FlowTimes.fits(flow, header, boot.millis()));
  }

  private @Nullable Integer find(
      Sender own, Sender announcer, Kind kind, DataRecord flow, Predicate<Sender> speaks) {
    Integer value = announcements.find(own, kind, flow);
    return value != null || announcer.equals(own) || !speaks.test(announcer)
        ? value
        : announcements.find(announcer, kind, flow);
  }

  /** Returns null once the sender has gone without the option for so long that it has none. */
  private @Nullable String await(String subject, Header header) {
    long since = awaitedSince.asMap().computeIfAbsent(subject, _ -> header.exportMillis());
    if (header.exportMillis() - RunningTotal.LONGEST_PAUSE_MILLIS <= since) {
      return subject;
    }
    if (since != Long.MIN_VALUE) {
      awaitedSince.put(subject, Long.MIN_VALUE);
      whenSettled.accept(subject);
    }
    return null;
  }

  private void settle(String subject) {
    awaitedSince.invalidate(subject);
    whenSettled.accept(subject);
  }

  static String subject(String option, Sender sender) {
    return option + " " + Long.toHexString(sender.exporter().fingerprint() + sender.port());
  }
}
