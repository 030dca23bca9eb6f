package org.muster.protocol.answers;

import java.util.List;
import java.util.stream.Stream;
import org.muster.core.masking.Pseudonyms;
import org.muster.core.plan.Column;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Relation;
import org.muster.core.plan.RelationTrees;
import org.muster.core.plan.Table;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.Manifest;
import org.muster.core.query.Query;
import org.muster.core.query.Warning;
import org.muster.core.query.Warnings;
import org.muster.core.schema.Schema;

/** What a reader should know about an answer, besides its manifest. */
final class AnswerWarnings {

  private AnswerWarnings() {}

  static List<Warning> of(Query query, Manifest manifest) {
    return Stream.of(
            query.getWarningsList(), ofMasking(query.getPlan(), manifest), ofGaps(manifest))
        .flatMap(List::stream)
        .toList();
  }

  private static List<Warning> ofGaps(Manifest manifest) {
    long lacking =
        manifest.getCoveredList().stream().filter(site -> site.getGapsCount() > 0).count();
    if (lacking == 0) {
      return List.of();
    }
    String who = lacking == 1 ? "1 covered site lacks" : lacking + " covered sites lack";
    return List.of(
        Warnings.of(
            "gaps",
            who
                + " some records of the time that this question reads. The manifest lists the gaps."));
  }

  /**
   * Warns of masking if a covered site masks its hosts and the plan reads a column that is masked.
   * Nobody but that site knows whether a given address is its own, so any such use may be affected.
   */
  private static List<Warning> ofMasking(Plan plan, Manifest manifest) {
    long masking = manifest.getCoveredList().stream().filter(CoveredSite::getMasked).count();
    if (masking == 0 || RelationTrees.roots(plan).noneMatch(AnswerWarnings::readsMaskedColumn)) {
      return List.of();
    }
    String who = masking == 1 ? "1 covered site shows its" : masking + " covered sites show their";
    return List.of(
        Warnings.of(
            "masked",
            who
                + " own hosts as pseudonyms in "
                + Pseudonyms.RANGE
                + ". A pseudonym does not match the host's real address in a filter, a network,"
                + " or another site's records."));
  }

  private static boolean readsMaskedColumn(Relation relation) {
    if (!relation.hasScan() || relation.getScan().getTable() == Table.UNRECOGNIZED) {
      return RelationTrees.inputs(relation).stream().anyMatch(AnswerWarnings::readsMaskedColumn);
    }
    List<Column> columns = Schema.columns(relation.getScan().getTable());
    return relation.getScan().getColumnsList().stream()
        .filter(position -> position >= 0 && position < columns.size())
        .map(columns::get)
        .anyMatch(Pseudonyms::appliesTo);
  }
}
