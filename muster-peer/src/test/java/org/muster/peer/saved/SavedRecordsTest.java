package org.muster.peer.saved;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.query.Terms;
import org.muster.peer.api.Caller;
import org.muster.peer.api.Caller.Right;
import org.muster.peer.api.Questions.Question;
import org.muster.runtime.files.FileDisk;
import org.muster.testkit.Syncs;

class SavedRecordsTest {
  private static final Caller ALICE = new Caller("alice", Set.of(Right.ASK));

  @TempDir Path folder;

  @Test
  void onlyItsOwnerOrAnAdministratorReplacesAQuestionEvenAfterARestart() throws Exception {
    new SavedQuestions(new FileDisk(folder)).save(ALICE, question("alice", "SELECT 1"));
    Files.writeString(folder.resolve("damaged.json"), "{\"name\": ");
    SavedQuestions saved = new SavedQuestions(new FileDisk(folder));

    Caller bob = new Caller("bob", Set.of(Right.ASK));
    assertThatThrownBy(() -> saved.save(bob, question("bob", "SELECT 2")))
        .hasMessageContaining("belongs to alice");
    assertThat(saved.read("../scans")).isEqualTo(question("alice", "SELECT 1"));
    assertThat(listed(saved).required(0).required("question").has("tables")).isFalse();

    saved.save(new Caller("root", Set.of(Right.ADMINISTER)), question("root", "SELECT 3"));
    assertThat(listed(saved).findValuesAsText("saved_by")).containsExactly("alice");
    assertThat(saved.read("../scans")).isEqualTo(question("alice", "SELECT 3"));
  }

  @Test
  void aRedListIsShownOnlyToThoseWhoCouldAskWithIt() throws Exception {
    SavedQuestions saved = new SavedQuestions(new FileDisk(folder));
    Caller bob = new Caller("bob", Set.of(Right.ASK));
    saved.save(ALICE, question("alice", "SELECT '\"tlp\":\"red\"'"));
    assertThat(saved.text("../scans", bob).toStringUtf8()).contains("rows");

    String red =
        "{'name': 'hunt', 'saved_by': 'alice', 'question': {'tables': {'a': {'tlp' : 'RED', 'rows': []}}}}";
    saved.save(ALICE, JsonFiles.JSON.readValue(red.replace('\'', '"'), SavedQuestion.class));
    assertThatThrownBy(() -> saved.text("hunt", bob)).hasMessageContaining("TLP:RED");
    for (Caller allowed : Set.of(ALICE, new Caller("bob", Set.of(Right.ASK, Right.LOCAL)))) {
      assertThat(saved.text("hunt", allowed).toStringUtf8()).contains("rows");
    }
  }

  @Test
  void questionsAreKeptOnlyWithinTheirAccount() throws Exception {
    MemoryAccount account = MemoryAccount.alone(1_000);
    SavedQuestions saved = new SavedQuestions(new FileDisk(folder), account);
    saved.save(ALICE, question("alice", "SELECT 1"));

    assertThatThrownBy(() -> saved.save(ALICE, question("alice", "-".repeat(1_000))))
        .hasMessageContaining("no memory for more");
    assertThat(listed(saved).findValuesAsText("sql")).containsExactly("SELECT 1");
    saved.delete("../scans");
    assertThat(account.held()).isZero();
  }

  @Test
  void aDeletedRecordStaysDeletedAfterALossOfPower() throws IOException {
    FileDisk disk = new FileDisk(folder);
    disk.write("scans.json", ByteString.EMPTY);
    assertThat(Syncs.under(folder, () -> disk.delete("scans.json"))).containsExactly(folder);
  }

  @Test
  void theHistoryKeepsTheNewestEntriesInBoundedSpaceAcrossARestart() throws IOException {
    AnswerHistory history = new AnswerHistory(new FileDisk(folder), Runnable::run);
    Question question = new Question("alice", "SELECT 1", 0, Terms.getDefaultInstance());
    for (int number = 1; number <= 1_105; number++) {
      history.note(question, ByteString.copyFromUtf8("{\"id\": \"" + number + "\"}"));
    }
    assertThat(new AnswerHistory(new FileDisk(folder), Runnable::run).entries())
        .map(AnswerHistory.Entry::id)
        .hasSize(AnswerHistory.MOST_ENTRIES)
        .startsWith("1105", "1104")
        .endsWith("106");
    assertThat(new FileDisk(folder).names()).hasSize(51);
  }

  private static SavedQuestion question(String analyst, String sql) {
    ObjectNode body = JsonFiles.JSON.createObjectNode().put("sql", sql);
    body.putRawValue("tables", new RawValue("{\"a\":{\"rows\":[[0.10,1e3,null,\"\\\"\"]]}}"));
    return new SavedQuestion("../scans", "", analyst, "2027-01-04T13:00:00.000Z", body);
  }

  private static JsonNode listed(SavedQuestions saved) throws IOException {
    return JsonFiles.JSON.readTree(saved.list().newInput()).required("saved_questions");
  }
}
