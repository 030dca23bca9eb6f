package org.muster.testkit.synthetic;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/**
 * An endless run of questions in the shapes' proportions. Windows, thresholds and filters vary, and
 * no text comes twice, so that remembering answers gains nothing.
 */
public final class QuestionMix implements Supplier<SyntheticQuestion> {
  static final int DAY_SECONDS = 86_400;

  private static final int[] BUCKET_SECONDS = {10, 15, 20, 30, 60};
  private static final int[] PROTOCOLS = {Event.TCP, Event.TCP, Event.UDP, Event.ICMP};

  private final Population population;
  private final int threshold;
  private final SplittableRandom random;
  private final List<QuestionKind> deck = new ArrayList<>();
  private final Set<SyntheticQuestion> asked = new HashSet<>();
  private int dealt;

  public QuestionMix(LogDesign scenario, int sites, Collection<QuestionKind> shapes, long seed) {
    checkArgument(!shapes.isEmpty(), "Name at least one shape of question.");
    population = new Population(scenario);
    threshold = LogDesign.threshold(sites);
    random = new SplittableRandom(seed);
    for (QuestionKind shape : shapes) {
      deck.addAll(Collections.nCopies(Math.max(1, shape.percent() / 5), shape));
    }
  }

  /** Shapes are dealt from a small deck, so that a short run has the same mix as a long one. */
  @Override
  public synchronized SyntheticQuestion get() {
    if (dealt == 0) {
      Collections.shuffle(deck, random);
    }
    QuestionKind shape = deck.get(dealt);
    dealt = (dealt + 1) % deck.size();
    // In a very long run the usual windows are used up, and longer ones take over.
    for (int extraSeconds = 0; ; extraSeconds++) {
      SyntheticQuestion question = draw(shape, extraSeconds);
      if (asked.add(question)) {
        return question;
      }
    }
  }

  private SyntheticQuestion draw(QuestionKind shape, int extraSeconds) {
    int window = random.nextInt(5 * 60, 20 * 60 + 1) + extraSeconds;
    return switch (shape) {
      case FLAGSHIP, FLAGSHIP_ANY_BLOCKLIST ->
          new SyntheticQuestion.Flagship(
              random.nextInt(13 * 60, 17 * 60 + 1) + extraSeconds,
              random.nextInt(threshold * 3 / 4, threshold * 5 / 4 + 2),
              shape == QuestionKind.FLAGSHIP_ANY_BLOCKLIST,
              random.nextInt(80, 121));
      case TOP_TALKERS ->
          new SyntheticQuestion.TopTalkers(
              window, pick(OneWayEvent.PORTS), random.nextInt(20, 101));
      case HISTOGRAM ->
          new SyntheticQuestion.Histogram(window, pick(BUCKET_SECONDS), pick(PROTOCOLS));
      case LOOKUP ->
          new SyntheticQuestion.Lookup(
              window, random.nextInt(4) == 0 ? attacker() : population.scanner(random.nextLong()));
      case WEEK_LOOKUP ->
          new SyntheticQuestion.Lookup(
              7 * DAY_SECONDS + window,
              random.nextInt(4) == 0 ? attacker() : population.scanner(random.nextLong()));
      case DAY_HISTOGRAM ->
          new SyntheticQuestion.Histogram(DAY_SECONDS + window, 3600, pick(PROTOCOLS));
      case HOT_JOIN -> new SyntheticQuestion.HotJoin(window, attacker(), pick(OneWayEvent.PORTS));
      case SKEWED_JOIN -> new SyntheticQuestion.SkewedJoin(window, pick(OneWayEvent.PORTS));
      case CONVERSATIONS -> new SyntheticQuestion.Conversations(window);
    };
  }

  private long attacker() {
    return population.attacker(random.nextInt(Population.ATTACKERS));
  }

  private int pick(int[] choices) {
    return choices[random.nextInt(choices.length)];
  }
}
