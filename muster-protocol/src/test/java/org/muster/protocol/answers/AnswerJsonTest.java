package org.muster.protocol.answers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.Query;

class AnswerJsonTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyALaterTickSaysThatASiteHasNoLateRecords(boolean isLaterTick) {
    Query tick = Query.newBuilder().setEarlierTickMillis(isLaterTick ? 1 : 0).build();
    CoveredSite site = CoveredSite.newBuilder().setSite("a").build();

    ByteString json = AnswerJson.writeUnsigned(tick, site, ByteString.copyFromUtf8("[]"));

    assertThat(json.toStringUtf8().contains("\"late_records\":[]")).isEqualTo(isLaterTick);
  }
}
