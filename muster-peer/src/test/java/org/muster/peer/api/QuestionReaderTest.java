package org.muster.peer.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import java.io.ByteArrayInputStream;
import java.lang.management.ManagementFactory;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.peer.http.HttpException;
import org.muster.peer.saved.JsonFiles;
import org.muster.peer.saved.SavedQuestion;
import org.muster.protocol.verification.SignedAnswer;

class QuestionReaderTest {
  /** Eight megabytes, whose tree would take three hundred. */
  private static final String TINY_OBJECTS = "[" + "{\"\":{}},".repeat(1_000_000) + "1]";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"sql\": \"SELECT 1\", \"min_coverage\": 1, \"min_coverage\": 0.5}",
        "{\"sql\": \"SELECT 1\"}, \"min_coverage\": 1}",
        "{\"sql\": \"SELECT 1\"} {\"min_coverage\": 1}"
      })
  void aTermThatWouldBeDroppedIsRefused(String body) {
    assertThatThrownBy(() -> QuestionReader.read("ada", stream(body)))
        .isInstanceOf(HttpException.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"sql\": \"SELECT 1\", \"require_sites\": %s}",
        "{\"sql\": \"SELECT 1\", \"tables\": {\"t\": {\"columns\": [%s]}}}",
        "{\"sql\": \"SELECT 1\", \"tables\": {\"t\": {\"columns\": [{\"x\": %s}]}}}"
      })
  void aLargeFieldIsRefusedBeforeItBecomesATree(String template) {
    ByteArrayInputStream body = stream(template.formatted(TINY_OBJECTS));
    assertRefusedCheaply(() -> QuestionReader.read("ada", body));
  }

  @Test
  void soIsOneOfASavedQuestion() {
    ByteArrayInputStream body = stream("{\"question\": {\"sql\": " + TINY_OBJECTS + "}}");
    assertRefusedCheaply(() -> JsonFiles.JSON.readValue(body, SavedQuestion.class));
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n1,2", " ::1", ",1"})
  void soIsAFileOfTooManyShortPieces(String piece) {
    String file = "ip,port" + piece.repeat(3_000_000);
    assertRefusedCheaply(() -> ListCalls.read(file));
  }

  /** Each would take six characters in the reply. */
  @Test
  void soIsAFileOfControlCharacters() {
    String file = "ip,note\n::1,a" + "\1".repeat(3_000_000) + "z";
    assertRefusedCheaply(() -> ListCalls.read(file));
  }

  @Test
  void soIsAFileThatIsBothWideAndLong() {
    String file = "ip" + ",a".repeat(5_000) + "\n::1".repeat(5_000);
    assertRefusedCheaply(() -> ListCalls.read(file));
  }

  @ParameterizedTest
  @ValueSource(strings = {"warnings", "manifest"})
  void soIsOneOfAHostileAnswer(String field) {
    ByteString answer = ByteString.copyFromUtf8("{\"" + field + "\": " + TINY_OBJECTS + "}");
    assertRefusedCheaply(() -> SignedAnswer.parse(answer));
  }

  private static void assertRefusedCheaply(ThrowingCallable reading) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    assertThatThrownBy(reading).isInstanceOf(Exception.class);
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(160 << 20);
  }

  private static ByteArrayInputStream stream(String body) {
    return new ByteArrayInputStream(body.getBytes(UTF_8));
  }
}
