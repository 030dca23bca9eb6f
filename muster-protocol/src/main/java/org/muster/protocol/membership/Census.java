package org.muster.protocol.membership;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.muster.core.roster.Member;
import org.muster.core.runtime.Disk;
import org.muster.core.runtime.Loop;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Procedure;
import org.muster.protocol.overlay.RenewalPolicy;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells operators which release each member runs, and for how long it has been silent. No query
 * depends on it.
 *
 * <p>A peer has links only to its neighbours. It keeps notes on those, which outlast a restart. To
 * learn about the whole pact, it asks a few members of every cell for their notes.
 */
public final class Census {
  private static final Logger LOG = LoggerFactory.getLogger(Census.class);
  private static final long LOOK_EVERY_MILLIS = 2_000;
  private static final long SAVE_EVERY_MILLIS = 300_000;
  private static final long REPLY_WITHIN_MILLIS = 3_000;
  private static final int OBSERVERS_IN_EACH_CELL = 3;
  private static final int TRIES_IN_EACH_CELL = 9;
  private static final String FILE = "sightings";
  private static final Procedure<Empty, Sightings> NOTES =
      new Procedure<>("roster.census", Empty.parser(), Sightings.parser(), RenewalPolicy.NORMAL);

  private final Overlay overlay;
  private final Loop loop;
  private final CheckedFiles files;
  private final Supplier<Map<String, String>> linkedReleases;
  private final String ownRelease;
  private final Map<String, Sighting.Builder> notes = new HashMap<>();

  /** The neighbours at the last look. */
  private List<String> watched = List.of();

  private long savedAt;

  /**
   * Reads the disk, so it blocks.
   *
   * @param linkedReleases gives the release of each site to which this peer has a link
   */
  public Census(
      Overlay overlay, Disk disk, String ownRelease, Supplier<Map<String, String>> linkedReleases)
      throws IOException {
    this.overlay = overlay;
    this.loop = overlay.loop();
    this.files = new CheckedFiles(disk, overlay.self());
    this.ownRelease = ownRelease;
    this.linkedReleases = linkedReleases;
    for (Sighting note :
        Sightings.parseFrom(files.read(FILE).orElse(ByteString.EMPTY)).getSitesList()) {
      notes.put(note.getSite(), note.toBuilder());
    }
  }

  /** Begins to keep notes, and to give them to other members. */
  public void start() {
    savedAt = loop.now();
    overlay.calls().serve(NOTES, (_, responder) -> responder.reply(ownNotes()));
    loop.schedule(LOOK_EVERY_MILLIS, this::keepLooking);
  }

  /**
   * Asks other members what they have seen, and gives one sighting for each site that any of them
   * watches. A site counts as silent for as long as the most patient observer has missed it, but
   * never for longer than since any observer saw it.
   */
  public void take(Consumer<Map<String, Sighting>> done) {
    new Survey(done).start();
  }

  private void keepLooking() {
    loop.schedule(LOOK_EVERY_MILLIS, this::keepLooking);
    // A stale note could get a site expelled, so the end of a long silence is saved at once.
    if (look(LOOK_EVERY_MILLIS) || loop.now() - savedAt >= SAVE_EVERY_MILLIS) {
      savedAt = loop.now();
      ByteString content = Sightings.newBuilder().addAllSites(sightings()).build().toByteString();
      loop.offload(() -> save(content), _ -> {});
    }
  }

  /**
   * Brings the notes up to date, and says whether a site has come back from a long silence. An idle
   * peer does little else, so this allocates nothing unless a site has come or gone.
   */
  @SuppressWarnings("ReferenceEquality") // The list is replaced when the roster changes.
  private boolean look(long elapsedMillis) {
    List<String> neighbours = overlay.neighbours();
    if (neighbours != watched) {
      watched = neighbours;
      notes.keySet().retainAll(new HashSet<>(neighbours));
    }
    if (neighbours.stream().noneMatch(overlay.detector()::isReachable)) {
      return false;
    }
    long now = loop.wallClock();
    boolean anyIsNew = false;
    boolean anyIsBack = false;
    for (String site : neighbours) {
      Sighting.Builder note =
          notes.computeIfAbsent(site, name -> Sighting.newBuilder().setSite(name));
      if (overlay.detector().isReachable(site)) {
        anyIsNew |=
            note.getSilentMillis() > 0 || now - note.getLastSeenMillis() > 2 * LOOK_EVERY_MILLIS;
        anyIsBack |= note.getSilentMillis() >= SAVE_EVERY_MILLIS;
        note.setSilentMillis(0).setLastSeenMillis(now);
      } else {
        note.setSilentMillis(note.getSilentMillis() + elapsedMillis);
      }
    }
    if (anyIsNew) {
      noteReleases();
    }
    return anyIsBack;
  }

  private void noteReleases() {
    linkedReleases
        .get()
        .forEach(
            (site, release) -> {
              Sighting.Builder note = notes.get(site);
              if (note != null) {
                note.setRelease(release);
              }
            });
  }

  private List<Sighting> sightings() {
    noteReleases();
    return new TreeMap<>(notes).values().stream().map(Sighting.Builder::build).toList();
  }

  private synchronized boolean save(ByteString content) {
    try {
      files.write(FILE, content);
      return true;
    } catch (IOException trouble) {
      LOG.debug("The sightings were not saved, which only shortens the silences in them", trouble);
      return false;
    }
  }

  private Sightings ownNotes() {
    look(0);
    return Sightings.newBuilder()
        .addAllSites(sightings())
        .addSites(
            Sighting.newBuilder()
                .setSite(overlay.self())
                .setRelease(ownRelease)
                .setLastSeenMillis(loop.wallClock()))
        .build();
  }

  /** One taking of the census. */
  private final class Survey {
    private final Consumer<Map<String, Sighting>> done;
    private final Map<String, Sighting> merged = new TreeMap<>();
    private int awaited = 1;

    Survey(Consumer<Map<String, Sighting>> done) {
      this.done = done;
    }

    void start() {
      Cells cells = Cells.of(overlay.roster());
      for (int cell = 0; cell < cells.count(); cell++) {
        Iterator<String> candidates = observersAmong(cells.members(cell));
        for (int observer = 0; observer < OBSERVERS_IN_EACH_CELL; observer++) {
          askNext(candidates);
        }
      }
      add(ownNotes());
    }

    /** Prefers linked members, and then the earliest admitted, who have watched for longest. */
    private Iterator<String> observersAmong(List<Member> cell) {
      return cell.stream()
          .map(Member::site)
          .filter(site -> !site.equals(overlay.self()) && !overlay.detector().suspects(site))
          .sorted(
              Comparator.comparing((String site) -> !overlay.detector().isLinked(site))
                  .thenComparingLong(overlay.roster()::generationOf))
          .limit(TRIES_IN_EACH_CELL)
          .toList()
          .iterator();
    }

    private void askNext(Iterator<String> candidates) {
      if (candidates.hasNext()) {
        awaited++;
        Runnable failed =
            () -> {
              askNext(candidates);
              add(Sightings.getDefaultInstance());
            };
        Attempt.call(
                overlay, candidates.next(), NOTES, Empty.getDefaultInstance(), this::add, failed)
            .within(REPLY_WITHIN_MILLIS, () -> {});
      }
    }

    private void add(Sightings reply) {
      reply.getSitesList().forEach(note -> merged.merge(note.getSite(), note, Survey::merge));
      if (--awaited == 0) {
        merged.replaceAll((_, sighting) -> capped(sighting));
        done.accept(merged);
      }
    }

    private static Sighting merge(Sighting one, Sighting other) {
      Sighting later = one.getLastSeenMillis() >= other.getLastSeenMillis() ? one : other;
      Sighting earlier = later.equals(one) ? other : one;
      return later.toBuilder()
          .setRelease(later.getRelease().isEmpty() ? earlier.getRelease() : later.getRelease())
          .setSilentMillis(Math.max(one.getSilentMillis(), other.getSilentMillis()))
          .build();
    }

    private Sighting capped(Sighting sighting) {
      long sinceSeen = Math.max(0, loop.wallClock() - sighting.getLastSeenMillis());
      return sighting.toBuilder()
          .setSilentMillis(Math.min(sighting.getSilentMillis(), sinceSeen))
          .build();
    }
  }
}
