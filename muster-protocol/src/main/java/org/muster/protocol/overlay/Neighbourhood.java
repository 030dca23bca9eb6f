package org.muster.protocol.overlay;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.muster.core.runtime.Loop;

/** A peer's neighbours, and which of them it has links to just now. */
final class Neighbourhood {
  /** Real stalls are rare, and have many finders. A peer that finds more is probably mistaken. */
  private static final long DOUBT_GAP_MILLIS = 10_000;

  private static final int DOUBTS_AT_ONCE = 4;

  private final Loop loop;
  private final Supplier<List<String>> all;
  private final Predicate<String> isLinked;
  private final Allowance doubts;

  Neighbourhood(Loop loop, Supplier<List<String>> all, Predicate<String> isLinked) {
    this.loop = loop;
    this.all = all;
    this.doubts = new Allowance(loop, DOUBT_GAP_MILLIS, DOUBTS_AT_ONCE);
    this.isLinked = isLinked;
  }

  boolean has(String site) {
    return all.get().contains(site);
  }

  /** If not, the trouble is more likely here, or in the network, than at the others. */
  boolean isMostlyLinked() {
    return 4 * linked().size() >= 3 * all.get().size();
  }

  /** Drawn at random. Nearly always the first draw is suitable, so the rest are not looked at. */
  Optional<String> any(Predicate<String> isSuitable) {
    return anyOf(all.get())
        .filter(isSuitable)
        .or(() -> anyOf(all.get().stream().filter(isSuitable).toList()));
  }

  /** So many at most, drawn at random. */
  List<String> some(int most, Predicate<String> isSuitable) {
    List<String> suitable =
        all.get().stream().filter(isSuitable).collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(suitable, loop.random());
    return suitable.subList(0, Math.min(most, suitable.size()));
  }

  /** Who is to hear of one more silent site: nobody, once the allowance is used up. */
  List<String> audienceForDoubt() {
    return doubts.take() ? linked() : List.of();
  }

  /** What part of the neighbours these are. */
  double shareOf(List<Contact> some) {
    return some.stream().filter(contact -> has(contact.site)).count()
        / Math.max(1.0, all.get().size());
  }

  List<String> linked() {
    return all.get().stream().filter(isLinked).toList();
  }

  /** One of these sites, drawn at random. A linked one is preferred. */
  Optional<String> preferablyLinked(List<String> sites) {
    return anyOf(sites.stream().filter(isLinked).toList()).or(() -> anyOf(sites));
  }

  private Optional<String> anyOf(List<String> sites) {
    return sites.isEmpty()
        ? Optional.empty()
        : Optional.of(sites.get(loop.random().nextInt(sites.size())));
  }
}
