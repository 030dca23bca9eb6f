package org.muster.ingest.netflow;

import org.jspecify.annotations.Nullable;

/**
 * The information elements that the common schema needs, by their numbers at IANA. Those named
 * OTHER count the same traffic at another layer, or after the device has handled it.
 */
enum Element {
  BYTES,
  PACKETS,
  INITIATOR_BYTES,
  INITIATOR_PACKETS,
  OUT_BYTES,
  OUT_PACKETS,
  LAYER_2_BYTES,
  OTHER_BYTES,
  OTHER_PACKETS,
  TOTAL_BYTES,
  TOTAL_PACKETS,
  OTHER_TOTAL_BYTES,
  OTHER_TOTAL_PACKETS,
  IP_LENGTH,
  IPV6_PAYLOAD_LENGTH,
  FRAME_LENGTH,
  FRAME_SECTION,
  IP_SECTION,
  TCP_FLAGS,
  REVERSE_BYTES,
  REVERSE_PACKETS,
  REVERSE_TOTAL_BYTES,
  REVERSE_TOTAL_PACKETS,
  OTHER_REVERSE_BYTES,
  OTHER_REVERSE_PACKETS,
  OTHER_REVERSE_TOTAL_BYTES,
  OTHER_REVERSE_TOTAL_PACKETS,
  REVERSE_TCP_FLAGS,
  PROTOCOL,
  SOURCE_PORT,
  DESTINATION_PORT,
  SOURCE_V4,
  DESTINATION_V4,
  SOURCE_V6,
  DESTINATION_V6,
  START_UPTIME,
  END_UPTIME,
  START_SECONDS,
  END_SECONDS,
  START_MILLIS,
  END_MILLIS,
  START_NTP,
  END_NTP,
  START_MICROS_AGO,
  END_MICROS_AGO,
  DURATION_MILLIS,
  DURATION_MICROS,
  INTERVAL_START_MILLIS,
  INTERVAL_END_MILLIS,
  BOOT_MILLIS,
  EVENT_SECONDS,
  EVENT_MILLIS,
  EVENT_NTP,
  FIREWALL_EVENT,
  NAT_EVENT,
  END_REASON,
  BIFLOW_DIRECTION,
  INPUT_INTERFACE,
  OUTPUT_INTERFACE,
  FLOW_DIRECTION,
  VLAN,
  VRF,
  OBSERVATION_POINT,
  FLOW_ID,
  TEMPLATE_ID,
  SAMPLER,
  SAMPLING_INTERVAL,
  SAMPLED,
  PASSED_OVER,
  SAMPLING_SIZE,
  SAMPLING_POPULATION,
  SAMPLING_PROBABILITY;

  /** RFC 5103: under this enterprise number, an element describes the opposite direction. */
  private static final long REVERSE_ENTERPRISE = 29_305;

  /**
   * Looks up an element. Returns null if Muster does not use it, or if the length is impossible for
   * it.
   */
  static @Nullable Element find(long enterprise, int number, int length) {
    Element element =
        enterprise == 0
            ? forward(number)
            : enterprise == REVERSE_ENTERPRISE ? reverse(number) : null;
    return element != null && element.fits(length) ? element : null;
  }

  private boolean fits(int length) {
    return switch (this) {
      case SOURCE_V4, DESTINATION_V4 -> length == 4;
      case SOURCE_V6, DESTINATION_V6 -> length == 16;
      case FRAME_SECTION, IP_SECTION -> true;
      case START_NTP, END_NTP -> length == 16 || (length >= 1 && length <= Long.BYTES);
      default -> length >= 1 && length <= Long.BYTES;
    };
  }

  private static @Nullable Element forward(int number) {
    return switch (number) {
      case 1 -> BYTES;
      case 2 -> PACKETS;
      case 4 -> PROTOCOL;
      case 6 -> TCP_FLAGS;
      case 7, 180, 182 -> SOURCE_PORT;
      case 8 -> SOURCE_V4;
      case 10 -> INPUT_INTERFACE;
      case 11, 181, 183 -> DESTINATION_PORT;
      case 12 -> DESTINATION_V4;
      case 14 -> OUTPUT_INTERFACE;
      case 19, 402, 430 -> OTHER_PACKETS;
      case 20, 401, 417, 418 -> OTHER_BYTES;
      case 21 -> END_UPTIME;
      case 22 -> START_UPTIME;
      case 23 -> OUT_BYTES;
      case 24 -> OUT_PACKETS;
      case 27 -> SOURCE_V6;
      case 28 -> DESTINATION_V6;
      case 34, 50 -> SAMPLING_INTERVAL;
      case 48, 302 -> SAMPLER;
      case 58, 243 -> VLAN;
      case 61 -> FLOW_DIRECTION;
      case 85 -> TOTAL_BYTES;
      case 86 -> TOTAL_PACKETS;
      case 136 -> END_REASON;
      case 138 -> OBSERVATION_POINT;
      case 145 -> TEMPLATE_ID;
      case 148 -> FLOW_ID;
      case 150 -> START_SECONDS;
      case 151 -> END_SECONDS;
      case 152 -> START_MILLIS;
      case 153 -> END_MILLIS;
      case 154, 156 -> START_NTP;
      case 155, 157 -> END_NTP;
      case 158 -> START_MICROS_AGO;
      case 159 -> END_MICROS_AGO;
      case 160 -> BOOT_MILLIS;
      case 161 -> DURATION_MILLIS;
      case 162 -> DURATION_MICROS;
      case 171, 175, 353, 420, 421 -> OTHER_TOTAL_BYTES;
      case 172, 174, 431 -> OTHER_TOTAL_PACKETS;
      case 190, 224 -> IP_LENGTH;
      case 191 -> IPV6_PAYLOAD_LENGTH;
      case 230 -> NAT_EVENT;
      case 231 -> INITIATOR_BYTES;
      case 298 -> INITIATOR_PACKETS;
      case 232 -> REVERSE_BYTES;
      case 299 -> REVERSE_PACKETS;
      // Cisco's ASA used its own number before there was a standard one.
      case 233, 40_005 -> FIREWALL_EVENT;
      case 234 -> VRF;
      case 239 -> BIFLOW_DIRECTION;
      // These pairs count packets, microseconds, flows, and microseconds of flows.
      case 305, 307, 396, 398 -> SAMPLED;
      case 306, 308, 397, 399 -> PASSED_OVER;
      case 309 -> SAMPLING_SIZE;
      case 310 -> SAMPLING_POPULATION;
      case 311 -> SAMPLING_PROBABILITY;
      case 242, 312 -> FRAME_LENGTH;
      case 313 -> IP_SECTION;
      case 315 -> FRAME_SECTION;
      case 322 -> EVENT_SECONDS;
      case 323 -> EVENT_MILLIS;
      case 324, 325 -> EVENT_NTP;
      case 352 -> LAYER_2_BYTES;
      case 359 -> INTERVAL_START_MILLIS;
      case 360 -> INTERVAL_END_MILLIS;
      default -> null;
    };
  }

  private static @Nullable Element reverse(int number) {
    return switch (number) {
      case 1 -> REVERSE_BYTES;
      case 2 -> REVERSE_PACKETS;
      case 6 -> REVERSE_TCP_FLAGS;
      case 85 -> REVERSE_TOTAL_BYTES;
      case 86 -> REVERSE_TOTAL_PACKETS;
      case 23, 352, 401, 417 -> OTHER_REVERSE_BYTES;
      case 24, 402, 430 -> OTHER_REVERSE_PACKETS;
      case 171, 353, 420 -> OTHER_REVERSE_TOTAL_BYTES;
      case 172, 431 -> OTHER_REVERSE_TOTAL_PACKETS;
      default -> null;
    };
  }
}
