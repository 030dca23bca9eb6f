package org.muster.peer.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.muster.core.query.MissingSite.Reason;
import org.muster.core.query.Progress;

class ProgressEventsTest {
  @Test
  void onlyAQueuedQuestionSaysHowFarBackItIs() {
    Progress.Builder progress = Progress.newBuilder().setMembers(3);

    assertThat(ProgressEvents.eventFor(progress.build(), Set.of()).has("queued_behind")).isFalse();
    assertThat(ProgressEvents.eventFor(progress.setQueuedBehind(0).build(), Set.of()).toString())
        .contains("\"queued_behind\":0");
  }

  @Test
  void anAwaitedSiteIsNotMissingAndAReachedOneIsNamedOnce() {
    Progress.Builder progress = Progress.newBuilder().setMembers(3).addReached("quick");
    progress.addMissingBuilder().setSite("down").setReason(Reason.UNREACHABLE);
    progress.addMissingBuilder().setSite("slow").setReason(Reason.LATE);
    Set<String> named = new HashSet<>();

    var first = ProgressEvents.eventFor(progress.build(), named);
    var second =
        ProgressEvents.eventFor(progress.removeMissing(1).addReached("slow").build(), named);

    assertThat(first.path("missing").findValuesAsText("site")).containsExactly("down");
    assertThat(first.path("newly_reached")).hasToString("[\"quick\"]");
    assertThat(second.path("newly_reached")).hasToString("[\"slow\"]");
  }
}
