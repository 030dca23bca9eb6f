package org.muster.peer.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LargeRequestsTest {
  /** Two of the largest lists take 400 MB. */
  @Test
  void aSmallPeerReadsOneListAtATime() {
    assertThat(LargeRequests.threadsFor(256 << 20)).isEqualTo(1);
    assertThat(LargeRequests.threadsFor(512 << 20)).isEqualTo(1);
    assertThat(LargeRequests.threadsFor(660 << 20)).isEqualTo(2);
  }
}
