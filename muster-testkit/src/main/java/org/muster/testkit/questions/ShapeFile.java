package org.muster.testkit.questions;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads shapes from SQL text. A statement ends with a line that ends in a semicolon. The comment
 * just before a statement names a new shape, and a statement with no comment before it is another
 * spelling of the same shape. So any file of commented questions is a file of shapes.
 *
 * <p>Lines that begin with {@code --!} say more:
 *
 * <ul>
 *   <li>{@code class ranking} gives the {@link QuestionClass} of the shapes that follow.
 *   <li>{@code let port = 22 | 443} and {@code let limit = 20..100} define a blank for them.
 *   <li>{@code sites NAME}, {@code partitions NAME} or {@code once NAME} makes the next statement a
 *       step of the shape's {@link Recipe}.
 *   <li>{@code order total DESC LIMIT 10} gives the recipe's order.
 * </ul>
 */
public final class ShapeFile {
  private static final Pattern DIRECTIVE = Pattern.compile("--!\\s*(\\w+)\\s+(.*)");
  private static final Pattern DEFINITION = Pattern.compile("([a-z_]+)\\s*=(.*)");
  private static final Pattern RANGE = Pattern.compile("([0-9]+)\\.\\.([0-9]+)");
  private static final Splitter CHOICES = Splitter.onPattern("(?<!\\|)\\|(?!\\|)").trimResults();

  /** A shape whose spellings and steps are still being read. */
  private static final class Draft {
    final Shape shape;
    final List<Recipe.Step> steps = new ArrayList<>();
    String order = "";

    Draft(Shape shape) {
      this.shape = shape;
    }

    Shape finish() {
      return new Shape(
          shape.name(),
          shape.questionClass(),
          List.copyOf(shape.spellings()),
          steps.isEmpty() ? Optional.empty() : Optional.of(new Recipe(List.copyOf(steps), order)),
          shape.blanks());
    }
  }

  private final Map<String, Function<RandomGenerator, String>> blanks;
  private final List<Draft> drafts = new ArrayList<>();
  private final StringBuilder statement = new StringBuilder();
  private QuestionClass questionClass = QuestionClass.OTHER;
  private @Nullable String comment;
  private @Nullable Function<String, Recipe.Step> step;
  private boolean named;

  private ShapeFile(Map<String, Function<RandomGenerator, String>> blanks) {
    this.blanks = new HashMap<>(blanks);
  }

  /**
   * Throws {@link IllegalArgumentException} for a mistake in the text.
   *
   * @param blanks those that the text may use without defining them
   */
  public static List<Shape> parse(
      String text, Map<String, Function<RandomGenerator, String>> blanks) {
    ShapeFile file = new ShapeFile(blanks);
    text.lines().forEach(file::read);
    checkArgument(file.statement.isEmpty(), "The last statement needs a semicolon.");
    checkArgument(!file.drafts.isEmpty(), "There is no question in it.");
    return file.drafts.stream().map(Draft::finish).toList();
  }

  private void read(String line) {
    String text = line.strip();
    Matcher directive = DIRECTIVE.matcher(text);
    if (statement.isEmpty() && directive.matches()) {
      obey(directive.group(1), directive.group(2));
    } else if (statement.isEmpty() && text.startsWith("--")) {
      comment = text.substring(2).strip();
    } else if (text.endsWith(";")) {
      add(statement.append(line, 0, line.lastIndexOf(';')).toString());
      statement.setLength(0);
    } else if (!text.isEmpty()) {
      statement.append(line).append('\n');
    } else if (statement.isEmpty()) {
      comment = null;
    }
  }

  private void obey(String word, String rest) {
    switch (word) {
      case "class" -> questionClass = QuestionClass.valueOf(rest.toUpperCase(Locale.ROOT));
      case "let" -> define(rest);
      case "order" -> current().order = rest;
      case "sites", "partitions", "once" ->
          step =
              sql ->
                  new Recipe.Step(Recipe.Place.valueOf(word.toUpperCase(Locale.ROOT)), rest, sql);
      default -> throw new IllegalArgumentException("There is no directive '" + word + "'.");
    }
  }

  private void define(String text) {
    Matcher definition = DEFINITION.matcher(text);
    checkArgument(definition.matches(), "Write `let name = one | another`, not `let %s`.", text);
    Matcher range = RANGE.matcher(definition.group(2).strip());
    if (range.matches()) {
      long least = Long.parseLong(range.group(1));
      long most = Long.parseLong(range.group(2));
      blanks.put(definition.group(1), random -> Long.toString(random.nextLong(least, most + 1)));
    } else {
      List<String> choices = CHOICES.splitToList(definition.group(2));
      blanks.put(definition.group(1), random -> choices.get(random.nextInt(choices.size())));
    }
  }

  private void add(String sql) {
    if (step != null) {
      current().steps.add(step.apply(sql));
    } else {
      // Until a comment has named one, each statement is a shape of its own.
      if (comment != null || !named) {
        named = comment != null;
        String name = comment == null ? "question " + (drafts.size() + 1) : comment;
        drafts.add(
            new Draft(
                new Shape(
                    name, questionClass, new ArrayList<>(), Optional.empty(), Map.copyOf(blanks))));
      }
      current().shape.spellings().add(sql);
    }
    step = null;
    comment = null;
  }

  private Draft current() {
    checkArgument(!drafts.isEmpty(), "A recipe must follow its question.");
    return drafts.getLast();
  }
}
