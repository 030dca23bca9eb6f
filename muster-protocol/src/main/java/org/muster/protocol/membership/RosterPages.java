package org.muster.protocol.membership;

import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import org.muster.core.roster.Bucket;
import org.muster.core.roster.Roster;
import org.muster.core.roster.SiteRecords;

/**
 * Divides the copying of a roster into messages of bounded size. A roster keeps every site that has
 * ever departed, so it outgrows any one message.
 *
 * <p>A request lists the fingerprints that the caller has in a few buckets. The reply holds the
 * other records of those buckets, in the roster's order, until it is full. The next request then
 * resumes after its last site. The callee keeps no state between pages.
 */
final class RosterPages {
  /** A page ends with the record that takes it past this size: 0.4 s on a link of 20 Mbit/s. */
  private static final int PAGE_BYTES = 1 << 20;

  /** A request ends with the bucket that takes it past this many fingerprints, of 8 bytes each. */
  private static final int REQUEST_FINGERPRINTS = 4_096;

  private RosterPages() {}

  /** Asks about as many of the buckets as fit, from the first on. */
  static PageRequest request(Roster own, List<Integer> buckets, String afterSite, long wanted) {
    PageRequest.Builder request =
        PageRequest.newBuilder().setAfterSite(afterSite).setWanted(wanted);
    int fingerprints = 0;
    for (int index : buckets) {
      List<Long> held = own.buckets().get(index).fingerprints();
      request.addHoldings(
          PageRequest.Holding.newBuilder().setBucket(index).addAllFingerprints(held));
      fingerprints += held.size();
      if (fingerprints >= REQUEST_FINGERPRINTS) {
        break;
      }
    }
    return request.build();
  }

  static RosterPage.Builder page(Roster own, PageRequest request) {
    RosterPage.Builder page = RosterPage.newBuilder();
    int bytes = 0;
    int previous = -1;
    for (PageRequest.Holding holding : request.getHoldingsList()) {
      if (holding.getBucket() <= previous || holding.getBucket() >= Bucket.COUNT) {
        break;
      }
      previous = holding.getBucket();
      Iterator<SiteRecords> news =
          own
              .buckets()
              .get(holding.getBucket())
              .recordsBeyond(new HashSet<>(holding.getFingerprintsList()))
              .stream()
              .filter(records -> comesAfter(records.getSite(), request.getAfterSite()))
              .iterator();
      while (news.hasNext()) {
        SiteRecords records = news.next();
        page.addRecords(records);
        bytes += records.getSerializedSize();
        if (bytes >= PAGE_BYTES) {
          return page.setMore(true);
        }
      }
    }
    return page;
  }

  /**
   * Returns whether the page makes progress. One that does not would have the caller repeat its
   * request for ever.
   */
  static boolean advances(PageRequest request, RosterPage page) {
    return !page.getMore()
        || (page.getRecordsCount() > 0 && comesAfter(resumeAfter(page), request.getAfterSite()));
  }

  /** The next request's {@code after_site}. */
  static String resumeAfter(RosterPage page) {
    return page.getMore() ? page.getRecordsList().getLast().getSite() : "";
  }

  /** Those of the buckets that are still to be asked about, after this page. */
  static List<Integer> bucketsLeft(List<Integer> buckets, PageRequest request, RosterPage page) {
    int first =
        page.getMore()
            ? Bucket.indexOf(resumeAfter(page))
            : request.getHoldingsList().getLast().getBucket() + 1;
    return buckets.stream().filter(index -> index >= first).toList();
  }

  private static boolean comesAfter(String site, String afterSite) {
    return afterSite.isEmpty() || Bucket.compare(site, afterSite) > 0;
  }
}
