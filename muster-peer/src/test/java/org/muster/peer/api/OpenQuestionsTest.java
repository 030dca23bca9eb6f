package org.muster.peer.api;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.memory.NoRoomException;
import org.muster.sql.lists.AttachedList;

class OpenQuestionsTest {
  private final MemoryAccount account = MemoryAccount.alone(100_000);
  private final OpenQuestions open = new OpenQuestions(account);
  private final CompletableFuture<Boolean> verdict = new CompletableFuture<>();

  @Test
  void aListKeepsItsRoomUntilTheVerdict() {
    open.hold(list(), 0, verdict);

    assertThatThrownBy(() -> open.hold(list(), 0, verdict)).isInstanceOf(NoRoomException.class);
    verdict.cancel(false);
    assertThatCode(() -> open.hold(list(), 0, verdict)).doesNotThrowAnyException();
  }

  @Test
  void shortQuestionsThatShareAListAreTakenBeyondTheLimit() {
    List<AttachedList> shared = list();
    open.hold(shared, 0, verdict);

    assertThatCode(() -> open.hold(shared, 500, verdict)).doesNotThrowAnyException();
  }

  private static List<AttachedList> list() {
    return List.of(
        AttachedList.of(
            "mine",
            List.of(new AttachedList.Column("word", "text")),
            IntStream.range(0, 1_000)
                .mapToObj(n -> List.of(Hashing.sha512().hashInt(n).toString()))
                .toList()));
  }
}
