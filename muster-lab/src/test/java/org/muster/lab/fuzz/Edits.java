package org.muster.lab.fuzz;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnknownFieldSet.Field;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads a fuzzer's bytes as edits to a sound message of any type. A fuzzer that changes the
 * message's own bytes can hardly ever add a field, because every length around it would have to
 * change too.
 */
public final class Edits {
  private static final long[] NUMBERS = {
    1,
    2,
    3,
    5,
    9,
    33,
    129,
    4097,
    -1,
    Integer.MAX_VALUE,
    Integer.MIN_VALUE,
    Long.MAX_VALUE,
    Long.MIN_VALUE
  };

  private Edits() {}

  public static ByteString apply(ByteString message, ByteBuffer script) {
    ByteString edited = message;
    try {
      for (int edits = 0; edits < 4 && script.remaining() >= 2; edits++) {
        edited = edit(edited, script);
      }
    } catch (InvalidProtocolBufferException notAMessage) {
      // The script led into a string. What was done before stands.
    }
    return edited;
  }

  /** Two bytes are one step: what to do, and to which field. */
  private static ByteString edit(ByteString message, ByteBuffer script)
      throws InvalidProtocolBufferException {
    if (script.remaining() < 2) {
      return message;
    }
    int action = Byte.toUnsignedInt(script.get());
    int choice = Byte.toUnsignedInt(script.get());
    UnknownFieldSet fields = UnknownFieldSet.parseFrom(message);
    List<Integer> nested = new ArrayList<>(fields.asMap().keySet());
    nested.removeIf(number -> fields.getField(number).getLengthDelimitedList().isEmpty());
    Field.Builder field = Field.newBuilder();
    int number = 1 + choice % 12;
    long value = NUMBERS[choice / 12 % NUMBERS.length];
    if (action % 8 < 5 && !nested.isEmpty()) {
      number = nested.get(choice % nested.size());
      List<ByteString> values = new ArrayList<>(fields.getField(number).getLengthDelimitedList());
      int place = action / 8 % values.size();
      if (action >= 240) {
        values.add(values.get(place));
      } else {
        values.set(place, edit(values.get(place), script));
      }
      values.forEach(field::addLengthDelimited);
    } else {
      switch (action / 8 % 5) {
        case 0, 1 -> field.addVarint(value);
        case 2 -> field.addFixed64(value);
        case 3 ->
            field.addLengthDelimited(
                ByteString.copyFrom(new byte[] {(byte) value}).substring(0, choice % 2));
        default -> {}
      }
    }
    return fields.toBuilder().addField(number, field.build()).build().toByteString();
  }
}
