package org.muster.peer.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.muster.sql.lists.AttachedList;

class AnswerListsTest {
  /** Otherwise an answer that release 0.4.0 built on this one would no longer verify. */
  @Test
  void anAnswerWithAnArrayIsKnownInTheFormOfEachRelease() throws IOException {
    String answer =
        """
        {"id": "01", "rows": [[[22, null], "25:00:00"]],
         "columns": [{"name": "ports", "type": "integer[]"}, {"name": "span", "type": "interval"}]}""";

    assertThat(AnswerLists.formsOf(ByteString.copyFromUtf8(answer)))
        .containsExactly(heldAs("v22,n"), heldAs("[22,null]"));
  }

  private static AttachedList heldAs(String ports) {
    List<AttachedList.Column> texts =
        List.of(new AttachedList.Column("ports", "text"), new AttachedList.Column("span", "text"));
    return AttachedList.ofAnswer("01", texts, List.of(List.of(ports, "25:00:00")));
  }
}
