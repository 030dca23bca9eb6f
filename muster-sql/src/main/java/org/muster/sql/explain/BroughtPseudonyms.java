package org.muster.sql.explain;

import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.muster.core.masking.Pseudonyms;
import org.muster.core.query.Cautions.Masking;
import org.muster.core.query.Warning;
import org.muster.core.query.Warnings;
import org.muster.sql.lists.AttachedList;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Variable;

/**
 * Follows the pseudonyms that a question brings with it: in its text, its lists, or the earlier
 * answers that it reads. They can mislead it even if no site that it asks masks anything.
 */
final class BroughtPseudonyms {
  private final List<AttachedList> lists;
  private final Origins origins = new Origins(this::sourcesIn);
  private final MaskingEffects effects = new MaskingEffects(origins);
  private boolean hasAny;
  private boolean readsHosts;

  BroughtPseudonyms(List<AttachedList> lists) {
    this.lists = lists;
  }

  /** A node's inputs come before it. */
  void inspect(Node node, List<Comparison> comparisons) {
    origins.add(node);
    effects.inspect(node, comparisons);
    hasAny |=
        !sourcesIn(node).isEmpty() || node.terms().stream().anyMatch(BroughtPseudonyms::spellsOne);
    readsHosts |= !Origins.maskedInLogs(node).isEmpty();
  }

  List<Warning> warnings(boolean isLocal) {
    if (effects.worst() == Masking.HARMLESS && !(isLocal && hasAny && readsHosts)) {
      return List.of();
    }
    return List.of(
        Warnings.of(
            "masked",
            "The question uses pseudonyms in "
                + Pseudonyms.RANGE
                + ", from its text, a list or an earlier answer. A pseudonym matches neither its host's real address, which a local question reads, nor its real network."));
  }

  private Collection<Variable> sourcesIn(Node node) {
    return switch (node) {
      case Node.ListScan scan ->
          Maps.filterValues(
                  scan.columns(),
                  at ->
                      lists.stream()
                          .anyMatch(
                              list ->
                                  list.reference().equals(scan.list())
                                      && list.pseudonymous().contains(at)))
              .keySet();
      case Node.Values values ->
          IntStream.range(0, values.outputs().size())
              .filter(at -> values.rows().stream().anyMatch(row -> spellsOne(row.get(at))))
              .mapToObj(values.outputs()::get)
              .toList();
      default -> List.of();
    };
  }

  private static boolean spellsOne(Term term) {
    return (term instanceof Constant constant && Pseudonyms.occurIn(constant.value()))
        || (term instanceof Apply apply
            && apply.arguments().stream().anyMatch(BroughtPseudonyms::spellsOne));
  }
}
