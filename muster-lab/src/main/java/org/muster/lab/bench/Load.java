package org.muster.lab.bench;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.muster.testkit.questions.BenchQuestion;
import org.muster.testkit.questions.Shape;
import org.muster.testkit.questions.ShapeMix;
import org.muster.testkit.synthetic.HuntQuestions;
import org.muster.testkit.synthetic.LogDesign;
import org.muster.testkit.synthetic.QuestionKind;
import org.muster.testkit.synthetic.QuestionMix;

/** Some questions, and how they are put to a pact. One life of a pact can carry several loads. */
public sealed interface Load {
  String ALONE = "alone:";
  String SURGE = "surge:";

  /** As it was given on the command line. */
  String name();

  /** Asked by many analysts in the workload's phases, under churn. */
  record Together(String name, Supplier<? extends BenchQuestion> questions) implements Load {
    boolean hasSteadyPhase() {
      return !name.startsWith(SURGE);
    }
  }

  /** Asked one after another in a calm pact. Each inner list has the spellings of one shape. */
  record Alone(String name, List<List<BenchQuestion>> questions) implements Load {}

  /**
   * Reads {@code attack}, {@code hunt}, the name of a file of shapes, or several of the last two
   * joined by {@code +}. Those may also follow {@code alone:}, and any may follow {@code surge:}.
   *
   * @param only the names of the shapes and classes to keep, or none for all
   */
  static Load parse(String name, List<String> only, LogDesign logs, int sites, long seed)
      throws IOException {
    boolean alone = name.startsWith(ALONE);
    String sources = alone || name.startsWith(SURGE) ? name.substring(name.indexOf(':') + 1) : name;
    if (!alone && sources.equals("attack")) {
      List<QuestionKind> kinds =
          only.isEmpty()
              ? List.copyOf(QuestionKind.ofAttack(logs))
              : Stream.of(QuestionKind.values())
                  .filter(kind -> only.contains(kind.label()))
                  .toList();
      return new Together(name, new QuestionMix(logs, sites, someOf(kinds, name), seed));
    }
    HuntQuestions hunt = new HuntQuestions(logs, sites);
    List<Shape> shapes = new ArrayList<>();
    for (String source : Splitter.on('+').split(sources)) {
      try {
        shapes.addAll(
            source.equals("hunt")
                ? hunt.shapes()
                : hunt.shapesIn(Files.readString(Path.of(source))));
      } catch (IllegalArgumentException mistake) {
        throw new IOException(
            source + " is not a file of shapes. " + mistake.getMessage(), mistake);
      }
    }
    shapes.removeIf(
        shape ->
            !only.isEmpty()
                && !only.contains(shape.name())
                && !only.contains(shape.questionClass().label()));
    SplittableRandom random = new SplittableRandom(seed);
    return alone
        ? new Alone(name, someOf(shapes, name).stream().map(shape -> shape.draw(random)).toList())
        : new Together(name, new ShapeMix(someOf(shapes, name), seed));
  }

  private static <T> List<T> someOf(List<T> shapes, String load) throws IOException {
    if (shapes.isEmpty()) {
      throw new IOException("--mix names no shape of " + load + ".");
    }
    return shapes;
  }
}
