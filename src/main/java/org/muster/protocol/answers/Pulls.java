package org.muster.protocol.answers;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.muster.protocol.answers.wire.CopyRequest;
import org.muster.protocol.answers.wire.ListRequest;
import org.muster.protocol.answers.wire.Listing;
import org.muster.protocol.answers.wire.Offer;
import org.muster.protocol.overlay.Overlay;

/**
 * Fetches the copies that other peers have offered and that this one lacks.
 *
 * <p>There is at most one pull from each holder. It lists the shelves whose digests differ, a page
 * at a time, and fetches what is missing. The pulls share the work, so a copy is fetched once
 * however many hold it, and a slow holder delays only the few copies that it has been asked for.
 */
final class Pulls {
  private static final int FETCHES_AT_ONCE = 16;

  private final BackgroundCalls calls;
  private final Shelves shelves;
  private final Map<String, Pull> pullByHolder = new LinkedHashMap<>();
  private final Set<String> fetching = new HashSet<>();

  Pulls(Overlay overlay, Shelves shelves) {
    this.calls = new BackgroundCalls(overlay);
    this.shelves = shelves;
  }

  /**
   * @param done told false if the holder fell silent, or if a pull from it is under way already
   */
  void pull(String holder, Offer offer, Consumer<Boolean> done) {
    Pull pull = new Pull(holder, offer, done);
    if (pullByHolder.putIfAbsent(holder, pull) == null) {
      pull.listPage();
    } else {
      done.accept(false);
    }
  }

  private final class Pull {
    private final String holder;
    private final Offer offer;
    private final Consumer<Boolean> done;

    /** What is left of the present page, with the copies that are being fetched. */
    private final Set<String> wanted = new LinkedHashSet<>();

    private String resumeAfter = "";
    private boolean listing;
    private int running;

    Pull(String holder, Offer offer, Consumer<Boolean> done) {
      this.holder = holder;
      this.offer = offer;
      this.done = done;
    }

    private void listPage() {
      List<Integer> differing =
          offer.getDigestByShelfMap().entrySet().stream()
              .filter(shelf -> !shelf.getValue().equals(shelves.digests().get(shelf.getKey())))
              .map(Map.Entry::getKey)
              .toList();
      if (differing.isEmpty()) {
        end(true);
        return;
      }
      listing = true;
      calls.call(
          holder,
          AnswerProcedures.LIST,
          ListRequest.newBuilder().addAllShelves(differing).setAfter(resumeAfter).build(),
          page -> page.ifPresentOrElse(this::want, () -> end(false)));
    }

    private void want(Listing page) {
      resumeAfter = page.getResumeAfter();
      shelves.findLacking(
          page.getLocatorsList().stream().filter(AnswerCodec::isLocator).toList(),
          lacking -> {
            listing = false;
            wanted.addAll(lacking);
            advance();
          });
    }

    private void advance() {
      if (listing || !isOpen()) {
        return;
      }
      int free = Math.max(1, FETCHES_AT_ONCE / pullByHolder.size()) - running;
      wanted.stream()
          .filter(locator -> !fetching.contains(locator))
          .limit(Math.max(0, free))
          .toList()
          .forEach(this::fetch);
      if (wanted.isEmpty() && resumeAfter.isEmpty()) {
        end(true);
      } else if (wanted.isEmpty()) {
        listPage();
      }
    }

    private void fetch(String locator) {
      fetching.add(locator);
      running++;
      calls.call(
          holder,
          AnswerProcedures.GET,
          CopyRequest.newBuilder().setLocator(locator).build(),
          copy -> {
            if (copy.isEmpty()) {
              end(false);
              fetched(locator, false);
            } else if (copy.get().getCiphertext().isEmpty()) {
              fetched(locator, false);
            } else {
              shelves.write(
                  locator,
                  copy.get().getCiphertext(),
                  stored -> {
                    if (!stored) {
                      // The rest would fail too. They are offered again next turn.
                      end(true);
                    }
                    fetched(locator, stored);
                  });
            }
          });
    }

    private void fetched(String locator, boolean stored) {
      fetching.remove(locator);
      running--;
      wanted.remove(locator);
      for (Pull pull : List.copyOf(pullByHolder.values())) {
        if (stored) {
          pull.wanted.remove(locator);
        }
        pull.advance();
      }
    }

    private boolean isOpen() {
      return equals(pullByHolder.get(holder));
    }

    private void end(boolean complete) {
      if (pullByHolder.remove(holder, this)) {
        done.accept(complete);
      }
    }
  }
}
