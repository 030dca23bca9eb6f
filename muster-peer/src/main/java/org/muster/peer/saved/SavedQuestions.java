package org.muster.peer.saved;

import java.io.IOException;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.muster.core.runtime.Disk;
import org.muster.peer.api.Caller;
import org.muster.peer.http.HttpException;

/** The site's saved questions. Thread-safe, and methods block. */
public final class SavedQuestions {
  private static final int MOST_QUESTIONS = 1_000;

  /** Nothing more is saved once the questions take this much disk. */
  private static final long MOST_BYTES = 256 << 20;

  /** A longer text belongs in an attached list, which is not held in memory. */
  private static final int MOST_BRIEF_CHARACTERS = 32_000;

  private final JsonFiles<SavedQuestion> records;
  private final SortedMap<String, SavedQuestion> briefs = new TreeMap<>();

  public SavedQuestions(Disk disk) throws IOException {
    records = new JsonFiles<>(disk, SavedQuestion.class);
    records.forEach(saved -> briefs.put(saved.name(), saved.withoutTables()));
  }

  /** Returns all questions by name, without their attached lists. */
  synchronized List<SavedQuestion> list() {
    return List.copyOf(briefs.values());
  }

  /** Returns the question without its attached lists, or throws a 404. */
  public synchronized SavedQuestion brief(String name) throws HttpException {
    SavedQuestion brief = briefs.get(name);
    if (brief == null) {
      throw new HttpException(404, "not_found", "No question is saved as '" + name + "'.");
    }
    return brief;
  }

  /** Returns the whole question, or throws a 404. */
  public synchronized SavedQuestion read(String name) throws HttpException, IOException {
    return records.read(brief(name).name());
  }

  synchronized void save(Caller caller, SavedQuestion saved) throws HttpException, IOException {
    SavedQuestion earlier = briefs.get(saved.name());
    if (earlier != null) {
      earlier.checkMayChange(caller);
    }
    SavedQuestion brief = saved.withoutTables();
    if (brief.question().toString().length() > MOST_BRIEF_CHARACTERS) {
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
    records.write(saved.name(), saved);
    briefs.put(saved.name(), brief);
  }

  synchronized void delete(String name) throws IOException {
    records.delete(name);
    briefs.remove(name);
  }
}
