package org.muster.peer.process;

import java.nio.file.Path;
import org.muster.engine.LocalEngine;
import org.muster.peer.audit.AuditFiles;
import org.muster.peer.configuration.SiteConfiguration;
import org.muster.peer.context.NetworkDatabases;
import org.muster.peer.metrics.PeerMetrics;
import org.muster.peer.policy.PolicyLedger;
import org.muster.peer.statistics.StatisticsCache;
import org.muster.runtime.loop.NettyLoop;
import org.muster.store.SiteStore;

/**
 * The parts of a {@link Peer} that need no other member. The peer closes them.
 *
 * @param marks the folder beside the site's key
 */
record SiteParts(
    SiteConfiguration configuration,
    SiteIdentity identity,
    Path marks,
    SharedResources resources,
    NettyLoop loop,
    SiteStore store,
    PeerLogs logs,
    LocalEngine engine,
    NetworkDatabases networks,
    StatisticsCache statistics,
    AuditFiles audit,
    PolicyLedger ledger,
    PeerMetrics metrics) {}
