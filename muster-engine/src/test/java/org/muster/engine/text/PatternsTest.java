package org.muster.engine.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.runtime.Interruption;
import org.muster.engine.rows.QueryException;

final class PatternsTest {
  private final Random random = new Random(1);

  @Test
  void likeAgreesWithARegularExpression() {
    for (int trial = 0; trial < 50_000; trial++) {
      String text = draw(8, "a", "b", "😀", "%");
      String pattern = draw(6, "a", "b", "😀", "%", "%", "_", "!%");
      String regex =
          pattern.replace("!%", "!").replace("%", ".*").replace('_', '.').replace('!', '%');
      assertThat(new LikePattern(pattern, "!").matches(text))
          .as("%s LIKE %s", text, pattern)
          .isEqualTo(text.matches(regex));
    }
  }

  @Test
  void longPiecesAreFoundWhereTheyOverlapThemselves() {
    for (int trial = 0; trial < 2_000; trial++) {
      String text = draw(20, "a".repeat(15), "ab".repeat(10), "b");
      String piece = draw(8, "a".repeat(15), "ab".repeat(10), "b");
      assertThat(Texts.position(text, piece)).isEqualTo(text.indexOf(piece) + 1);
      assertThat(new LikePattern("%" + piece.replace("bb", "b_") + "%", "").matches(text))
          .isEqualTo(text.matches(".*" + piece.replace("bb", "b.") + ".*"));
    }
  }

  @Test
  void aFinalEscapeIsAnErrorOnlyWhereItIsReached() {
    LikePattern pattern = new LikePattern("a!", "!");
    assertThat(pattern.matches("a")).isFalse();
    assertThat(pattern.matches("ba")).isFalse();
    assertThatThrownBy(() -> pattern.matches("ab")).hasMessageContaining("must not end");
  }

  @Test
  void aRegularExpressionCanBeInterruptedWithinOneText() {
    Regex slow = new Regex("(?s)[0-7].{250}[0-7].{250}z");
    Interruption interruption = new Interruption();
    interruption.request();
    assertThatThrownBy(() -> interruption.run(() -> slow.isFoundIn("0".repeat(10_000))))
        .isInstanceOf(CancellationException.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(a{1000}){1000}",
        "(?:[)]{1000}){1,1000}",
        "\\Q(\\E",
        "(?i)a",
        "[\\pL]",
        "a(",
        "[a"
      })
  void aRegularExpressionThatCouldBeSlowToCompileIsRejected(String pattern) {
    assertThatThrownBy(() -> new Regex(pattern)).isInstanceOf(QueryException.class);
  }

  /** In each, RE2/J ends the class before the repeats. */
  @ParameterizedTest
  @ValueSource(strings = {"[!-[:alpha:]", "[]-a!-[:alpha:]", "[\\d--[:alpha:]", "[\\x21-[:alpha:]"})
  void repeatsCannotHideInAClass(String start) {
    assertThatThrownBy(() -> new Regex(start + "(a{1000}){1000}"))
        .isInstanceOf(QueryException.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"[-[:alpha:]]", "[a-z-[:digit:]]", "[]-]", "[^]a]", "[\\w-]", "[[-]", "[+-\\.]"})
  void aHyphenHasManyPlacesInAClass(String pattern) {
    assertThat(new Regex(pattern).isFoundIn("-")).isTrue();
  }

  @Test
  void anEmptyMatchIsReplacedUnlessItFollowsAnother() {
    assertThat(new Regex("b*").replace("ab😀", "-", true)).isEqualTo("-a-😀-");
    assertThat(new Regex("^(a)").replace("aa", "\\1\\\\\\0", true)).isEqualTo("a\\aa");
    assertThat(new Regex("a").replace("baa", "", false)).isEqualTo("ba");
  }

  private String draw(int mostParts, String... parts) {
    return Stream.generate(() -> List.of(parts).get(random.nextInt(parts.length)))
        .limit(random.nextInt(mostParts + 1))
        .collect(Collectors.joining());
  }
}
