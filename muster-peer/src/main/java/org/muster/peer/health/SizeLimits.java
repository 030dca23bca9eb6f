package org.muster.peer.health;

/**
 * How near the logs and the audit log are to the sizes that the operator allows them.
 *
 * @param logsShare the share of {@code retention.gigabytes} that is in use, or 0 if that is not set
 * @param auditFailing whether the audit log takes no entries, as when its disk and its reserve are
 *     full
 */
public record SizeLimits(double logsShare, boolean auditNearlyFull, boolean auditFailing) {}
