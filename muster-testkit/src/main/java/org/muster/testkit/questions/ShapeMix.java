package org.muster.testkit.questions;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/**
 * An endless run of questions, with each {@link QuestionClass} in its share. Classes and spellings
 * are dealt like cards, so that a short run has the same mix as a long one. Thread-safe.
 */
public final class ShapeMix implements Supplier<BenchQuestion> {
  /** A shape with few blanks or none soon has no new text left. */
  private static final int TRIES_FOR_A_NEW_TEXT = 20;

  private record Spelling(Shape shape, int index) {}

  private final SplittableRandom random;
  private final Deck<Deck<Spelling>> classes = new Deck<>();
  private final Set<String> asked = new HashSet<>();

  public ShapeMix(List<Shape> shapes, long seed) {
    random = new SplittableRandom(seed);
    Map<QuestionClass, Deck<Spelling>> byClass = new EnumMap<>(QuestionClass.class);
    for (Shape shape : shapes) {
      Deck<Spelling> deck = byClass.computeIfAbsent(shape.questionClass(), _ -> new Deck<>());
      for (int index = 0; index < shape.spellings().size(); index++) {
        deck.cards.add(new Spelling(shape, index));
      }
    }
    byClass.forEach(
        (kind, deck) -> classes.cards.addAll(Collections.nCopies(kind.percent() / 5, deck)));
  }

  @Override
  public synchronized BenchQuestion get() {
    Spelling spelling = classes.deal().deal();
    for (int tries = 1; ; tries++) {
      BenchQuestion question = spelling.shape().draw(random).get(spelling.index());
      if (asked.add(question.sql()) || tries == TRIES_FOR_A_NEW_TEXT) {
        return question;
      }
    }
  }

  private final class Deck<T> {
    final List<T> cards = new ArrayList<>();
    private int dealt;

    T deal() {
      if (dealt % cards.size() == 0) {
        Collections.shuffle(cards, random);
      }
      return cards.get(dealt++ % cards.size());
    }
  }
}
