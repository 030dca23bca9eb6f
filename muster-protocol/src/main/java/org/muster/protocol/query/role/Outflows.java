package org.muster.protocol.query.role;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.muster.core.query.Query;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.query.engine.SitePolicy;

/**
 * The rows that this peer's roles have sent to each other cell, for each asking site. Each such
 * account holds the policy's limit divided by the pact's size, and empties in an hour.
 *
 * <p>Rows enter a cell only from peers outside it. So for one asker, all of them together send an
 * accomplice's cell no more than the limit, whoever holds which role. The accounts are by cell, so
 * that no honest checker or reducer can be made to pass rows on to its mate for free.
 */
public final class Outflows {
  private static final double HOUR_MILLIS = TimeUnit.HOURS.toMillis(1);

  private final Overlay overlay;
  private final SitePolicy policy;

  /** By asker and then by cell, the moment at which that account will be empty again. */
  private final Map<String, double[]> emptyAt = new HashMap<>();

  public Outflows(Overlay overlay, SitePolicy policy) {
    this.overlay = overlay;
    this.policy = policy;
  }

  /** Charges for sending that site so many bytes, unless its cell's account has no room. */
  boolean tryCharge(Query query, String site, long bytes) {
    if (Cells.areMates(site, overlay.self(), query.getCellBits())) {
      return true;
    }
    Cells cells = Cells.of(overlay.roster());
    double now = (double) overlay.loop().now();
    double[] accounts = emptyAt.get(query.getAskingSite());
    if (accounts == null || accounts.length != cells.count()) {
      accounts = new double[cells.count()];
      Arrays.fill(accounts, now);
      emptyAt.put(query.getAskingSite(), accounts);
    }
    double share =
        (double) bytes
            * overlay.roster().members().size()
            / policy.pooledBytes(query.getAskingSite());
    int cell = cells.cellOf(site);
    double then = Math.max(now, accounts[cell]) + share * HOUR_MILLIS;
    if (then - now > HOUR_MILLIS) {
      return false;
    }
    accounts[cell] = then;
    return true;
  }
}
