package org.muster.core.schema;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;

/** A row of {@code blocklist}. */
public record BlockedNetwork(
    IpNetwork network, @Nullable String reason, @Nullable Long addedAtMillis) implements Row {

  public BlockedNetwork {
    ValueChecks.checkText("reason", reason);
    if (addedAtMillis != null) {
      ValueChecks.checkTime("added_at", addedAtMillis);
    }
  }

  static BlockedNetwork of(@Nullable Object[] values) {
    return new BlockedNetwork(
        (IpNetwork) requireNonNull(values[0]), (String) values[1], (Long) values[2]);
  }

  @Override
  public Table table() {
    return Table.BLOCKLIST;
  }

  @Override
  public List<@Nullable Object> values() {
    return Arrays.asList(network, reason, addedAtMillis);
  }
}
