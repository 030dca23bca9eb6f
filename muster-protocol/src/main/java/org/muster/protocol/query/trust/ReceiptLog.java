package org.muster.protocol.query.trust;

import java.util.List;
import java.util.function.Consumer;
import org.muster.core.query.Query;
import org.muster.core.query.Receipt;

/** Where an aggregator keeps the sites' signatures, which alone can show that its seal was true. */
public interface ReceiptLog {
  /** Tells {@code done}, at once or later on the loop, whether the receipts are kept for good. */
  void keep(Query query, List<Receipt> receipts, Consumer<Boolean> done);
}
