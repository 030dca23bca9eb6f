package org.muster.peer.configuration;

import static com.google.common.base.Preconditions.checkArgument;

import org.jspecify.annotations.Nullable;

/** How long flow and firewall records are kept. */
public record LogRetention(
    @Comment("Older records are dropped. Default: 7.") @Nullable Double days,
    @Comment("The oldest records are dropped when the logs outgrow this. Default: no limit.")
        @Nullable Double gigabytes,
    @Comment("Free disk that stored answers must leave for the logs. Default: about 1.")
        @Nullable Double reserveGigabytes) {

  public LogRetention {
    checkArgument(days == null || (days > 0 && days <= 36_500), "Keep from 0 to 36500 days");
    checkArgument(gigabytes == null || gigabytes >= 0.1, "Allow 0.1 gigabytes at least");
    checkArgument(
        reserveGigabytes == null || reserveGigabytes >= 0, "The reserve cannot be negative");
  }
}
