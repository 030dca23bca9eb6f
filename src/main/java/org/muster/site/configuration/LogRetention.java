package org.muster.site.configuration;

import static com.google.common.base.Preconditions.checkArgument;

import org.jspecify.annotations.Nullable;

/** How long flow and firewall records are kept. */
public record LogRetention(
    @Comment("Older records are dropped. Default: 7.") @Nullable Double days,
    @Comment("The oldest records are dropped when the logs outgrow this. Default: no limit.")
        @Nullable Double gigabytes) {

  public LogRetention {
    checkArgument(days == null || (days > 0 && days <= 36_500), "Keep from 0 to 36500 days");
    checkArgument(gigabytes == null || gigabytes >= 0.1, "Allow 0.1 gigabytes at least");
  }
}
