package org.muster.peer.lists;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.muster.peer.api.ForwardingQuestions;
import org.muster.peer.api.Questions;
import org.muster.peer.api.Verdict;
import org.muster.sql.lists.AttachedList;

/** Asks questions with the site's named lists that they read, from whichever port they come. */
public final class ListedQuestions extends ForwardingQuestions {
  private final NamedLists lists;

  public ListedQuestions(Questions questions, NamedLists lists) {
    super(questions);
    this.lists = lists;
  }

  @Override
  public List<AttachedList> namedListsIn(String sql) {
    return lists.readBy(sql, List.of()).stream().map(NamedList::content).toList();
  }

  @Override
  protected CompletableFuture<Verdict> around(
      Question question, Function<Question, CompletableFuture<Verdict>> ask) {
    return ask.apply(lists.attachTo(question));
  }
}
