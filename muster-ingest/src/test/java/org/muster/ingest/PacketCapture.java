package org.muster.ingest;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;

/** Writes a pcap file of TCP and UDP conversations, a tenth of them in IPv6, with headers only. */
final class PacketCapture {
  private static final int CONVERSATIONS = 400;
  private static final int PACKETS = 6_000;
  private static final int CAPTURED_BYTES = 80;
  private static final int ETHERNET = 1;

  private PacketCapture() {}

  static Path write(Path file) throws IOException {
    ByteBuffer out = ByteBuffer.allocate(24 + PACKETS * (16 + CAPTURED_BYTES));
    out.putInt(0xa1b2c3d4).putShort((short) 2).putShort((short) 4).putLong(0);
    out.putInt(CAPTURED_BYTES).putInt(ETHERNET);
    Random random = new Random(1);
    long startMillis = System.currentTimeMillis() - PACKETS;
    for (int i = 0; i < PACKETS; i++) {
      int length = 100 + random.nextInt(1_400);
      long millis = startMillis + i;
      out.putInt((int) (millis / 1000)).putInt((int) (millis % 1000 * 1000));
      out.putInt(CAPTURED_BYTES).putInt(14 + length);
      out.put(packet(random.nextInt(CONVERSATIONS), random.nextInt(3) == 0, length));
    }
    return Files.write(file, out.array());
  }

  private static byte[] packet(int conversation, boolean reply, int length) {
    ByteBuffer packet = ByteBuffer.allocate(CAPTURED_BYTES).position(12);
    byte protocol = (byte) (conversation % 3 == 0 ? 17 : 6);
    int client = 0x0a000000 + conversation;
    int server = 0xc0000201;
    int source = reply ? server : client;
    int destination = reply ? client : server;
    if (conversation % 10 == 0) {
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
