package org.muster.peer.standing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.peer.saved.JsonFiles.JSON;

import com.fasterxml.jackson.databind.node.ObjectNode;
import org.junit.jupiter.api.Test;

class OutboxTest {
  private final Outbox outbox = new Outbox();

  @Test
  void aLongReportIsKeptWholeWhateverOtherEventsFollow() {
    report(1, 100);
    for (int number = 0; number < 50; number++) {
      outbox.markDelivered(JSON.createObjectNode().put("event", number));
    }

    assertThat(outbox.delivered).hasSize(120).filteredOn(Outbox::hasRows).hasSize(100);
    assertThat(outbox.droppedReports).isZero();
  }

  @Test
  void theOldestReportIsDroppedWholeAndCounted() {
    report(1, 100);
    report(2, 100);
    report(3, 40);

    assertThat(outbox.delivered).hasSize(140).noneMatch(event -> event.path("report").asInt() == 1);
    assertThat(outbox.droppedReports).isOne();
  }

  private void report(int number, int parts) {
    for (int part = 1; part <= parts; part++) {
      ObjectNode event = JSON.createObjectNode().put("report", number).put("part", part);
      event.putArray("appeared");
      outbox.markDelivered(event);
    }
  }
}
