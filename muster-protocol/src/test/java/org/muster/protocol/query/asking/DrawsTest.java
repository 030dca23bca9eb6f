package org.muster.protocol.query.asking;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.muster.protocol.query.trust.StepSets;
import org.muster.protocol.query.wire.StepSet;

class DrawsTest {
  private static final String ROOT = "root";
  private static final long KEY = 7;

  private final SplittableRandom random = new SplittableRandom(1);
  private final SetMultimap<String, ByteString> steps = LinkedHashMultimap.create();

  /** A root may name many versions of its accomplice's step, or holders that do not exist. */
  @ParameterizedTest
  @CsvSource({"1, 1", "3, 1", "3, 200", "17, 1", "127, 1", "127, 200"})
  void eachHolderIsDrawnOnceIn16TimesOrMore(int holders, int stepsOfTheFirst) {
    name(ROOT, 2);
    for (int holder = 0; holder < holders; holder++) {
      name("site " + holder, holder == 0 ? stepsOfTheFirst : 1);
    }

    Multiset<String> drawn = HashMultiset.create();
    for (int draw = 0; draw < 16_000; draw++) {
      var spared = Draws.spare(steps, ROOT, random);
      assertThat(16 * (steps.size() - spared.size())).isGreaterThanOrEqualTo(steps.size());
      drawn.addAll(Sets.difference(steps.keySet(), spared.keySet()));
    }

    assertThat(drawn.count(ROOT)).isEqualTo(16_000);
    // That is four standard deviations below 1,000.
    assertThat(steps.keySet()).allMatch(holder -> drawn.count(holder) > 875);
    if (stepsOfTheFirst == 1) {
      assertThat(drawn.count("site 0")).isLessThan(1_125);
    }
  }

  @Test
  void aRootThatAsksAgainGetsTheSameReply() {
    Draws draws = new Draws(random);
    Draws.OfQuery ofQuery = draws.open(KEY, ROOT::equals);
    name(ROOT, 2);
    for (int holder = 0; holder < 32; holder++) {
      name("site " + holder, 1);
    }

    StepSet first = ask(draws, ROOT);
    name("site 0", 2);

    assertThat(first.getStepsCount()).isEqualTo(30);
    assertThat(ask(draws, ROOT)).isEqualTo(first);
    assertThat(ofQuery.sparedFor(ROOT)).isEqualTo(StepSets.decode(first));
  }

  @Test
  void nothingIsSparedForAMemberThatIsNoRoot() {
    Draws draws = new Draws(random);
    Draws.OfQuery ofQuery = draws.open(KEY, ROOT::equals);
    name("other", 2);
    name("site 0", 1);

    assertThat(ask(draws, "other").getStepsList()).isEmpty();
    assertThat(ofQuery.sparedFor("other").isEmpty()).isTrue();
  }

  private void name(String holder, int count) {
    for (int step = 0; step < count; step++) {
      steps.put(holder, ByteString.copyFromUtf8(holder + "/" + step));
    }
  }

  private StepSet ask(Draws draws, String caller) {
    return draws.draw(caller, StepSets.encode(KEY, steps));
  }
}
