package org.muster.protocol.query.trust;

import com.google.protobuf.ByteString;
import java.util.List;
import org.muster.core.query.Audience;
import org.muster.core.query.Query;
import org.muster.core.query.Terms;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.query.wire.Appointment;
import org.muster.protocol.query.wire.SignedQuery;

/**
 * Who may hold a role in a query, and so be given other sites' rows.
 *
 * <p>The asking peer appoints the root, and the root appoints each cell's aggregator. Each signs
 * the query together with the name of the peer that it appoints. Rank alone could not decide this,
 * because peers disagree about who is alive, and so about how far down the ranks a role has gone. A
 * site skips the two signatures for the first-ranked owner of its cell, which is nearly always the
 * caller.
 *
 * <p>The asking peer may not appoint itself. So the peers that see rows on their way are chosen by
 * a root that is not the asker.
 */
public final class Appointments {
  private static final String ROOT = "root appointment";
  private static final String AGGREGATOR = "aggregator appointment";

  /** From this many members on, a peer has others lead its queries. */
  private static final int SMALLEST_DELEGATING_PACT = 4;

  /** From this many on, the others insist on it. The margin is for rosters that differ. */
  public static final int SMALLEST_ENFORCING_PACT = 6;

  private final Overlay overlay;

  public Appointments(Overlay overlay) {
    this.overlay = overlay;
  }

  /** It goes by the whole pact's size, so that no asker gains a role by addressing few others. */
  public boolean mayLeadOwn(Terms terms) {
    return members() < SMALLEST_DELEGATING_PACT
        || Audience.of(terms).among(overlay.roster().members()).stream()
            .allMatch(member -> member.site().equals(overlay.self()));
  }

  public Appointment ofRoot(SignedQuery query, String root) {
    return Appointment.newBuilder()
        .setRoot(root)
        .setByAsker(overlay.notary().sign(ROOT, content(query, root)))
        .build();
  }

  public Appointment ofAggregator(SignedQuery query, Appointment own, String aggregator) {
    return own.toBuilder()
        .setByRoot(overlay.notary().sign(AGGREGATOR, content(query, aggregator)))
        .build();
  }

  /**
   * Whether this peer's roster is close enough to the asker's for it to take part. With fewer cell
   * bits than the pact's size calls for, one aggregator would be given several cells' rows.
   */
  public boolean agreesOnCells(Query query) {
    return Cells.plausibleBits(members(), overlay.roster().charter().getCellSize())
        .contains(query.getCellBits());
  }

  /** Whether this peer may take the site's orders as the query's root. */
  public boolean isRoot(String site, Query query, SignedQuery signed, Appointment appointment) {
    String asker = query.getAskingSite();
    return site.equals(overlay.self())
        || ((!site.equals(asker) || members() < SMALLEST_ENFORCING_PACT)
            && isSigned(asker, ROOT, content(signed, site), appointment.getByAsker()));
  }

  /** Whether that site asked the query, and so must not see this one's rows in any role. */
  public boolean isBarred(String site, Query query) {
    return !site.equals(overlay.self()) && !mayCheck(site, query);
  }

  /** Whether that site may be shown other sites' rows in order to check a step. */
  public boolean mayCheck(String site, Query query) {
    return !site.equals(query.getAskingSite())
        || members() < SMALLEST_ENFORCING_PACT
        || needsTheAskerToCheck(query, overlay.roster());
  }

  /**
   * Whether only its asker and one other site can contribute to the query, in a pact that otherwise
   * keeps rows from askers. That site then charges for all of its rows as disclosed.
   */
  public static boolean needsTheAskerToCheck(Query query, Roster roster) {
    if (roster.members().size() < SMALLEST_ENFORCING_PACT) {
      return false;
    }
    if (query.getTerms().hasOnlyOtherSite() || !query.getTerms().hasSites()) {
      return query.getTerms().hasOnlyOtherSite();
    }
    List<Member> addressed = Audience.of(query).among(roster.members());
    return addressed.size() == 2
        && addressed.stream().anyMatch(member -> member.site().equals(query.getAskingSite()));
  }

  /** False for a third site, whose rows the asker would see as the checker of the second. */
  public boolean mayContribute(Query query) {
    Terms terms = query.getTerms();
    return !terms.hasOnlyOtherSite()
        || List.of(query.getAskingSite(), terms.getOnlyOtherSite()).contains(overlay.self());
  }

  /** Whether this site may send its rows to that one. */
  public boolean isAggregator(
      String site, Query query, SignedQuery signed, Appointment appointment) {
    if (!Cells.areMates(site, overlay.self(), query.getCellBits())) {
      return false;
    }
    String root = appointment.getRoot();
    return site.equals(overlay.self())
        || isFirstOwner(site, query)
        || (isRoot(root, query, signed, appointment)
            && isSigned(root, AGGREGATOR, content(signed, site), appointment.getByRoot()));
  }

  private boolean isFirstOwner(String site, Query query) {
    Cells cells = new Cells(overlay.roster(), query.getCellBits());
    return !site.equals(query.getAskingSite())
        && cells
            .owner(cells.slotOf(query.getKey()), cells.cellOf(site), _ -> true)
            .filter(owner -> owner.site().equals(site))
            .isPresent();
  }

  private boolean isSigned(
      String signer, String purpose, ByteString content, ByteString signature) {
    return overlay.notary().verify(overlay.keyOf(signer), purpose, content, signature);
  }

  private int members() {
    return overlay.roster().members().size();
  }

  /** The query's signature has been checked, and so stands for the whole query. */
  private static ByteString content(SignedQuery query, String appointee) {
    return query.getSignature().concat(ByteString.copyFromUtf8(appointee));
  }
}
