package org.muster.engine.run;

import org.muster.engine.memory.Memory;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;

/** Where stage 0 runs: a site, one snapshot of its store, and what it keeps in memory. */
public record Site(
    String name, String kind, String region, SiteStore store, Snapshot snapshot, Memory memory) {}
