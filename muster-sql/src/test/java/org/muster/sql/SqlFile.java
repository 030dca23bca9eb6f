package org.muster.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.muster.sql.reference.ResultRows;

/**
 * A file of SQL tests. Each case is a word, a statement, a line of dashes, and what is expected:
 * for "query" and "ordered" the columns and rows, and for "rejected" and "fails" part of the
 * message. Blank lines separate cases, and comments may come before one.
 */
record SqlFile(Path path, List<Case> cases) {
  private static final Path FOLDER = Path.of("muster-sql/src/test/resources/org/muster/sql");
  private static final String DIVIDER = "----";

  enum Kind {
    QUERY,
    ORDERED,
    REJECTED,
    FAILS
  }

  record Case(List<String> comments, Kind kind, String sql, List<String> expected) {
    boolean hasRows() {
      return kind == Kind.QUERY || kind == Kind.ORDERED;
    }

    void check(ResultRows actual) {
      assertThat(hasRows()).as("answered with rows").isTrue();
      ResultRows wanted =
          ResultRows.parse(
              Splitter.on(", ").splitToList(expected.getFirst()),
              "[" + String.join(",", expected.subList(1, expected.size())) + "]");
      assertThat(actual.differenceFrom(wanted, kind == Kind.ORDERED)).isEmpty();
    }

    void check(Kind outcome, Exception problem) {
      assertThat(outcome).as(problem.toString()).isEqualTo(kind);
      assertThat(problem.getMessage()).contains(expected.getFirst());
    }

    Case expecting(ResultRows rows) {
      return new Case(comments, kind, sql, (kind == Kind.ORDERED ? rows : rows.sorted()).lines());
    }

    private String text() {
      return Stream.of(
              comments, List.of(kind.name().toLowerCase(Locale.ROOT), sql, DIVIDER), expected)
          .flatMap(List::stream)
          .collect(Collectors.joining("\n", "", "\n"));
    }
  }

  static List<SqlFile> all() throws IOException {
    List<SqlFile> files = new ArrayList<>();
    try (Stream<Path> paths = Files.list(FOLDER)) {
      for (Path path : paths.sorted().toList()) {
        files.add(
            new SqlFile(
                path,
                Splitter.on("\n\n")
                    .trimResults()
                    .omitEmptyStrings()
                    .splitToStream(Files.readString(path))
                    .map(SqlFile::parse)
                    .toList()));
      }
    }
    return files;
  }

  /** One test for each case, in all files, that the filter passes. */
  static Stream<DynamicTest> tests(Predicate<Case> filter, ThrowingConsumer<Case> test)
      throws IOException {
    return all().stream()
        .flatMap(
            file ->
                file.cases.stream()
                    .filter(filter)
                    .map(
                        each ->
                            DynamicTest.dynamicTest(
                                file.path.getFileName() + ": " + each.sql,
                                () -> {
                                  try {
                                    test.accept(each);
                                  } catch (AssertionError | Exception e) {
                                    throw new AssertionError(each.sql + "\n" + e.getMessage(), e);
                                  }
                                })));
  }

  void write(List<Case> changed) throws IOException {
    Files.writeString(path, changed.stream().map(Case::text).collect(Collectors.joining("\n")));
  }

  private static Case parse(String text) {
    List<String> lines = text.lines().toList();
    List<String> comments = lines.stream().takeWhile(line -> line.startsWith("#")).toList();
    int divider = lines.indexOf(DIVIDER);
    return new Case(
        comments,
        Kind.valueOf(lines.get(comments.size()).toUpperCase(Locale.ROOT)),
        String.join("\n", lines.subList(comments.size() + 1, divider)),
        lines.subList(divider + 1, lines.size()));
  }
}
