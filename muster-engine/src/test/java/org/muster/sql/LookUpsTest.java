package org.muster.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.query.LookUps;
import org.muster.testkit.questions.BenchQuestion;
import org.muster.testkit.questions.QuestionClass;
import org.muster.testkit.questions.Shape;
import org.muster.testkit.synthetic.HuntQuestions;
import org.muster.testkit.synthetic.LogDesign;

/** Which of the real planner's plans go ahead of the queue. */
class LookUpsTest {
  private final Planner planner = new Planner();

  @Test
  void everySpellingOfTheHuntsLookUpsIsOne() {
    assertThat(spellingsOf(QuestionClass.LOOKUP)).isNotEmpty().allMatch(this::isLookUp);
  }

  @Test
  void noRankingOrFlagshipIsOne() {
    assertThat(spellingsOf(QuestionClass.RANKING)).isNotEmpty().noneMatch(this::isLookUp);
    assertThat(spellingsOf(QuestionClass.FLAGSHIP)).isNotEmpty().noneMatch(this::isLookUp);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "flows WHERE src_ip <> '192.0.2.1'",
        "flows WHERE src_ip = '192.0.2.1' OR bytes > 0",
        "flows WHERE src_ip <<= '0.0.0.0/0'",
        "flows WHERE dst_ip <<= '10.0.0.0/8'",
        "flows WHERE src_ip = dst_ip",
        "flows WHERE '192.0.2.1' <<= subnet(src_ip, 0)",
        "flows WHERE subnet(src_ip, 8) = '10.0.0.0/24'",
        "flows WHERE CASE WHEN bytes >= 0 THEN '192.0.2.1' ELSE src_ip END = '192.0.2.1'",
        "flows JOIN (VALUES ('0.0.0.0/0'::cidr), ('::/0')) n(net) ON ip_in(src_ip, net)",
        "flows LEFT JOIN (VALUES ('192.0.2.1'::inet), ('192.0.2.2')) i(ip) ON src_ip = ip",
        "flows JOIN blocklist b ON ip_in(src_ip, network) AND b.site = flows.site",
        "flows WHERE dst_port IN (SELECT dst_port FROM firewall WHERE src_ip = '192.0.2.1')"
      })
  void aRankingCannotPassForOne(String rows) {
    assertThat(isLookUp("SELECT src_ip, count(*) FROM " + rows + " GROUP BY 1 ORDER BY 2 LIMIT 9"))
        .isFalse();
  }

  private boolean isLookUp(String sql) {
    return LookUps.isLookUp(planner.plan(sql, Instant.EPOCH));
  }

  private static List<String> spellingsOf(QuestionClass wanted) {
    SplittableRandom random = new SplittableRandom(1);
    List<String> spellings = new ArrayList<>();
    for (Shape shape : new HuntQuestions(new LogDesign(1, 1, 0, 30), 3000).shapes()) {
      if (shape.questionClass() == wanted) {
        shape.draw(random).stream().map(BenchQuestion::sql).forEach(spellings::add);
      }
    }
    return spellings;
  }
}
