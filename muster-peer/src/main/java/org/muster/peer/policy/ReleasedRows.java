package org.muster.peer.policy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.muster.core.query.Bundle;
import org.muster.core.query.Query;
import org.muster.peer.audit.AuditEntry.Release;
import org.muster.protocol.query.engine.SitePolicy;

/**
 * Rows whose first copy has been charged. If the entry of their release names its recipient, that
 * copy waits for that entry. Every other copy gets an entry of its own. An aggregator shows its
 * copy to its checker, so the entry names both, and the asker pays for both. A root gives one
 * result however many aggregators it appoints, so the result is charged once for each root's run.
 */
final class ReleasedRows implements SitePolicy.Permit {
  private final AuditedPolicy site;
  private final Query query;
  private final Bundle rows;
  private final Map<String, String> checkers;
  private final Consumer<Map<Resource, Long>> onCharge;

  /** Those whose copies have been paid for, with their results. */
  private final List<SitePolicy.Recipient> served = new ArrayList<>(1);

  /** The readers of the first copy, if an aggregator waits for it already. */
  private final List<String> named;

  /** Whether the entry of the release reached the disk, once that is known. */
  private Optional<Boolean> isLogged = Optional.empty();

  private Consumer<Boolean> firstCopy = _ -> {};
  private boolean isPrepaid = true;

  ReleasedRows(
      AuditedPolicy site,
      Query query,
      Bundle rows,
      List<String> aggregators,
      Map<String, String> checkers,
      Consumer<Map<Resource, Long>> onCharge) {
    this.onCharge = onCharge;
    this.site = site;
    this.query = query;
    this.rows = rows;
    this.checkers = checkers;
    this.named =
        aggregators.stream()
            .filter(aggregator -> !site.isShownToAsker(query, aggregator))
            .findFirst()
            .map(this::readersThrough)
            .orElse(List.of());
  }

  /** What one copy costs. It does not rest on the aggregator's word that it has a checker. */
  static long transitBytesOf(Bundle rows) {
    return 2L * rows.getSerializedSize();
  }

  void log(Release release, Map<Resource, Long> charged) {
    site.ledger().recordRelease(query, release, charged, named, this::logged);
  }

  private void logged(boolean isOnDisk) {
    isLogged = Optional.of(isOnDisk);
    firstCopy.accept(isOnDisk);
  }

  @Override
  public void copyTo(SitePolicy.Recipient recipient, Consumer<Boolean> done) {
    if (site.isShownToAsker(query, recipient.site())) {
      record(recipient, PolicyLedger.Copy.SHOWN_TO_ASKER, done);
    } else if (isPrepaid && named.isEmpty()) {
      isPrepaid = false;
      record(recipient, PolicyLedger.Copy.PREPAID, done);
    } else if (isPrepaid && named.getFirst().equals(recipient.site())) {
      isPrepaid = false;
      served.add(recipient);
      isLogged.ifPresentOrElse(done, () -> firstCopy = done);
    } else if (served.stream().anyMatch(one -> isSameRun(one, recipient))) {
      record(recipient, PolicyLedger.Copy.SPARE, done);
    } else {
      record(recipient, PolicyLedger.Copy.FOR_ANOTHER_RESULT, done);
    }
  }

  private static boolean isSameRun(SitePolicy.Recipient one, SitePolicy.Recipient other) {
    return one.root().equals(other.root()) && one.run() == other.run();
  }

  private void record(SitePolicy.Recipient to, PolicyLedger.Copy copy, Consumer<Boolean> done) {
    Consumer<Map<Resource, Long>> paid =
        cost -> {
          if (copy != PolicyLedger.Copy.SHOWN_TO_ASKER) {
            served.add(to);
          }
          onCharge.accept(cost);
        };
    site.ledger().recordCopy(query, rows, readersThrough(to.site()), copy, paid, done);
  }

  private List<String> readersThrough(String aggregator) {
    String checker = checkers.get(aggregator);
    return checker == null ? List.of(aggregator) : List.of(aggregator, checker);
  }
}
