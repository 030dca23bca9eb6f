package org.muster.sql;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.muster.testkit.questions.BenchQuestion;
import org.muster.testkit.questions.Shape;
import org.muster.testkit.synthetic.HuntQuestions;
import org.muster.testkit.synthetic.LogDesign;

class HuntQuestionsPlanTest {
  @Test
  void everySpellingOfTheHuntAndOfAFileWithItsBlanksIsPlanned() {
    HuntQuestions hunt = new HuntQuestions(new LogDesign(1, 1, 0, 30), 3000);
    List<Shape> shapes = new ArrayList<>(hunt.shapes());
    shapes.addAll(hunt.shapesIn("SELECT {measure} FROM flows WHERE {recent} AND {filter};"));
    Planner planner = new Planner();
    SplittableRandom random = new SplittableRandom(1);

    for (Shape shape : shapes) {
      for (BenchQuestion question : shape.draw(random)) {
        assertThatCode(() -> planner.plan(question.sql(), Instant.EPOCH))
            .as(question.sql())
            .doesNotThrowAnyException();
      }
    }
  }
}
