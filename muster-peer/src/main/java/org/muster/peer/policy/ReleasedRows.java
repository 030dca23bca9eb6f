package org.muster.peer.policy;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.muster.core.query.Bundle;
import org.muster.core.query.Query;
import org.muster.peer.audit.AuditEntry.Release;
import org.muster.protocol.dataflow.engine.SitePolicy;

/**
 * Rows whose first copy has been charged. If the entry of their release names its recipient, that
 * copy waits for that entry. Every other copy gets an entry of its own.
 */
final class ReleasedRows implements SitePolicy.Permit {
  private final AuditedPolicy site;
  private final Query query;
  private final Bundle rows;

  /** Whether the entry of the release reached the disk, once that is known. */
  private Optional<Boolean> isLogged = Optional.empty();

  private Consumer<Boolean> firstCopy = _ -> {};
  private List<String> named = List.of();
  private boolean isPrepaid = true;

  ReleasedRows(AuditedPolicy site, Query query, Bundle rows) {
    this.site = site;
    this.query = query;
    this.rows = rows;
  }

  void log(Release release, Map<Resource, Long> charged, List<String> aggregators) {
    for (String aggregator : aggregators) {
      if (!site.isShownToAsker(query, aggregator)) {
        named = List.of(aggregator);
        break;
      }
    }
    site.ledger().recordRelease(query, release, charged, named, this::logged);
  }

  private void logged(boolean isOnDisk) {
    isLogged = Optional.of(isOnDisk);
    firstCopy.accept(isOnDisk);
  }

  @Override
  public void copyTo(String recipient, Consumer<Boolean> done) {
    if (site.isShownToAsker(query, recipient)) {
      site.ledger().recordCopy(query, rows, recipient, PolicyLedger.Copy.SHOWN_TO_ASKER, done);
    } else if (isPrepaid && named.isEmpty()) {
      isPrepaid = false;
      site.ledger().recordCopy(query, rows, recipient, PolicyLedger.Copy.PREPAID, done);
    } else if (isPrepaid && named.contains(recipient)) {
      isPrepaid = false;
      isLogged.ifPresentOrElse(done, () -> firstCopy = done);
    } else {
      site.ledger().recordCopy(query, rows, recipient, PolicyLedger.Copy.FURTHER, done);
    }
  }
}
