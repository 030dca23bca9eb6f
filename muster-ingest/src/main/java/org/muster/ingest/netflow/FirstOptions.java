package org.muster.ingest.netflow;

import com.google.common.cache.Cache;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.totals.RunningTotal;

/**
 * A running exporter may take an hour to repeat its options, so a new sender's flows await them.
 */
final class FirstOptions {
  /** Some exporters send none, and must not fill the held area, which would lose their flows. */
  private static final int MOST_HELD = 200_000;

  private static final class Wait {
    final long sinceMillis;
    boolean isOver;
    int held;

    Wait(long sinceMillis) {
      this.sinceMillis = sinceMillis;
    }
  }

  private final Cache<Sender, Wait> waits = Numbering.bounded();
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

  void note(Header header) {
    Wait wait =
        waits.asMap().computeIfAbsent(header.sender(), _ -> new Wait(header.exportMillis()));
    if (!wait.isOver
        && Math.abs(header.exportMillis() - wait.sinceMillis) > RunningTotal.LONGEST_PAUSE_MILLIS) {
      end(header.sender(), wait);
    }
  }

  /** Returns the subject under which a flow that lacks an option is to be held, if any. */
  @Nullable String await(Sender sender, boolean isReadAgain) {
    Wait wait = waits.getIfPresent(sender);
    if (wait == null
        || wait.isOver
        || (held >= (isLive ? MOST_HELD : NetflowDecoder.MOST_AWAITING) && !isReadAgain)
        || (!isLive && foreseen.getIfPresent(sender.exporter().sender()) == null)) {
      return null;
    }
    if (!isReadAgain) {
      wait.held++;
      held++;
    }
    return subject(sender);
  }

  /** Options may hold for the other ports and domains of their address too. */
  void cameFrom(String address) {
    announcers.put(address, true);
    waits
        .asMap()
        .forEach(
            (sender, wait) -> {
              if (!wait.isOver && sender.exporter().sender().equals(address)) {
                whenSettled.accept(subject(sender));
              }
            });
  }

  /** Takes note of the options that another decoder has found further on. */
  void foresee(FirstOptions ahead) {
    foreseen.putAll(ahead.announcers.asMap());
  }

  void endAll() {
    waits.asMap().forEach(this::end);
    waits.invalidateAll();
  }

  /** A new sender also changes {@link Runs}, so this need not count its changes. */
  void saveInto(SavedTemplates.Builder saved) {
    waits
        .asMap()
        .forEach(
            (sender, wait) ->
                saved
                    .addFirstHeardBuilder()
                    .setPort(sender.toSaved())
                    .setExportMillis(wait.isOver ? 0 : wait.sinceMillis));
  }

  void restore(SavedTemplates saved) {
    saved
        .getFirstHeardList()
        .forEach(first -> waits.put(Sender.of(first.getPort()), new Wait(first.getExportMillis())));
    // Those that release 0.2.0 knew have had their time.
    for (SavedTemplates.Entry known : saved.getEntriesList()) {
      Exporter exporter = new Exporter(known.getSender(), known.getVersion(), known.getDomain());
      waits.asMap().putIfAbsent(new Sender(exporter, known.getPort()), new Wait(0));
    }
  }

  private void end(Sender sender, Wait wait) {
    wait.isOver = true;
    held -= wait.held;
    wait.held = 0;
    whenSettled.accept(subject(sender));
  }

  private static String subject(Sender sender) {
    return ExporterOptions.subject("first", sender);
  }
}
