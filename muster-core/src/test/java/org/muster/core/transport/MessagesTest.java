package org.muster.core.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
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

  private static Contribution contribution(Batch batch, int copies) {
    Bundle.Builder bundle = Bundle.newBuilder().addAllBatches(Collections.nCopies(copies, batch));
    return Contribution.newBuilder()
        .setRows(Contribution.Rows.newBuilder().setBundle(bundle))
        .build();
  }
}
