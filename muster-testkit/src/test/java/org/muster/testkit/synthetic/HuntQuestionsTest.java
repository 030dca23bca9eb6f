package org.muster.testkit.synthetic;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.muster.testkit.questions.BenchQuestion;
import org.muster.testkit.questions.Shape;
import org.muster.testkit.questions.ShapeMix;

class HuntQuestionsTest {
  private final HuntQuestions hunt = new HuntQuestions(new LogDesign(1, 1, 0, 30), 3000);

  @Test
  void thereAreSixtyShapesAndEachHasSpellingsAndARecipe() {
    assertThat(hunt.shapes()).hasSizeGreaterThanOrEqualTo(60);
    assertThat(hunt.shapes()).extracting(Shape::name).doesNotHaveDuplicates();
    for (Shape shape : hunt.shapes()) {
      List<BenchQuestion> spellings = shape.draw(new SplittableRandom(1));
      assertThat(spellings).as(shape.name()).hasSizeGreaterThan(1);
      assertThat(spellings.toString()).doesNotContain("{");
      assertThat(spellings.getFirst().recipe().orElseThrow().toString()).doesNotContain("{");
    }
  }

  @Test
  void aRunHasTheStatedSharesEveryShapeAndNoTextTwice() {
    List<BenchQuestion> run = run(7, 2000);

    assertThat(run.stream().collect(groupingBy(asked -> asked.questionClass().label(), counting())))
        .isEqualTo(
            Map.of(
                "flagship", 400L,
                "lookup", 500L,
                "ranking", 500L,
                "breakdown", 300L,
                "two_steps", 200L,
                "heavy", 100L));
    assertThat(run.stream().map(BenchQuestion::shapeName).distinct()).hasSameSizeAs(hunt.shapes());
    assertThat(run.stream().map(BenchQuestion::sql)).doesNotHaveDuplicates();
  }

  @Test
  void theSeedDecidesTheQuestions() {
    assertThat(run(1, 50)).isEqualTo(run(1, 50)).isNotEqualTo(run(2, 50));
  }

  @Test
  void aPlainFileOfQuestionsIsAFileOfShapes() {
    List<Shape> shapes =
        hunt.shapesIn(
            """
            SELECT 1;
            SELECT '{2}' ~ '{other}';
            -- A remark.
            -- 7 by port
            SELECT 3
            FROM flows WHERE {recent};
            SELECT 4;
            """);

    assertThat(shapes)
        .extracting(Shape::name)
        .containsExactly("question 1", "question 2", "7 by port");
    assertThat(shapes.get(1).draw(new SplittableRandom(1)).getFirst().sql())
        .isEqualTo("SELECT '{2}' ~ '{other}'");
    List<BenchQuestion> spellings = shapes.get(2).draw(new SplittableRandom(1));
    assertThat(spellings).hasSize(2);
    assertThat(spellings.getFirst().sql()).startsWith("SELECT 3\nFROM flows WHERE ts ");
    assertThatThrownBy(() -> hunt.shapesIn("SELECT 1")).hasMessageContaining("semicolon");
  }

  private List<BenchQuestion> run(long seed, int questions) {
    return Stream.generate(new ShapeMix(hunt.shapes(), seed)).limit(questions).toList();
  }
}
