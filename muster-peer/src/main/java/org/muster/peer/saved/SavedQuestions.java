package org.muster.peer.saved;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.muster.core.memory.HeapAccounts;
import org.muster.core.memory.HeapUse;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.runtime.Disk;
import org.muster.peer.api.Caller;
import org.muster.peer.api.Questions.Question;
import org.muster.peer.api.ReadingRoom;
import org.muster.peer.http.HttpException;

/** The site's saved questions. Thread-safe, and methods block. */
public final class SavedQuestions {
  private static final int MOST_QUESTIONS = 1_000;

  /** Nothing more is saved once the questions take this much disk. */
  private static final long MOST_BYTES = 256 << 20;

  /** A longer text belongs in an attached list, which is not held in memory. */
  private static final int MOST_BRIEF_CHARACTERS = 32_000;

  /**
   * {@link QuestionBodyReader} writes tables without blanks, and a text's own quotes are escaped.
   */
  private static final Pattern RED_TABLE = Pattern.compile("\"tlp\":\"(?i:red)\"");

  private final JsonFiles<SavedQuestion> records;
  private final MemoryAccount account;

  /**
   * The JSON of each question without its lists. As a tree, it could take fifteen times as much.
   */
  private final SortedMap<String, ByteString> briefs = new TreeMap<>();

  public SavedQuestions(Disk disk) throws IOException {
    this(disk, HeapAccounts.OF_THIS_PROCESS.open(HeapUse.QUESTIONS));
  }

  SavedQuestions(Disk disk, MemoryAccount account) throws IOException {
    this.account = account;
    records = new JsonFiles<>(disk, SavedQuestion.class);
    records.forEach(saved -> keep(saved.name(), briefOf(saved)));
  }

  /** All questions by name, without their lists, as a reply that copies no long text. */
  synchronized ByteString list() {
    ByteString comma = ByteString.copyFromUtf8(",");
    return ByteString.copyFromUtf8("{\"saved_questions\":[")
        .concat(
            ByteString.copyFrom(
                briefs.values().stream()
                    .flatMap(brief -> Stream.of(comma, brief))
                    .skip(1)
                    .toList()))
        .concat(ByteString.copyFromUtf8("]}"));
  }

  public synchronized List<String> names() {
    return List.copyOf(briefs.keySet());
  }

  /** Returns the question without its attached lists, or throws a 404. */
  public synchronized SavedQuestion brief(String name) throws HttpException {
    ByteString brief = briefs.get(name);
    if (brief == null) {
      throw new HttpException(404, "not_found", "No question is saved as '" + name + "'.");
    }
    try {
      return JsonFiles.JSON.readValue(brief.newInput(), SavedQuestion.class);
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
  }

  /**
   * Returns the JSON of the whole question, or throws a 404. Only a local question can read a red
   * list, so another analyst is shown one only with the right to ask those.
   */
  synchronized ByteString text(String name, Caller caller) throws HttpException, IOException {
    boolean maySeeRed =
        caller.mayActFor(brief(name).savedBy()) || caller.rights().contains(Caller.Right.LOCAL);
    ByteString text = records.text(name);
    if (!maySeeRed && RED_TABLE.matcher(text.toString(StandardCharsets.ISO_8859_1)).find()) {
      throw new HttpException(
          403,
          "forbidden",
          "'%s' has a list that is TLP:RED. %s".formatted(name, Caller.MAY_NOT_ASK_LOCALLY));
    }
    return text;
  }

  /** Reads the whole question, in its turn among large lists, as if it were asked at that time. */
  public Question askedBy(String analyst, String name, long asOfMillis)
      throws HttpException, IOException {
    return ReadingRoom.read(
        ReadingRoom.BYTES_OF_A_BYTE * size(name),
        () -> read(name).asOf(asOfMillis).askedBy(analyst));
  }

  private synchronized long size(String name) throws HttpException {
    return records.size(brief(name).name());
  }

  synchronized SavedQuestion read(String name) throws HttpException, IOException {
    return records.read(brief(name).name());
  }

  synchronized SavedQuestion save(Caller caller, SavedQuestion edited)
      throws HttpException, IOException {
    SavedQuestion former = briefs.containsKey(edited.name()) ? brief(edited.name()) : edited;
    former.checkMayChange(caller);
    // An administrator's edit leaves a question with its owner.
    SavedQuestion saved =
        new SavedQuestion(
            edited.name(),
            edited.description(),
            former.savedBy(),
            edited.savedAt(),
            edited.question());
    if (saved.withoutTables().question().toString().length() > MOST_BRIEF_CHARACTERS) {
      throw HttpException.badRequest(
          "A saved question may have %d characters. Attach long lists as tables."
              .formatted(MOST_BRIEF_CHARACTERS));
    }
    List<String> others =
        briefs.keySet().stream().filter(name -> !name.equals(saved.name())).toList();
    if (others.size() >= MOST_QUESTIONS
        || others.stream().mapToLong(records::size).sum() >= MOST_BYTES) {
      throw new HttpException(
          507,
          "storage",
          "A site keeps %d saved questions, or %d MB of them. Delete some first."
              .formatted(MOST_QUESTIONS, MOST_BYTES >> 20));
    }
    ByteString brief = briefOf(saved);
    if (account.held() + brief.size() - bytesOfBrief(saved.name()) > account.limit()) {
      throw new HttpException(
          507, "storage", "This peer has no memory for more saved questions. Delete some first.");
    }
    records.write(saved.name(), saved);
    keep(saved.name(), brief);
    return saved;
  }

  synchronized void delete(String name) throws IOException {
    records.delete(name);
    account.add(-bytesOfBrief(name));
    briefs.remove(name);
  }

  private void keep(String name, ByteString brief) {
    account.add(brief.size() - bytesOfBrief(name));
    briefs.put(name, brief);
  }

  private long bytesOfBrief(String name) {
    return briefs.getOrDefault(name, ByteString.EMPTY).size();
  }

  private static ByteString briefOf(SavedQuestion saved) {
    return ByteString.copyFromUtf8(JsonFiles.JSON.valueToTree(saved.withoutTables()).toString());
  }
}
