package org.muster.store.segments;

import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.IpNetwork;

/**
 * The rows of a log table that a reader wants.
 *
 * @param addresses null if any will do
 */
public record Restriction(Period period, @Nullable Addresses addresses) {
  public static final Restriction NONE = new Restriction(Period.ALWAYS, null);

  /**
   * A row is wanted if either test holds for it. Each is SQL over the three stored columns of that
   * address and no others, or null if no row is wanted for that address.
   *
   * @param isOneAddress true only if one and the same address passes both tests, and no other does
   * @param networks hold every address that passes a test. Empty if they are not known
   */
  public record Addresses(
      @Nullable String sourceTest,
      @Nullable String destinationTest,
      boolean isOneAddress,
      Collection<IpNetwork> networks) {
    public Addresses(@Nullable String sourceTest, @Nullable String destinationTest) {
      this(sourceTest, destinationTest, false, List.of());
    }
  }
}
