package org.muster.peer.policy;

import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.muster.core.execution.Engine;
import org.muster.core.plan.Plan;
import org.muster.core.query.Bundle;
import org.muster.core.query.Query;
import org.muster.core.query.Warning;
import org.muster.core.query.Warnings;
import org.muster.protocol.query.question.AnnouncedSize;

/**
 * Tells an analyst which sites would decline a question, if they had this site's policy and had
 * charged as much as it has.
 */
public record DeclineForecast(String site, PolicyLedger ledger) {
  private static final long MOST_ROWS = 1L << 32;

  /** Call it on the loop. Nothing is charged. */
  public Optional<Warning> of(Query query) {
    try {
      var _ = PlanTracer.releasedColumns(query.getPlan(), ledger.policy());
      Disclosure disclosure = new Disclosure(query);
      PlanBounds bounds = new PlanBounds(query.getPlan());
      if (fits(query.getPlan(), disclosure.atMost()) || fitsWithOrdinaryTexts(query, bounds)) {
        return Optional.empty();
      }
      long rows = mostRowsSent(query.getPlan(), disclosure);
      if (bounds.result().hasValueOfAnyLength()
          && rows >= bounds.result().rows()
          && !bounds.sitesSendMoreThanShows()) {
        // A LIMIT holds the sites' rows, and the plan cannot tell how long their texts are.
        return Optional.empty();
      }
      String who =
          rows == MOST_ROWS ? "much" : String.format(Locale.ROOT, "more than about %,d rows", rows);
      return warning("a site with " + who + " to send would decline" + advice(query));
    } catch (Declined no) {
      return warning("a site would decline: " + no.getMessage() + ".");
    }
  }

  /** Any text could be too long, but only a list is likely to be. */
  private boolean fitsWithOrdinaryTexts(Query query, PlanBounds bounds) throws Declined {
    var likely = new AnnouncedSize(0, AnnouncedBytes.likelyBytes(bounds.result()));
    return bounds.result().hasValueOfAnyLength()
        && !AnnouncedBytes.makesLists(query.getPlan())
        && fits(query.getPlan(), priceOf(query, likely));
  }

  private long mostRowsSent(Plan plan, Disclosure disclosure) throws Declined {
    return largest(
        plan,
        MOST_ROWS,
        rows -> {
          Bundle.Builder sent = Bundle.newBuilder();
          for (int exchange = 0; exchange < plan.getExchangesCount(); exchange++) {
            if (plan.getExchanges(exchange).getStage() == 0) {
              sent.addBatchesBuilder().setExchange(exchange).setRows(rows);
            }
          }
          return disclosure.ofReleasing(sent.build());
        });
  }

  private String advice(Query query) throws Declined {
    if (new PlanBounds(query.getPlan()).result().hasValueOfAnyLength()) {
      long bytes =
          largest(
              query.getPlan(),
              Engine.MAX_ANSWER_BYTES,
              length -> priceOf(query, new AnnouncedSize(0, (int) length)));
      return String.format(
          Locale.ROOT, ", if the answer's rows take more than about %,d bytes as JSON.", bytes);
    }
    long limit =
        largest(
            query.getPlan(),
            (long) Disclosure.MOST_RESULT_ROWS,
            rows -> priceOf(query, new AnnouncedSize((int) rows, 0)));
    return limit == 0 ? "." : ", if the answer is long. With LIMIT " + limit + ", none would.";
  }

  private static Map<Resource, Long> priceOf(Query query, AnnouncedSize size) throws Declined {
    return new Disclosure(query.toBuilder().setTerms(size.addTo(query.getTerms())).build())
        .atMost();
  }

  private interface Price {
    Map<Resource, Long> of(long rows) throws Declined;
  }

  /** The most rows whose price fits, found by bisection. */
  private long largest(Plan plan, long most, Price price) throws Declined {
    long low = 0;
    long high = most;
    while (low < high) {
      long middle = (low + high + 1) / 2;
      if (fits(plan, price.of(middle))) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  private boolean fits(Plan plan, Map<Resource, Long> amounts) {
    try {
      var _ = ledger.budgets().billFor(site, plan, amounts);
      return true;
    } catch (Declined no) {
      return false;
    }
  }

  private static Optional<Warning> warning(String finding) {
    return Optional.of(
        Warnings.of(
            "may_be_declined",
            "By this site's policy and what is left of our budget here, " + finding));
  }
}
