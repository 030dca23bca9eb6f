package org.muster.ingest.packets;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Optional;
import org.muster.ingest.MalformedException;
import org.muster.ingest.Protocols;
import org.muster.ingest.RecordSink;

/** Reads the UDP datagrams in a capture file of the kind that {@code tcpdump -w} writes. */
public final class PcapFile {
  private static final int MAGIC_MICROSECONDS = 0xa1b2c3d4;
  private static final int MAGIC_NANOSECONDS = 0xa1b23c4d;
  private static final int MAGIC_PCAPNG = 0x0a0d0d0a;
  private static final int FILE_HEADER_BYTES = 24;
  private static final int PACKET_HEADER_BYTES = 16;
  private static final int LARGEST_PACKET_BYTES = 1 << 18;
  private static final int UDP_HEADER_BYTES = 8;

  private static final int LINK_ETHERNET = 1;
  private static final int LINK_RAW = 101;
  private static final int LINK_LINUX_COOKED = 113;
  private static final int LINK_LINUX_COOKED_2 = 276;

  /** Takes the payload of each UDP datagram. */
  public interface Receiver {
    void received(IpPacket packet, String place, ByteBuffer payload, long timeMillis);
  }

  private PcapFile() {}

  /** Returns whether a stream is a capture. The stream must support marks, and is not advanced. */
  public static boolean starts(InputStream in) throws IOException {
    in.mark(4);
    int magic = ByteBuffer.wrap(Arrays.copyOf(in.readNBytes(4), 4)).getInt();
    in.reset();
    return isMagic(magic) || isMagic(Integer.reverseBytes(magic)) || magic == MAGIC_PCAPNG;
  }

  /** Reads a capture to its end. The sink hears of the packets that give no datagram. */
  public static void read(InputStream in, String name, RecordSink sink, Receiver receiver)
      throws IOException {
    ByteBuffer file = whole(in.readNBytes(FILE_HEADER_BYTES), FILE_HEADER_BYTES);
    if (file.getInt(0) == MAGIC_PCAPNG) {
      throw new IOException("it is pcapng, which `tcpdump -r OLD -w NEW` converts to pcap");
    }
    file.order(isMagic(file.getInt(0)) ? ByteOrder.BIG_ENDIAN : ByteOrder.LITTLE_ENDIAN);
    int ticksPerMilli = file.getInt(0) == MAGIC_NANOSECONDS ? 1_000_000 : 1_000;
    for (long number = 1; ; number++) {
      byte[] next = in.readNBytes(PACKET_HEADER_BYTES);
      if (next.length == 0) {
        return;
      }
      ByteBuffer header = whole(next, PACKET_HEADER_BYTES).order(file.order());
      long millis =
          1000 * Integer.toUnsignedLong(header.getInt()) + header.getInt() / ticksPerMilli;
      int length = header.getInt();
      if (length < 0 || length > LARGEST_PACKET_BYTES) {
        throw new IOException("packet " + number + " has an impossible length");
      }
      ByteBuffer frame = whole(in.readNBytes(length), length);
      String place = name + ", packet " + number;
      try {
        packet(file.getInt(20), frame)
            .filter(ip -> ip.protocol() == Protocols.UDP && ip.transport().hasRemaining())
            .ifPresentOrElse(
                ip -> receiver.received(ip, place, payload(ip.transport()), millis), sink::skipped);
      } catch (MalformedException e) {
        sink.malformed(place, e);
      }
    }
  }

  private static Optional<IpPacket> packet(int link, ByteBuffer frame) throws IOException {
    return switch (link) {
      case LINK_ETHERNET -> IpPacket.ofEthernet(frame);
      case LINK_RAW -> IpPacket.ofIp(frame);
      case LINK_LINUX_COOKED -> {
        CheckedReads.skip(frame, 14);
        yield IpPacket.ofType(CheckedReads.unsigned16(frame), frame);
      }
      case LINK_LINUX_COOKED_2 ->
          IpPacket.ofType(CheckedReads.unsigned16(CheckedReads.take(frame, 20)), frame);
      default -> throw new IOException("its link type, " + link + ", is not supported");
    };
  }

  /** Returns a datagram's payload, without the padding that a short frame has. */
  private static ByteBuffer payload(ByteBuffer udp) {
    int length = Short.toUnsignedInt(CheckedReads.take(udp, UDP_HEADER_BYTES).getShort(4));
    return CheckedReads.take(udp, length - UDP_HEADER_BYTES);
  }

  private static ByteBuffer whole(byte[] bytes, int expected) throws IOException {
    if (bytes.length < expected) {
      throw new IOException("it is cut short");
    }
    return ByteBuffer.wrap(bytes);
  }

  private static boolean isMagic(int magic) {
    return magic == MAGIC_MICROSECONDS || magic == MAGIC_NANOSECONDS;
  }
}
