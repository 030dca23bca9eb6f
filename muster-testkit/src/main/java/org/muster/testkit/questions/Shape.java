package org.muster.testkit.questions;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A question with blanks, written {@code {name}}. A blank has one value throughout a question and
 * its recipe, and that value may hold further blanks.
 *
 * @param blanks draws a value for each name. Braces around any other word are left as they are
 */
public record Shape(
    String name,
    QuestionClass questionClass,
    List<String> spellings,
    Optional<Recipe> recipe,
    Map<String, Function<RandomGenerator, String>> blanks) {
  private static final Pattern BLANK = Pattern.compile("\\{([a-z_]+)}");

  /** A recipe whose step is the question itself can say so with this blank. */
  private static final String FIRST_SPELLING = "first_spelling";

  /** One question in each of its spellings. They all have the same rows. */
  public List<BenchQuestion> draw(RandomGenerator random) {
    Map<String, String> values = new HashMap<>();
    List<String> texts = spellings.stream().map(text -> fill(text, values, random)).toList();
    values.put(FIRST_SPELLING, texts.getFirst());
    Optional<Recipe> filled = recipe.map(steps -> steps.map(text -> fill(text, values, random)));
    return texts.stream()
        .<BenchQuestion>map(sql -> new DrawnQuestion(name, questionClass, sql, filled))
        .toList();
  }

  private String fill(String text, Map<String, String> values, RandomGenerator random) {
    return BLANK
        .matcher(text)
        .replaceAll(
            blank -> {
              String word = blank.group(1);
              Function<RandomGenerator, String> draw = blanks.get(word);
              if (draw != null && !values.containsKey(word)) {
                values.put(word, fill(draw.apply(random), values, random));
              }
              return Matcher.quoteReplacement(values.getOrDefault(word, blank.group()));
            });
  }
}
