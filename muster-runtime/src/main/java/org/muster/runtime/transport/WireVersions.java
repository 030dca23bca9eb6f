package org.muster.runtime.transport;

/**
 * The version of the wire format that a peer writes, and the range of versions that it reads. Two
 * peers form a link if each reads what the other writes.
 *
 * <p>A peer writes one version on all of its links, because frames and rows are passed on by relays
 * and aggregators that do not convert them. So a new format is introduced in steps: one release
 * learns to read it, and the next begins to write it. CONTRIBUTING.md has the rules.
 */
record WireVersions(int oldestRead, int written, int newestRead) {
  /** Versions 1 and 2 came before the first release, and had no plan versions. */
  static final WireVersions CURRENT = new WireVersions(3, 3, 3);

  /**
   * Returns the versions that a hello declares. One that gives no range is from a peer that reads
   * only what it writes.
   */
  static WireVersions of(Hello hello) {
    return hello.getNewestRead() == 0
        ? new WireVersions(hello.getVersion(), hello.getVersion(), hello.getVersion())
        : new WireVersions(hello.getOldestRead(), hello.getVersion(), hello.getNewestRead());
  }

  Hello.Builder newHello() {
    return Hello.newBuilder()
        .setVersion(written)
        .setOldestRead(oldestRead)
        .setNewestRead(newestRead);
  }

  boolean workWith(WireVersions other) {
    return reads(other.written) && other.reads(written);
  }

  private boolean reads(int version) {
    return version >= oldestRead && version <= newestRead;
  }

  @Override
  public String toString() {
    return oldestRead == newestRead
        ? "version " + written
        : "version %d (and reads %d to %d)".formatted(written, oldestRead, newestRead);
  }
}
