package org.muster.protocol.query.asking;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.query.trust.StepSets;
import org.muster.protocol.query.wire.StepSet;

/**
 * Draws the holders whose steps are checked, in the large passes that are asked here.
 *
 * <p>A root names the steps that are signed, and this peer spares those of the holders that it does
 * not draw. Each holder is drawn with a chance of one in 16 or more, whatever else the root names.
 * The lots are of holders, since a root could name many versions of one step. Each root gets one
 * draw, and an answer needs a confirmation of every step that this did not spare.
 */
public final class Draws {
  static final int ONE_IN = 16;

  /** The draws of one query. */
  final class OfQuery implements Cancellable {
    private final long key;
    private final Predicate<String> isRoot;
    private final Map<String, ImmutableSetMultimap<String, ByteString>> sparedByRoot =
        new HashMap<>();

    private OfQuery(long key, Predicate<String> isRoot) {
      this.key = key;
      this.isRoot = isRoot;
    }

    ImmutableSetMultimap<String, ByteString> sparedFor(String root) {
      return sparedByRoot.getOrDefault(root, ImmutableSetMultimap.of());
    }

    @Override
    public void cancel() {
      queries.remove(key, this);
    }
  }

  private final RandomGenerator random;
  private final Map<Long, OfQuery> queries = new HashMap<>();

  /** No other member must be able to foresee the random numbers. */
  public Draws(RandomGenerator random) {
    this.random = random;
  }

  OfQuery open(long key, Predicate<String> isRoot) {
    OfQuery draws = new OfQuery(key, isRoot);
    queries.put(key, draws);
    return draws;
  }

  /** Gives the steps that are spared. */
  public StepSet draw(String root, StepSet signed) {
    OfQuery draws = queries.get(signed.getKey());
    if (draws == null || !draws.isRoot.test(root)) {
      return StepSet.getDefaultInstance();
    }
    draws.sparedByRoot.computeIfAbsent(root, _ -> spare(StepSets.decode(signed), root, random));
    return StepSets.encode(signed.getKey(), draws.sparedFor(root));
  }

  /** Draws a sixteenth of the holders, and more if those and the root have few of the steps. */
  static ImmutableSetMultimap<String, ByteString> spare(
      SetMultimap<String, ByteString> steps, String root, RandomGenerator random) {
    List<String> holders = new ArrayList<>(steps.keySet());
    holders.remove(root);
    Collections.shuffle(holders, random);
    int drawn = (holders.size() + random.nextInt(ONE_IN)) / ONE_IN;
    long checked = steps.get(root).size();
    Set<String> spared = new HashSet<>();
    for (int place = 0; place < holders.size(); place++) {
      if (place < drawn || ONE_IN * checked < steps.size()) {
        checked += steps.get(holders.get(place)).size();
      } else {
        spared.add(holders.get(place));
      }
    }
    return ImmutableSetMultimap.copyOf(Multimaps.filterKeys(steps, spared::contains));
  }
}
