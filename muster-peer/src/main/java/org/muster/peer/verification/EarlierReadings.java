package org.muster.peer.verification;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.muster.core.attestation.Subject;
import org.muster.core.attestation.Subject.UsedList;
import org.muster.core.query.Terms;
import org.muster.peer.api.AnswerLists;
import org.muster.protocol.answers.AnswerCodec;
import org.muster.protocol.verification.ManifestRules;
import org.muster.protocol.verification.SignedAnswer;
import org.muster.sql.lists.AnswerReferences;

/** Checks the answers that one was built on, at any depth. Their IDs vouch for their texts. */
public final class EarlierReadings {
  /** Gives the text of a stored answer. */
  public interface Source {
    String fetch(String id) throws IOException;
  }

  private final Terms terms;
  private final Source source;
  private final List<String> problems = new ArrayList<>();
  private final Deque<Subject> waiting = new ArrayDeque<>();

  /** What each answer that has been fetched is as a list, by its ID. */
  private final Map<String, List<UsedList>> lists = new HashMap<>();

  private EarlierReadings(Terms terms, Source source) {
    this.terms = terms;
    this.source = source;
  }

  /** Gives one sentence for each that fails the terms, or was read with rows that it lacks. */
  public static List<String> problems(SignedAnswer top, Terms terms, Source source)
      throws IOException {
    EarlierReadings readings = new EarlierReadings(terms, source);
    readings.waiting.add(top.subject());
    while (!readings.waiting.isEmpty()) {
      readings.checkThoseOf(readings.waiting.remove());
    }
    return readings.problems;
  }

  private void checkThoseOf(Subject reader) throws IOException {
    for (String id : AnswerReferences.idsIn(reader)) {
      if (!lists.containsKey(id)) {
        lists.put(id, examine(id));
      }
      if (reader.lists().stream()
          .filter(list -> list.name().equals(AnswerReferences.listName(id)))
          .anyMatch(list -> !lists.getOrDefault(id, List.of()).contains(list))) {
        problems.add("It builds on rows that pass for those of answer " + id + ", and are not.");
      }
    }
  }

  private List<UsedList> examine(String id) throws IOException {
    ByteString text = ByteString.copyFromUtf8(source.fetch(id).stripTrailing());
    SignedAnswer earlier = SignedAnswer.parse(text);
    if (AnswerCodec.provenId(text).isEmpty() || !earlier.id().equals(id)) {
      throw new IOException("The peer gave another text than that of answer " + id + ".");
    }
    ManifestRules.unmetTerms(earlier, terms)
        .forEach(why -> problems.add("It builds on answer " + id + ". " + why));
    waiting.add(earlier.subject());
    try {
      return AnswerLists.formsOf(text).stream().map(list -> UsedList.of(list.reference())).toList();
    } catch (IllegalArgumentException unreadable) {
      throw new IOException(
          "It cannot have read answer " + id + ". " + unreadable.getMessage(), unreadable);
    }
  }
}
