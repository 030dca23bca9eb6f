package org.muster.protocol.answers;

import com.google.protobuf.ByteString;
import java.util.function.UnaryOperator;
import org.muster.core.query.PackedAnswer;

/** What a dishonest root can make of its draft. */
public final class Drafts {
  private Drafts() {}

  /** The draft with another text, and the ID that goes with that. */
  public static PackedAnswer reworded(PackedAnswer draft, UnaryOperator<String> edit) {
    String text = "{" + AnswerCodec.restOf(AnswerCodec.open(draft)).toStringUtf8();
    return AnswerCodec.pack(ByteString.copyFromUtf8(edit.apply(text)), 0, 0);
  }
}
