package org.muster.protocol.answers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.muster.core.query.PackedAnswer;

class AnswerCodecTest {
  private static final ByteString OBJECT =
      ByteString.copyFromUtf8("{\"rows\":[[\"203.0.113.0/24\",912345]]}");

  private final PackedAnswer answer = AnswerCodec.pack(OBJECT, 1, 2);

  @Test
  void theTextBearsAnIdThatIsItsOwnHash() {
    String text = AnswerCodec.open(answer).toStringUtf8();
    assertThat(text).startsWith("{\"id\":\"" + answer.getId()).endsWith("912345]]}");
    assertThat(AnswerCodec.provenId(ByteString.copyFromUtf8(text))).contains(answer.getId());
    assertThat(AnswerCodec.provenId(ByteString.copyFromUtf8(text.replace("912345", "912346"))))
        .isEmpty();
  }

  @Test
  void anotherSaltGivesTheSameAnswerAnotherId() {
    PackedAnswer other = AnswerCodec.repack(answer, 3, 4, (_, rest) -> rest).orElseThrow();
    assertThat(other).isEqualTo(AnswerCodec.pack(OBJECT, 3, 4));
    assertThat(other.getId()).isNotEqualTo(answer.getId());
  }

  @Test
  void aCopyThatInflatesPastTheLimitDoesNotOpen() {
    ByteString megabyte = ByteString.copyFrom(new byte[1 << 20]);
    ByteString endless = OBJECT.concat(ByteString.copyFrom(Collections.nCopies(129, megabyte)));
    PackedAnswer bomb = AnswerCodec.pack(endless, 1, 2);

    assertThat(bomb.getSerializedSize()).isLessThan(1 << 20);
    assertThat(AnswerCodec.tryOpen(bomb).isPresent()).isFalse();
  }

  @Test
  void aCopyOpensOnlyUndamagedAndUnderItsOwnId() {
    byte[] damaged = answer.getCiphertext().toByteArray();
    damaged[5] ^= 1;
    assertThat(
            AnswerCodec.tryOpen(
                answer.toBuilder().setCiphertext(ByteString.copyFrom(damaged)).build()))
        .isEmpty();
    assertThat(
            AnswerCodec.tryOpen(answer.toBuilder().setId(Copies.locator(answer.getId())).build()))
        .isEmpty();
  }
}
