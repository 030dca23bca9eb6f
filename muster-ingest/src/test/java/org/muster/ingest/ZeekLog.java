package org.muster.ingest;

import static java.util.stream.Collectors.joining;

import java.util.stream.LongStream;

/** Lines of a conn.log that can be told apart: each has its own number as its count of bytes. */
public final class ZeekLog {
  private ZeekLog() {}

  public static String header(int file) {
    return "#open\t%d\n#fields\tts\tid.orig_h\tid.resp_h\tproto\torig_pkts\torig_ip_bytes\tuid\n"
        .formatted(file);
  }

  public static String line(long number) {
    return "1799000000.5\t192.0.2.1\t2001:db8::1\ttcp\t1\t" + number + "\t-\n";
  }

  public static String lines(long first, int count) {
    return LongStream.range(first, first + count).mapToObj(ZeekLog::line).collect(joining());
  }
}
