package org.muster.protocol.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TimeoutEstimatorTest {
  private final TimeoutEstimator patience = new TimeoutEstimator(() -> false);
  private final Contact one = linked("one");
  private final Contact other = linked("other");
  private final Contact bystander = linked("bystander");

  @Test
  void oneLateSiteGetsMoreTimeAndNobodyElseDoes() {
    long usual = patience.millis(bystander, 0);
    patience.replied(one, 2_000, 0);
    patience.replied(one, 2_500, 0);

    assertThat(patience.millis(one, 0)).isGreaterThan(2_500);
    assertThat(patience.millis(bystander, 0)).isEqualTo(usual);
  }

  @Test
  void twoLateSitesGetEveryoneMoreTimeForAWhile() {
    long usual = patience.millis(bystander, 0);
    patience.replied(one, 2_000, 0);
    patience.replied(other, 2_500, 0);

    assertThat(patience.millis(bystander, 0)).isGreaterThan(2_000);
    assertThat(patience.millis(bystander, 30_000)).isEqualTo(usual);
  }

  @Test
  void aBusyMomentIsForgottenEvenIfTheSiteIsNeverProbedAgain() {
    long usual = patience.millis(one, 0);
    patience.replied(one, 2_000, 0);
    patience.replied(one, 2_500, 0);

    assertThat(patience.millis(one, 60_000)).isLessThan(usual + 200);
  }

  @Test
  void aPathThatHasGrownLongerIsRemembered() {
    for (int probe = 0; probe < 100; probe++) {
      patience.replied(one, 900, 1_000L * probe);
    }

    assertThat(patience.millis(one, 600_000)).isGreaterThan(1_200);
  }

  private Contact linked(String site) {
    Contact contact = new Contact(site);
    contact.link = Contact.Link.TWO_WAY;
    patience.replied(contact, 100, 0);
    return contact;
  }

  @Test
  void amongStarvedPeersTheTimeoutIsLongThoughAllRepliesAreTooLateToCount() {
    TimeoutEstimator starved = new TimeoutEstimator(() -> true);
    starved.replied(new Contact("x"), 4_000, 0);
    starved.replied(new Contact("y"), 4_000, 0);
    assertThat(starved.millis(new Contact("z"), 0)).isGreaterThan(4_000);
    assertThat(starved.repliesArePrompt(0)).isFalse();
  }

  @Test
  void amongStarvedPeersSilenceIsAwaitedLongerAndIsNoNews() {
    TimeoutEstimator starved = new TimeoutEstimator(() -> true);
    TimeoutEstimator calm = new TimeoutEstimator(() -> false);

    assertThat(starved.millis(new Contact("b"), 0)).isGreaterThan(3_000);
    assertThat(calm.millis(new Contact("b"), 0)).isLessThan(3_000);
    assertThat(starved.repliesArePrompt(0)).isFalse();
    assertThat(calm.repliesArePrompt(0)).isTrue();
  }
}
