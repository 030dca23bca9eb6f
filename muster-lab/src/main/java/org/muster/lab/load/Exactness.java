package org.muster.lab.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import org.muster.lab.reference.Reference;
import org.muster.lab.reference.RowComparison;
import org.muster.testkit.synthetic.LogDesign;
import org.muster.testkit.synthetic.QuestionKind;

/**
 * How answers stood up to the reference.
 *
 * @param checked how many had their rows checked, by shape. Every manifest is checked
 * @param wrong a sentence for each wrong answer
 */
public record Exactness(int answers, SortedMap<String, Integer> checked, List<String> wrong) {
  private record Turn(int round, Inquiry inquiry, Outcome.Answered answer) {}

  /** Checks all the answers, or as many as there is time for: at random, the shapes in turn. */
  public static Exactness check(
      List<Inquiry> inquiries, LogDesign scenario, int founders, Duration allowance) {
    long end = System.nanoTime() + allowance.toNanos();
    Reference reference = new Reference(scenario);
    List<Turn> turns = inTurns(inquiries, scenario.seed());
    SortedMap<String, Integer> checked = new TreeMap<>();
    List<String> wrong = new ArrayList<>();
    for (Turn turn : turns) {
      Optional<String> flaw = flawOfForm(turn.inquiry(), turn.answer(), founders);
      if (flaw.isEmpty() && System.nanoTime() < end) {
        checked.merge(turn.inquiry().question().shape().label(), 1, Integer::sum);
        Outcome.Answered answer = turn.answer();
        List<List<?>> expected =
            reference.rows(turn.inquiry().question(), answer.asOf(), answer.roll().sequences());
        flaw = RowComparison.difference(expected, answer.rows());
      }
      flaw.ifPresent(
          text ->
              wrong.add(
                  "Answer %s to %s: %s."
                      .formatted(turn.answer().id(), turn.inquiry().question(), text)));
    }
    return new Exactness(turns.size(), checked, wrong);
  }

  public int checkedInAll() {
    return checked.values().stream().mapToInt(Integer::intValue).sum();
  }

  private static Optional<String> flawOfForm(
      Inquiry inquiry, Outcome.Answered answer, int founders) {
    if (!answer.sql().equals(inquiry.question().sql())) {
      return Optional.of("it answers another question");
    }
    if (!inquiry.terms().asOf().orElse(answer.asOf()).equals(answer.asOf())) {
      return Optional.of("it is as of " + answer.asOf());
    }
    if (answer.roll().coverage() < inquiry.terms().minCoverage() - 1e-12) {
      return Optional.of("it covers only " + answer.roll().coverage() + " and is no refusal");
    }
    return answer.roll().flaw(founders);
  }

  private static List<Turn> inTurns(List<Inquiry> inquiries, long seed) {
    List<Inquiry> shuffled = new ArrayList<>(inquiries);
    Collections.shuffle(shuffled, new Random(seed));
    Map<QuestionKind, Integer> rounds = new EnumMap<>(QuestionKind.class);
    List<Turn> turns = new ArrayList<>();
    for (Inquiry inquiry : shuffled) {
      if (inquiry.outcome() instanceof Outcome.Answered answer) {
        turns.add(
            new Turn(rounds.merge(inquiry.question().shape(), 1, Integer::sum), inquiry, answer));
      }
    }
    turns.sort(Comparator.comparingInt(Turn::round));
    return turns;
  }
}
