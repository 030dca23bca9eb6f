package org.muster.ingest;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;

/** Writes a pcap file of TCP and UDP conversations, a tenth of them in IPv6, with headers only. */
final class PacketCapture {
  private static final int CONVERSATIONS = 400;
  private static final int PACKETS = 6_000;
  private static final int CAPTURED_BYTES = 80;
  private static final int ETHERNET = 1;

  private record Packet(int length, int conversation, boolean reply) {}

  private PacketCapture() {}

  /** Returns the bytes that each client in 10.0.N.0/24 sends. */
  static Collection<Long> bytesOfClientsIn(int network, Set<Integer> apartFrom) {
    return packets().stream()
        .filter(packet -> !packet.reply() && !isIpv6(packet.conversation()))
        .filter(packet -> packet.conversation() / 256 == network)
        .filter(packet -> !apartFrom.contains(packet.conversation()))
        .collect(groupingBy(Packet::conversation, summingLong(Packet::length)))
        .values();
  }

  static Path write(Path file) throws IOException {
    ByteBuffer out = ByteBuffer.allocate(24 + PACKETS * (16 + CAPTURED_BYTES));
    out.putInt(0xa1b2c3d4).putShort((short) 2).putShort((short) 4).putLong(0);
    out.putInt(CAPTURED_BYTES).putInt(ETHERNET);
    List<Packet> packets = packets();
    long startMillis = System.currentTimeMillis() - PACKETS;
    for (int i = 0; i < PACKETS; i++) {
      Packet packet = packets.get(i);
      long millis = startMillis + i;
      out.putInt((int) (millis / 1000)).putInt((int) (millis % 1000 * 1000));
      out.putInt(CAPTURED_BYTES).putInt(14 + packet.length());
      out.put(packet(packet.conversation(), packet.reply(), packet.length()));
    }
    return Files.write(file, out.array());
  }

  /** Returns the command by which softflowd sends a capture's flows to the collectors. */
  static String[] exporter(Path capture, String version, String collectors) {
    return new String[] {
      "/usr/sbin/softflowd",
      "-d",
      "-c",
      "none",
      "-r",
      capture.toString(),
      "-v",
      version,
      "-n",
      collectors
    };
  }

  private static List<Packet> packets() {
    Random random = new Random(1);
    return Stream.generate(
            () ->
                new Packet(
                    100 + random.nextInt(1_400),
                    random.nextInt(CONVERSATIONS),
                    random.nextInt(3) == 0))
        .limit(PACKETS)
        .toList();
  }

  private static boolean isIpv6(int conversation) {
    return conversation % 10 == 0;
  }

  private static byte[] packet(int conversation, boolean reply, int length) {
    ByteBuffer packet = ByteBuffer.allocate(CAPTURED_BYTES).position(12);
    byte protocol = (byte) (conversation % 3 == 0 ? 17 : 6);
    int client = 0x0a000000 + conversation;
    int server = 0xc0000201;
    int source = reply ? server : client;
    int destination = reply ? client : server;
    if (isIpv6(conversation)) {
      packet.putShort((short) 0x86dd).putInt(0x60000000).putShort((short) (length - 40));
      packet.put(protocol).put((byte) 64);
      for (int address : Arrays.asList(source, destination)) {
        packet.putLong(0x20010db8L << 32).putInt(0).putInt(address);
      }
    } else {
      packet.putShort((short) 0x0800).putShort((short) 0x4500).putShort((short) length).putInt(0);
      packet.put((byte) 64).put(protocol).putShort((short) 0).putInt(source).putInt(destination);
    }
    short clientPort = (short) (40_000 + conversation);
    packet.putShort(reply ? 443 : clientPort).putShort(reply ? clientPort : 443);
    // As TCP, this is an ACK with a header of five words. As UDP, it is payload.
    return packet.putLong(0).putShort((short) 0x5010).array();
  }
}
