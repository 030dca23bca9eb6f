package org.muster.peer.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.peer.api.Replies.JSON;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.muster.peer.audit.AuditEntry.Release;

class LoggedReleaseTest {
  private static final byte[] SIGNED = {1};
  private static final byte[] OTHER = {2};

  @Test
  void aReplayGivesTheSignedHashAndSaysWhetherItsRowsHaveIt() throws IOException {
    ObjectNode same = replay(SIGNED, List.of(release(SIGNED)));
    assertThat(same.get("matches").asBoolean()).isTrue();
    assertThat(same.has("note")).isFalse();

    ObjectNode different = replay(OTHER, List.of(release(SIGNED)));
    assertThat(different.get("rows_digest").binaryValue()).isEqualTo(SIGNED);
    assertThat(different.get("replayed_digest").binaryValue()).isEqualTo(OTHER);
    assertThat(different.get("matches").asBoolean()).isFalse();
  }

  @Test
  void withoutALoggedHashAReplayClaimsNone() {
    assertThat(replay(OTHER, List.of()).fieldNames()).toIterable().containsExactly("note");
    assertThat(replay(OTHER, List.of(release(null))).fieldNames())
        .toIterable()
        .containsExactly("replayed_digest", "note");
  }

  private static Release release(byte @Nullable [] digest) {
    return new Release("ab", 1, 3, 21, digest, null, null);
  }

  private static ObjectNode replay(byte[] digest, List<Release> logged) {
    ObjectNode replay = JSON.createObjectNode();
    new LoggedRelease(logged).compareWith(ByteString.copyFrom(digest), replay);
    return replay;
  }
}
