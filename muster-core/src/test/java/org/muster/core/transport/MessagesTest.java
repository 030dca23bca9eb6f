package org.muster.core.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.core.query.Contribution;

class MessagesTest {
  @Test
  void manyRowsPassAndManyFieldsDoNot() throws InvalidProtocolBufferException {
    Batch large = Batch.newBuilder().setData(ByteString.copyFrom(new byte[8 << 20])).build();
    Contribution honest = contribution(large, 2);
    assertThat(Messages.parse(Contribution.parser(), honest.toByteString()).equals(honest))
        .isTrue();

    ByteString bomb = contribution(Batch.getDefaultInstance(), Messages.MAX_FIELDS).toByteString();
    assertThatThrownBy(() -> Messages.parse(Contribution.parser(), bomb))
        .isInstanceOf(InvalidProtocolBufferException.class)
        .hasMessageContaining("fields");
  }

  @Test
  void aLargeMessageIsWrittenAndReadWithoutCopyingItsRows() throws InvalidProtocolBufferException {
    byte[] rows = new byte[3 << 20];
    Batch.Builder batch = Batch.newBuilder().setRows(7).setExchange(1).setBucket(0);
    batch.setData(UnsafeByteOperations.unsafeWrap(rows)).addHeavyKeysBuilder().setHash(5);
    Contribution message = contribution(batch.build(), 2);

    ByteString bytes = Messages.serialize(message);
    Contribution parsed = Messages.parse(Contribution.parser(), bytes);
    rows[9] = 1;

    assertThat(bytes.equals(message.toByteString())).isTrue();
    assertThat(parsed.equals(message)).isTrue();
    assertThatThrownBy(() -> Messages.parse(Contribution.parser(), bytes.substring(0, 5 << 20)))
        .isInstanceOf(InvalidProtocolBufferException.class);
  }

  private static Contribution contribution(Batch batch, int copies) {
    Bundle.Builder bundle = Bundle.newBuilder().addAllBatches(Collections.nCopies(copies, batch));
    return Contribution.newBuilder()
        .setRows(Contribution.Rows.newBuilder().setBundle(bundle))
        .build();
  }
}
