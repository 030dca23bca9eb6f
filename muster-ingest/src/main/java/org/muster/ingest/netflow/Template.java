package org.muster.ingest.netflow;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.packets.CheckedReads;

/**
 * The layout of a data set's records.
 *
 * @param options its records describe the exporter, and are not flows
 * @param fields none, if this withdraws the template
 * @param shortestRecord fewer bytes than this at the end of a set are padding
 * @param sortsAddresses its two-way records have the lower address as their source, whoever began
 * @param record the template as it was sent
 */
record Template(
    int id,
    boolean options,
    List<Field> fields,
    int shortestRecord,
    boolean sortsAddresses,
    ByteString record) {
  /** The reverse bytes, packets and class of service, as softflowd alone lists them. */
  private static final String SOFTFLOWDS_REVERSE_FIELDS =
      "8001000400007279" + "8002000400007279" + "8005000100007279";

  static final int FIRST_ID = 256;

  private static final int VARIABLE_LENGTH = 0xffff;
  private static final int ENTERPRISE_BIT = 0x8000;
  private static final int INTERFACE_SCOPE = 2;
  private static final int TEMPLATE_SCOPE = 5;
  private static final int MOST_FIELDS = 512;

  record Field(@Nullable Element element, int length) {}

  static Template parse(ByteBuffer set, boolean ipfix, boolean options) {
    int start = set.position();
    int id = CheckedReads.unsigned16(set);
    int count = CheckedReads.unsigned16(set);
    int scopeFields = 0;
    if (options && !ipfix) {
      // Version 9 gives two lengths in bytes here, and numbers its scope fields apart.
      scopeFields = count / 4;
      count = scopeFields + CheckedReads.unsigned16(set) / 4;
    } else if (options && count > 0) {
      CheckedReads.skip(set, 2);
    }
    if (count > MOST_FIELDS || (count > 0 && id < FIRST_ID)) {
      throw new MalformedException(
          DropReason.BAD_TEMPLATE, "template " + id + ", " + count + " fields");
    }
    List<Field> fields = new ArrayList<>();
    int shortest = 0;
    for (int i = 0; i < count; i++) {
      int number = CheckedReads.unsigned16(set);
      int length = CheckedReads.unsigned16(set);
      boolean vendors = ipfix && (number & ENTERPRISE_BIT) != 0;
      Element element =
          vendors
              ? Element.find(CheckedReads.unsigned(set, 4), number & ~ENTERPRISE_BIT, length)
              : Element.find(0, number, length);
      if (length > 0) {
        fields.add(new Field(i < scopeFields ? version9Scope(number, length) : element, length));
        shortest += length == VARIABLE_LENGTH ? 1 : length;
      }
    }
    if (count > 0 && fields.isEmpty()) {
      throw new MalformedException(
          DropReason.BAD_TEMPLATE, "template " + id + " has empty records");
    }
    ByteString record = ByteString.copyFrom(set.slice(start, set.position() - start));
    boolean sorts =
        HexFormat.of().formatHex(record.toByteArray()).contains(SOFTFLOWDS_REVERSE_FIELDS);
    return new Template(id, options, List.copyOf(fields), shortest, sorts, record);
  }

  /** Of version 9's scopes, only these two narrow what an options record applies to. */
  private static @Nullable Element version9Scope(int type, int length) {
    return switch (length <= Long.BYTES ? type : 0) {
      case INTERFACE_SCOPE -> Element.INPUT_INTERFACE;
      case TEMPLATE_SCOPE -> Element.TEMPLATE_ID;
      default -> null;
    };
  }

  /** Counts a set's records, and leaves the set as it is. */
  MessageStream.Count count(ByteBuffer set) {
    int count = set.remaining() / shortestRecord;
    if (fields.stream().anyMatch(field -> field.length() == VARIABLE_LENGTH)) {
      DataRecord scratch = new DataRecord();
      ByteBuffer rest = set.duplicate();
      try {
        for (count = 0; rest.remaining() >= shortestRecord; count++) {
          read(rest, scratch);
        }
      } catch (MalformedException cutShort) {
        return MessageStream.Count.UNKNOWN;
      }
    }
    return new MessageStream.Count(options ? 0 : count, options ? count : 0, true);
  }

  void read(ByteBuffer set, DataRecord into) {
    into.clear(id);
    if (sortsAddresses) {
      into.set(Element.BIFLOW_DIRECTION, FlowRecords.FROM_EITHER);
    }
    for (Field field : fields) {
      Element element = field.element();
      int length = field.length() == VARIABLE_LENGTH ? variableLength(set) : field.length();
      if (element == null) {
        CheckedReads.skip(set, length);
      } else if (element == Element.FRAME_SECTION || element == Element.IP_SECTION) {
        into.setSection(element, CheckedReads.take(set, length));
      } else if (field.length() > Long.BYTES
          && (element == Element.START_NTP || element == Element.END_NTP)) {
        into.set(
            element, FlowTimes.toNtp(CheckedReads.unsigned(set, 8), CheckedReads.unsigned(set, 8)));
      } else if (field.length() > Long.BYTES) {
        into.setWide(element, CheckedReads.unsigned(set, 8), CheckedReads.unsigned(set, 8));
      } else {
        into.set(element, CheckedReads.unsigned(set, field.length()));
      }
    }
  }

  private static int variableLength(ByteBuffer set) {
    int length = (int) CheckedReads.unsigned(set, 1);
    return length < 255 ? length : CheckedReads.unsigned16(set);
  }
}
