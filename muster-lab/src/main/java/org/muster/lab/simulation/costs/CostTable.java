package org.muster.lab.simulation.costs;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Exchange.Distribution;
import org.muster.testkit.questions.QuestionClass;

/**
 * The questions of a load, with the sizes and processor times of all their steps. Its file has one
 * question on each line, as JSON.
 */
public record CostTable(List<Question> questions) {
  /** One cell of a pact of 3,000, rounded to six equal classes of size. */
  public static final int CELL_SIZE = 48;

  private static final ObjectMapper JSON = new ObjectMapper();

  /**
   * One question of the load.
   *
   * @param passes in the order in which they ran. All but the last are a scout or a failed proof
   * @param fallback the plan without a hint, if the first pass is a scout
   */
  public record Question(
      String shape, QuestionClass kind, List<Pass> passes, @Nullable Pass fallback) {}

  /** The part that a pass plays in its question. */
  public enum Role {
    PLAIN,
    SCOUT,
    HINTED
  }

  /**
   * One query of a question.
   *
   * @param merge of a cell's contributions, by their rows
   * @param split of a seal into blocks, by its rows
   * @param stages those after the first
   */
  public record Pass(
      Role role,
      boolean lookUp,
      double planMillis,
      BySize scanMillis,
      Cost merge,
      Cost split,
      List<Stage> stages,
      List<Exchange> exchanges) {}

  /** A stage after the first, with its cost by the rows that it reads. */
  public record Stage(boolean single, List<Integer> reads, Cost cost) {}

  /**
   * The rows that one stage sends to later ones.
   *
   * @param siteRows what a site sends. It is null for the exchanges of later stages
   * @param cellRows what is left of one cell's contributions after their merge, or after the stage
   * @param kept the share that those are of the rows that the merge or the stage read
   * @param sentBytesPerRow in a contribution
   * @param dealtBytesPerRow in a block
   * @param floodedBytesPerRow in the flooded site's contribution, whose many keys lie closer
   *     together
   */
  public record Exchange(
      int stage,
      Distribution distribution,
      @Nullable BySize siteRows,
      long cellRows,
      double kept,
      double sentBytesPerRow,
      double dealtBytesPerRow,
      double floodedBytesPerRow) {}

  /** The processor time of a step, as a straight line through two measurements. */
  public record Cost(double fixedMillis, double nanosPerRow) {
    public double millis(long rows) {
      return fixedMillis + rows * nanosPerRow / 1e6;
    }
  }

  /** Reads one of the tables that are kept with the sources, such as {@code hunt}. */
  public static CostTable named(String load) {
    try (InputStream file = Resources.getResource(CostTable.class, load + ".jsonl").openStream()) {
      return read(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static CostTable read(Path path) {
    try (InputStream file = Files.newInputStream(path)) {
      return read(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static CostTable read(InputStream file) throws IOException {
    try (MappingIterator<Question> lines = JSON.readerFor(Question.class).readValues(file)) {
      return new CostTable(lines.readAll());
    }
  }

  public void write(Path path) throws IOException {
    List<String> lines = new ArrayList<>();
    for (Question question : questions) {
      lines.add(JSON.writeValueAsString(question));
    }
    Files.write(path, lines);
  }
}
