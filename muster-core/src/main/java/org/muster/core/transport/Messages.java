package org.muster.core.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Parses another site's messages within a bound on memory, and writes messages without copying
 * their rows.
 *
 * <p>Two bytes on the wire can stand for an empty message, which takes some fifty in the heap. A
 * frame of the largest size could thus unfold into gigabytes. So the fields of a large message are
 * counted first. That costs next to nothing, because an honest one is mostly one field of rows.
 */
public final class Messages {
  static final int MAX_FIELDS = 1 << 20;

  private static final int MAX_DEPTH = 100;
  private static final long BYTES_OF_A_FIELD = 50;

  /** A field of this size is shared between a message and its bytes, instead of being copied. */
  private static final int SHARED_FIELD_BYTES = 64 << 10;

  /**
   * Smaller messages are copied when they are parsed, so that they do not keep their frames alive.
   */
  private static final int SHARED_MESSAGE_BYTES = 2 << 20;

  private Messages() {}

  /**
   * Gives a message's bytes, which refer to its large fields. So sending the same rows to many
   * sites, or holding them until they are acknowledged, takes no further memory.
   */
  public static ByteString serialize(MessageLite message) {
    if (message.getSerializedSize() < SHARED_FIELD_BYTES || !(message instanceof Message whole)) {
      return message.toByteString();
    }
    List<ByteString> parts = new ArrayList<>();
    whole
        .getAllFields()
        .forEach(
            (field, value) -> {
              if (mayHoldRows(field)) {
                for (Object element : field.isRepeated() ? (List<?>) value : List.of(value)) {
                  ByteString content =
                      element instanceof Message inner ? serialize(inner) : (ByteString) element;
                  parts.add(header(field, content.size()));
                  parts.add(content);
                }
              } else {
                parts.add(
                    whole.newBuilderForType().setField(field, value).buildPartial().toByteString());
              }
            });
    parts.add(whole.getUnknownFields().toByteString());
    return ByteString.copyFrom(parts);
  }

  public static <T extends MessageLite> T parse(Parser<T> parser, ByteString bytes)
      throws InvalidProtocolBufferException {
    if (bytes.size() <= MAX_FIELDS) {
      return parser.parseFrom(bytes);
    }
    Message empty = (Message) parser.parseFrom(ByteString.EMPTY);
    checkFields(empty.getDescriptorForType(), bytes);
    if (bytes.size() < SHARED_MESSAGE_BYTES) {
      return parser.parseFrom(bytes);
    }
    try {
      @SuppressWarnings("unchecked") // The builder is that of the parser's own type.
      T message = (T) share(empty.newBuilderForType(), bytes);
      return message;
    } catch (IOException e) {
      throw new InvalidProtocolBufferException(e);
    }
  }

  /** Applies the limit on fields without parsing, for a caller that parses the bytes itself. */
  public static void checkFields(Descriptor type, ByteString bytes)
      throws InvalidProtocolBufferException {
    try {
      if (bytes.size() > MAX_FIELDS) {
        count(type, bytes.newCodedInput(), 0, 0);
      }
    } catch (IOException e) {
      throw new InvalidProtocolBufferException(e);
    }
  }

  /** About how much of the heap a message takes, with a copy or two of its bytes. */
  public static long bytesOnHeap(Message message) {
    try {
      ByteString bytes = message.toByteString();
      return 3L * bytes.size()
          + BYTES_OF_A_FIELD * count(message.getDescriptorForType(), bytes.newCodedInput(), 0, 0);
    } catch (IOException tooManyFields) {
      return 3L * message.getSerializedSize() + BYTES_OF_A_FIELD * MAX_FIELDS;
    }
  }

  private static ByteString header(FieldDescriptor field, int length) {
    byte[] header =
        new byte
            [CodedOutputStream.computeTagSize(field.getNumber())
                + CodedOutputStream.computeUInt32SizeNoTag(length)];
    try {
      CodedOutputStream output = CodedOutputStream.newInstance(header);
      output.writeTag(field.getNumber(), WireFormat.WIRETYPE_LENGTH_DELIMITED);
      output.writeUInt32NoTag(length);
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return ByteString.copyFrom(header);
  }

  /** Parses bytes whose fields have been counted. The result's large fields refer to them. */
  private static Message share(Message.Builder message, ByteString bytes) throws IOException {
    CodedInputStream input = bytes.newCodedInput();
    int parsed = 0;
    while (!input.isAtEnd()) {
      int start = input.getTotalBytesRead();
      int tag = input.readTag();
      if (WireFormat.getTagWireType(tag) != WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        input.skipField(tag);
        continue;
      }
      int length = input.readRawVarint32();
      input.skipRawBytes(length);
      FieldDescriptor field =
          message.getDescriptorForType().findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      if (field != null && length >= SHARED_FIELD_BYTES && mayHoldRows(field)) {
        message.mergeFrom(bytes.substring(parsed, start));
        parsed = input.getTotalBytesRead();
        ByteString content = bytes.substring(parsed - length, parsed);
        Object value =
            field.getType() == FieldDescriptor.Type.BYTES
                ? content
                : share(message.newBuilderForField(field), content);
        if (field.isRepeated()) {
          message.addRepeatedField(field, value);
        } else {
          message.setField(field, value);
        }
      }
    }
    return message.mergeFrom(bytes.substring(parsed)).build();
  }

  private static boolean mayHoldRows(FieldDescriptor field) {
    return field.getType() == FieldDescriptor.Type.BYTES
        || field.getType() == FieldDescriptor.Type.MESSAGE;
  }

  /** Gives the number of fields so far, with those of this message. */
  private static long count(Descriptor type, CodedInputStream input, long before, int depth)
      throws IOException {
    long fields = before;
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      int wireType = WireFormat.getTagWireType(tag);
      fields++;
      if (wireType == WireFormat.WIRETYPE_START_GROUP || depth > MAX_DEPTH) {
        throw new IOException("a message that is nested too deeply, or in an obsolete way");
      } else if (field == null || wireType != WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        input.skipField(tag);
      } else if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
        int outer = input.pushLimit(input.readRawVarint32());
        fields = count(field.getMessageType(), input, fields, depth + 1);
        input.popLimit(outer);
      } else {
        int length = input.readRawVarint32();
        input.skipRawBytes(length);
        // Packed numbers grow eightfold at most, where an empty message grows far more.
        fields += field.isPackable() ? length / 8 : 0;
      }
      if (fields > MAX_FIELDS) {
        throw new IOException("a message of more than " + MAX_FIELDS + " fields");
      }
    }
    return fields;
  }
}
