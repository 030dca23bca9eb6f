package org.muster.ingest.netflow;

import com.google.common.cache.Cache;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.totals.RunningTotal;

/** A running exporter may take an hour to repeat its options, so a new one's flows await them. */
final class FirstOptions {
  /** Some exporters send none, and must not fill the held area, which would lose their flows. */
  private static final int MOST_HELD = 200_000;

  private static final class Wait {
    final long sinceMillis;
    boolean isOver;

    /** By the collector's own clock. */
    long endsAtMillis = Long.MAX_VALUE;

    int held;

    Wait(long sinceMillis) {
      this.sinceMillis = sinceMillis;
    }
  }

  private final Cache<Exporter, Wait> waits = Numbering.bounded();
  private final Cache<String, Boolean> announcers = Numbering.bounded();
  private final Cache<String, Boolean> foreseen = Numbering.bounded();
  private final Consumer<String> whenSettled;
  private final boolean isLive;
  private int held;

  /**
   * @param isLive if not, only the options that {@link #foresee} has shown are awaited
   */
  FirstOptions(boolean isLive, Consumer<String> whenSettled) {
    this.isLive = isLive;
    this.whenSettled = whenSettled;
  }

  boolean isLive() {
    return isLive;
  }

  void note(Header header) {
    Wait wait =
        waits.asMap().computeIfAbsent(header.exporter(), _ -> new Wait(header.exportMillis()));
    if (!wait.isOver
        && Math.abs(header.exportMillis() - wait.sinceMillis) > RunningTotal.LONGEST_PAUSE_MILLIS) {
      end(header.exporter(), wait);
    }
  }

  /** Returns the subject under which a flow that lacks an option is to be held, if any. */
  @Nullable String await(Exporter exporter, boolean isReadAgain) {
    Wait wait = waits.getIfPresent(exporter);
    if (wait == null
        || wait.isOver
        || (held >= (isLive ? MOST_HELD : NetflowDecoder.MOST_AWAITING) && !isReadAgain)
        || (!isLive && foreseen.getIfPresent(exporter.sender()) == null)) {
      return null;
    }
    if (!isReadAgain) {
      wait.held++;
      held++;
    }
    return subject(exporter);
  }

  /** Options may hold for the other ports and domains of their address too. */
  void cameFrom(String address) {
    announcers.put(address, true);
    waits
        .asMap()
        .forEach(
            (exporter, wait) -> {
              if (!wait.isOver && exporter.sender().equals(address)) {
                whenSettled.accept(subject(exporter));
              }
            });
  }

  /** Takes note of the options that another decoder has found further on. */
  void foresee(FirstOptions ahead) {
    foreseen.putAll(ahead.announcers.asMap());
  }

  /** A sender that has fallen silent cannot show that its hour is over. */
  void expire(long nowMillis) {
    waits
        .asMap()
        .forEach(
            (sender, wait) -> {
              wait.endsAtMillis =
                  Math.min(wait.endsAtMillis, nowMillis + RunningTotal.LONGEST_PAUSE_MILLIS);
              if (!wait.isOver && nowMillis > wait.endsAtMillis) {
                end(sender, wait);
              }
            });
  }

  void endAll() {
    waits.asMap().forEach(this::end);
    waits.invalidateAll();
  }

  /** A new exporter also changes {@link Runs}, so this need not count its changes. */
  void saveInto(SavedTemplates.Builder saved) {
    waits
        .asMap()
        .forEach(
            (exporter, wait) ->
                saved
                    .addFirstHeardBuilder()
                    .setPort(new Sender(exporter, 0).toSaved())
                    .setExportMillis(wait.isOver ? 0 : wait.sinceMillis));
  }

  void restore(SavedTemplates saved) {
    saved
        .getFirstHeardList()
        .forEach(
            first ->
                waits.put(
                    Sender.of(first.getPort()).exporter(), new Wait(first.getExportMillis())));
    // Those that release 0.2.0 knew have had their time.
    for (SavedTemplates.Entry known : saved.getEntriesList()) {
      Exporter exporter = new Exporter(known.getSender(), known.getVersion(), known.getDomain());
      waits.asMap().putIfAbsent(exporter, new Wait(0));
    }
  }

  private void end(Exporter exporter, Wait wait) {
    wait.isOver = true;
    held -= wait.held;
    wait.held = 0;
    whenSettled.accept(subject(exporter));
  }

  private static String subject(Exporter exporter) {
    return ExporterOptions.subject("first", new Sender(exporter, 0));
  }
}
