package org.muster.peer.api;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.muster.core.query.Outcome.Refusal;
import org.muster.core.query.Terms;
import org.muster.core.query.Warning;
import org.muster.core.query.Warnings;

/**
 * Goes back through the answers that one was built on, since a lenient question among them must not
 * hide what is missing. It takes one step at a time, on any threads.
 */
public final class AnswerChain {
  static final String WARNING = "earlier_answer";

  /** The warning travels to every site that is asked. */
  private static final int NAMES_SHOWN = 50;

  /** One of the answers falls short of the terms. */
  public static final class UnmetTerms extends Exception {
    private static final long serialVersionUID = 1;

    public final Refusal refusal;

    UnmetTerms(Refusal refusal) {
      super(refusal.getMessage());
      this.refusal = refusal;
    }
  }

  private final Terms terms;
  private final Function<String, CompletableFuture<AnswerBasis>> fetcher;
  private final Set<String> ids = new HashSet<>();
  private final Set<String> members = new HashSet<>();
  private final Set<String> missing = new LinkedHashSet<>();

  public AnswerChain(Terms terms, Function<String, CompletableFuture<AnswerBasis>> fetcher) {
    this.terms = terms;
    this.fetcher = fetcher;
  }

  /** Adds an answer and all beneath it, or fails with {@link UnmetTerms}. */
  public CompletableFuture<AnswerChain> follow(AnswerBasis basis) {
    Optional<Refusal> refusal = basis.refusalUnder(terms);
    if (refusal.isPresent()) {
      return CompletableFuture.failedFuture(new UnmetTerms(refusal.get()));
    }
    ids.add(basis.id());
    members.addAll(basis.sites());
    missing.addAll(basis.missingSites());
    return follow(basis.sources());
  }

  /** The same for answers that are yet to be fetched. */
  public CompletableFuture<AnswerChain> follow(List<String> sources) {
    CompletableFuture<AnswerChain> all = CompletableFuture.completedFuture(this);
    for (String id : sources) {
      all =
          all.thenCompose(
              _ ->
                  ids.contains(id)
                      ? CompletableFuture.completedFuture(this)
                      : fetcher.apply(id).thenCompose(this::follow));
    }
    return all;
  }

  /** The sites that any of the answers was for. */
  public Set<String> members() {
    return members;
  }

  /** The sites that any of them lacks. */
  public Set<String> missing() {
    return missing;
  }

  /** For a question that reads the answer with which the chain began. */
  public List<Warning> warnings(String id) {
    return missing.isEmpty()
        ? List.of()
        : List.of(
            Warnings.of(
                WARNING,
                "It reads answer %s, whose rows were found without %s."
                    .formatted(id, Warnings.naming(List.copyOf(missing), NAMES_SHOWN))));
  }
}
