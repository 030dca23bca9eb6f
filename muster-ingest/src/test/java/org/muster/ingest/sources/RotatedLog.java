package org.muster.ingest.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.time.InstantSource;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.FirewallEvent;
import org.muster.core.schema.IpAddress;
import org.muster.ingest.SiteHistory;

/** A firewall's log with a daemon that writes it, and with what logrotate does to it. */
final class RotatedLog implements Closeable {
  enum Method {
    CREATE,
    NOCREATE,
    COPYTRUNCATE
  }

  enum Packing {
    NOCOMPRESS,
    COMPRESS,
    DELAYCOMPRESS
  }

  /**
   * A section of logrotate's configuration.
   *
   * @param olddir relative to the log's folder
   */
  record Rules(Method method, Packing packing, boolean dateext, String olddir, int rotate) {
    static Rules drawn(Random random, String olddir, int rotate) {
      return new Rules(
          List.of(Method.values()).get(random.nextInt(3)),
          List.of(Packing.values()).get(random.nextInt(3)),
          random.nextBoolean(),
          olddir,
          rotate);
    }
  }

  final Path live;
  final Rules rules;
  private final SiteHistory site;
  private final InstantSource clock;

  /** With the newest first. */
  private final Deque<Path> rotations = new ArrayDeque<>();

  private @Nullable OutputStream writer;
  private int packets;
  private int days;

  RotatedLog(Path live, Rules rules, SiteHistory site, InstantSource clock) throws IOException {
    this.live = live;
    this.rules = rules;
    this.site = site;
    this.clock = clock;
    dated(Files.createFile(live));
  }

  /** Logs new packets, into the file that the daemon has open. */
  void write(int count) throws IOException {
    if (writer == null) {
      writer = Files.newOutputStream(live, CREATE, APPEND);
    }
    for (int i = 0; i < count; i++) {
      writer.write(dropAPacket().getBytes(UTF_8));
    }
    dateWhatWasJustWritten();
  }

  /** Has a packet dropped while the daemon is dead. */
  void failToLog() {
    var _ = dropAPacket();
  }

  /** Returns the packet's line. */
  private String dropAPacket() {
    Instant time = Instant.ofEpochSecond(clock.instant().getEpochSecond());
    int port = ++packets;
    IpAddress source = IpAddress.parse("::1");
    IpAddress destination = IpAddress.parse("::2");
    site.happened(
        new FirewallEvent(time.toEpochMilli(), source, destination, port, 22, 6, "drop", "DROP"));
    return "%s %s kernel: DROP IN= OUT= SRC=::1 DST=::2 PROTO=TCP SPT=%d DPT=22 SYN\n"
        .formatted(time, live.getFileName(), port);
  }

  /** Has the daemon close its file, as SIGHUP does. */
  @Override
  public void close() throws IOException {
    if (writer != null) {
      writer.close();
      writer = null;
    }
  }

  /**
   * Does the first half of a rotation, before the daemon is told.
   *
   * @param linesLost written between the copy and the truncation, if that is the method
   */
  void rotate(int linesLost) throws IOException {
    if (Files.notExists(live)) {
      return;
    }
    Path folder = Files.createDirectories(live.resolveSibling(rules.olddir).normalize());
    String name = Rotations.nameOf(live);
    for (int number = rotations.size(); number > 0 && !rules.dateext; number--) {
      Path older = rotations.removeLast();
      String ending = older.toString().endsWith(".gz") ? ".gz" : "";
      rotations.addFirst(Files.move(older, folder.resolve(name + "." + (number + 1) + ending)));
    }
    String day = LocalDate.of(2026, 1, 1).plusDays(days++).toString().replace("-", "");
    Path rotated = folder.resolve(name + (rules.dateext ? "-" + day : ".1"));
    rotations.addFirst(rotated);
    if (rules.method == Method.COPYTRUNCATE) {
      dated(Files.copy(live, rotated));
      write(linesLost);
      truncate();
    } else {
      Files.move(live, rotated);
      if (rules.method == Method.CREATE) {
        dated(Files.createFile(live));
      }
    }
  }

  /** Does the second half: it compresses, and deletes what is no longer kept. */
  void tidy() throws IOException {
    for (int place = 0, count = rotations.size(); place < count; place++) {
      Path file = rotations.removeFirst();
      boolean packs =
          rules.packing == Packing.COMPRESS
              || (rules.packing == Packing.DELAYCOMPRESS && place > 0);
      if (place >= rules.rotate) {
        Files.delete(file);
      } else {
        rotations.addLast(packs && !file.toString().endsWith(".gz") ? compress(file) : file);
      }
    }
  }

  void truncate() throws IOException {
    dated(Files.writeString(live, ""));
  }

  /** As {@code rm} and {@code touch} do. */
  void replace() throws IOException {
    Files.deleteIfExists(live);
    dated(Files.createFile(live));
  }

  private static Path compress(Path file) throws IOException {
    Path packed = file.resolveSibling(file.getFileName() + ".gz");
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(packed))) {
      Files.copy(file, out);
    }
    Files.setLastModifiedTime(packed, Files.getLastModifiedTime(file));
    Files.delete(file);
    return packed;
  }

  /** The kernel has dated the daemon's file by the real clock, which is ahead of the history's. */
  private void dateWhatWasJustWritten() throws IOException {
    for (Path file : rotations) {
      if (file.toFile().lastModified() > clock.millis()) {
        dated(file);
      }
    }
    if (live.toFile().lastModified() > clock.millis()) {
      dated(live);
    }
  }

  private void dated(Path file) throws IOException {
    Files.setLastModifiedTime(file, FileTime.from(clock.instant()));
  }
}
