package org.muster;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.muster.core.testing.ExpectedFailure;

/** The journal, the manual and the tests agree on which bugs are open. */
class KnownIssuesTest {
  private static final Path BUGS = Path.of("journal/bugs");
  private static final Pattern ANY_STATUS = status("Fixed|A limit|Partly fixed|Open");
  private static final Pattern OPEN = status("Partly fixed|Open");

  @Test
  void theIndexListsEveryBug() throws IOException {
    assertThat(linked(Files.readString(BUGS.resolve("README.md")), "")).isEqualTo(bugs(ANY_STATUS));
  }

  @Test
  void theManualListsJustTheBugsThatAreNotFixed() throws IOException {
    String page = Files.readString(Path.of("docs/known-issues.md"));

    assertThat(linked(page, "../" + BUGS + "/")).isEqualTo(bugs(OPEN));
    assertThat(Files.readString(Path.of("README.md"))).contains("](docs/known-issues.md)");
  }

  @Test
  void theManualStatesEveryLimit() throws IOException {
    String pages =
        Files.readString(Path.of("docs/security.md"))
            + Files.readString(Path.of("docs/fault-model.md"));

    assertThat(linked(pages, "../" + BUGS + "/")).containsAll(bugs(status("A limit")));
  }

  @Test
  void justTheOpenBugsHaveTestsThatAreExpectedToFail() throws IOException {
    Set<String> shown =
        CompiledCode.importer().importPackages("org.muster").stream()
            .flatMap(type -> type.getMethods().stream())
            .flatMap(method -> method.tryGetAnnotationOfType(ExpectedFailure.class).stream())
            .map(ExpectedFailure::value)
            .collect(toSet());

    assertThat(shown).isEqualTo(bugs(OPEN));
  }

  private static Pattern status(String words) {
    return Pattern.compile("(?m)^\\*\\*(" + words + ")\\.\\*\\*");
  }

  private static Set<String> bugs(Pattern status) throws IOException {
    Set<String> names = new TreeSet<>();
    for (Path file : MoreFiles.listFiles(BUGS)) {
      if (status.matcher(Files.readString(file)).find()) {
        names.add(MoreFiles.getNameWithoutExtension(file));
      }
    }
    return names;
  }

  private static Set<String> linked(String text, String folder) {
    return Pattern.compile("\\]\\(" + folder + "([a-z0-9-]+)\\.md\\)")
        .matcher(text)
        .results()
        .map(link -> link.group(1))
        .collect(toSet());
  }
}
