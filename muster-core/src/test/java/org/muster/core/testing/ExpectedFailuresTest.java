package org.muster.core.testing;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;
import static org.muster.core.testing.ExpectedFailures.expectFailure;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class ExpectedFailuresTest {
  @Test
  void aTestThatShowsItsBugIsSkipped() {
    assertThatThrownBy(() -> expectFailure(() -> fail("3 wrong\n  rows"), "a-bug", "wrong rows"))
        .isInstanceOf(TestAbortedException.class)
        .hasMessageContaining("journal/bugs/a-bug.md");
  }

  @Test
  void aTestThatShowsAnotherBugFails() {
    assertThatThrownBy(() -> expectFailure(() -> fail("no answer"), "a-bug", "wrong rows"))
        .isInstanceOf(AssertionError.class)
        .hasMessageContainingAll("wrong rows", "no answer");
  }

  @Test
  void aMarkThatNamesNoFailureFails() {
    assertThatThrownBy(() -> expectFailure(() -> fail("no answer"), "a-bug", " "))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void aTestWhoseBugIsGoneFails() {
    assertThatThrownBy(() -> expectFailure(() -> {}, "a-bug", "wrong rows"))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("expected to fail, and passed");
  }

  @Test
  void aTestThatIsBrokenFails() {
    var broken = new IllegalStateException();
    assertThatThrownBy(
            () ->
                expectFailure(
                    () -> {
                      throw broken;
                    },
                    "a-bug",
                    "wrong rows"))
        .isSameAs(broken);
  }
}
