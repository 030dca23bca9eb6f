package org.muster.data.engine.run;

import org.muster.data.engine.memory.Memory;
import org.muster.data.store.SiteStore;
import org.muster.data.store.Snapshot;

/** Where stage 0 runs: a site, one snapshot of its store, and what it keeps in memory. */
public record SiteData(
    String name, String kind, String region, SiteStore store, Snapshot snapshot, Memory memory) {}
