package org.muster.store.database;

import java.util.ArrayList;
import java.util.List;

/** Knows which pieces of work have shared a database, and so its memory. Thread-safe. */
public final class Company {
  private final List<Visit> present = new ArrayList<>();

  /** Visits of one party, such as the slices of a scan, are no company to each other. */
  public synchronized Visit enter(Object party) {
    Visit visit = new Visit(party);
    for (Visit other : present) {
      if (!other.party.equals(party)) {
        other.wasAlone = false;
        visit.wasAlone = false;
      }
    }
    present.add(visit);
    return visit;
  }

  public final class Visit implements AutoCloseable {
    private final Object party;
    private volatile boolean wasAlone = true;

    private Visit(Object party) {
      this.party = party;
    }

    boolean wasAlone() {
      return wasAlone;
    }

    @Override
    public void close() {
      synchronized (Company.this) {
        present.remove(this);
      }
    }
  }
}
