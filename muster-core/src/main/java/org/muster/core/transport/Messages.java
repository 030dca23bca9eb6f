package org.muster.core.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import java.io.IOException;

/**
 * Parses another site's messages within a bound on memory.
 *
 * <p>Two bytes on the wire can stand for an empty message, which takes some fifty in the heap. A
 * frame of the largest size could thus unfold into gigabytes. So the fields of a large message are
 * counted first. That costs next to nothing, because an honest one is mostly one field of rows.
 */
public final class Messages {
  static final int MAX_FIELDS = 1 << 20;

  private static final int MAX_DEPTH = 100;

  private Messages() {}

  public static <T extends MessageLite> T parse(Parser<T> parser, ByteString bytes)
      throws InvalidProtocolBufferException {
    if (bytes.size() > MAX_FIELDS) {
      checkFields(((Message) parser.parseFrom(ByteString.EMPTY)).getDescriptorForType(), bytes);
    }
    return parser.parseFrom(bytes);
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
