package org.muster.ingest.sflow;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.cache.CacheBuilder;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;
import org.muster.core.schema.Flow;
import org.muster.core.schema.IpAddress;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.Protocols;
import org.muster.ingest.RecordSink;
import org.muster.ingest.SequenceLoss;
import org.muster.ingest.TcpFlags;
import org.muster.ingest.packets.CheckedReads;
import org.muster.ingest.packets.IpPacket;
import org.muster.ingest.packets.RecentMessages;
import org.muster.ingest.packets.SequenceGaps;
import org.muster.ingest.sflow.AgentRuns.Agent;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;

/**
 * Decodes sFlow version 5, as specified at sflow.org. Each flow sample describes one packet, and
 * gives one row.
 */
public final class SflowDecoder {
  private static final int VERSION = 5;

  // Kinds of samples.
  private static final int FLOW_SAMPLE = 1;
  private static final int EXPANDED_FLOW_SAMPLE = 3;

  // Kinds of records within a flow sample.
  private static final int SAMPLED_HEADER = 1;
  private static final int SAMPLED_IPV4 = 3;
  private static final int SAMPLED_IPV6 = 4;

  // The protocols with which a sampled header may start.
  private static final int HEADER_ETHERNET = 1;
  private static final int HEADER_IPV4 = 11;
  private static final int HEADER_IPV6 = 12;

  /** A datagram's agent, number and uptime lie within so many bytes. */
  private static final int NUMBERED_BYTES = 36;

  /** Hashes of so many of a datagram's bytes are stored, so this must never change. */
  private static final int TEXT_BYTES = 64;

  private final RecentMessages recent = new RecentMessages(NUMBERED_BYTES);
  private final RecordSink sink;
  private final AgentRuns runs;

  /** One of an agent's interfaces, or whatever else it samples by itself. */
  private record DataSource(@Nullable SequenceGaps run, long id) {}

  private record Drops(long count, long timeMillis) {}

  private final Map<DataSource, Drops> drops =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumSize(10L * AgentRuns.MOST_AGENTS)
          .<DataSource, Drops>build()
          .asMap();

  /** The run of the present datagram. */
  private @Nullable SequenceGaps present;

  /** Whether the present datagram has come before. */
  private boolean isCopy;

  public SflowDecoder(RecordSink sink) {
    this(sink, sink::lost);
  }

  public SflowDecoder(RecordSink sink, Consumer<SequenceLoss> gaps) {
    this.sink = sink;
    runs = new AgentRuns(gaps);
  }

  /** Returns the text that stands for the buffer's next datagram. */
  public static String textOf(ByteBuffer bytes) {
    return ISO_8859_1
        .decode(bytes.slice().limit(Math.min(bytes.remaining(), TEXT_BYTES)))
        .toString();
  }

  /** Reports the datagrams that were missed before this time, and have not come since. */
  public void reportGaps(long beforeMillis) {
    runs.giveUpBefore(beforeMillis);
  }

  /**
   * Decodes one datagram, or several back to back. It never throws on account of the input.
   *
   * @param timeMillis when the datagram arrived. It is the rows' time, because sFlow carries none
   */
  public void decode(String place, ByteBuffer datagrams, long timeMillis) {
    decode(place, 0, place, datagrams, timeMillis);
  }

  /** Likewise, where the place of a problem is not simply the sender. A port of 0 is unknown. */
  public void decode(String sender, int port, String place, ByteBuffer datagrams, long timeMillis) {
    try {
      while (!CheckedReads.onlyZerosRemain(datagrams)) {
        ByteBuffer copy = recent.takeCopy(sender, datagrams, timeMillis);
        isCopy = copy != null;
        if (copy != null) {
          samples(place, header(sender, port, copy, timeMillis), copy, timeMillis);
        } else {
          datagram(sender, port, place, datagrams, timeMillis);
        }
      }
    } catch (MalformedException e) {
      sink.malformed(place + ", byte " + datagrams.position(), e);
    }
  }

  private void datagram(String sender, int port, String place, ByteBuffer bytes, long timeMillis) {
    int start = bytes.position();
    sink.datagram(() -> textOf(bytes));
    long samples = header(sender, port, bytes, timeMillis);
    try {
      samples(place, samples, bytes, timeMillis);
    } finally {
      recent.add(sender, bytes, start, timeMillis);
    }
  }

  private void samples(String place, long count, ByteBuffer bytes, long timeMillis) {
    for (long left = count; left > 0; left--) {
      int kind = word(bytes);
      sample(place, kind, opaque(bytes), timeMillis);
    }
  }

  /** Reads a datagram's header, and returns its number of samples. */
  private long header(String sender, int port, ByteBuffer datagram, long timeMillis) {
    int version = word(datagram);
    if (version != VERSION) {
      throw new MalformedException(DropReason.UNKNOWN_VERSION, "not sFlow version 5");
    }
    int agentBytes =
        switch (word(datagram)) {
          case 0 -> 0;
          case 1 -> 4;
          case 2 -> 16;
          default -> throw new MalformedException(DropReason.BAD_VALUE, "the agent's address");
        };
    Agent agent =
        new Agent(sender, ByteString.copyFrom(CheckedReads.take(datagram, agentBytes + 4)));
    number(
        agent,
        port,
        new SequenceGaps.Message(
            word(datagram), 1, CheckedReads.unsigned(datagram, 4), timeMillis));
    return CheckedReads.unsigned(datagram, 4);
  }

  private void number(Agent agent, int port, SequenceGaps.Message datagram) {
    if (isCopy) {
      return;
    }
    long name =
        Hashing.farmHashFingerprint64()
            .hashBytes(agent.id().concat(ByteString.copyFromUtf8(agent.sender())).toByteArray())
            .asLong();
    sink.numbered(name, datagram.first(), 1, datagram.timeMillis());
    present = runs.add(agent, port, datagram);
  }

  /** Decodes one sample. It has its own length, so a bad one does not spoil the next. */
  private void sample(String place, int kind, ByteBuffer sample, long timeMillis) {
    if (kind != FLOW_SAMPLE && kind != EXPANDED_FLOW_SAMPLE) {
      sink.skipped();
      return;
    }
    try {
      flowSample(sample, kind == EXPANDED_FLOW_SAMPLE, timeMillis)
          .ifPresentOrElse(isCopy ? _ -> sink.skippedInPlace() : sink::row, sink::skipped);
    } catch (MalformedException e) {
      sink.malformed(place, e);
    } catch (IllegalArgumentException e) {
      sink.malformed(place, new MalformedException(DropReason.BAD_VALUE, e.getMessage()));
    }
  }

  /**
   * Returns a sample's row, or empty if its packet is not IP. A sample may describe its packet in
   * several records, and only one of them counts. The packet's own header is preferred.
   */
  private Optional<Flow> flowSample(ByteBuffer sample, boolean expanded, long timeMillis) {
    CheckedReads.skip(sample, 4); // The sequence number.
    DataSource source = new DataSource(present, CheckedReads.unsigned(sample, expanded ? 8 : 4));
    int rate = word(sample);
    CheckedReads.skip(sample, 4); // The pool.
    Drops now = new Drops(CheckedReads.unsigned(sample, 4), timeMillis);
    Drops before = isCopy ? null : drops.put(source, now);
    if (before != null && now.count() > before.count()) {
      long dropped = now.count() - before.count();
      sink.missing(
          new Gap(Table.FLOWS, before.timeMillis(), timeMillis, GapCause.NOT_CAPTURED, dropped));
    }
    CheckedReads.skip(sample, expanded ? 16 : 8); // The two interfaces.

    Sample about = new Sample(timeMillis, rate == 0 ? null : rate);
    Optional<Flow> fromHeader = Optional.empty();
    Optional<Flow> fromSummary = Optional.empty();
    for (long left = CheckedReads.unsigned(sample, 4); left > 0; left--) {
      int kind = word(sample);
      ByteBuffer record = opaque(sample);
      if (kind == SAMPLED_HEADER) {
        fromHeader = sampledHeader(record, about);
      } else if (kind == SAMPLED_IPV4 || kind == SAMPLED_IPV6) {
        fromSummary = Optional.of(summary(record, kind == SAMPLED_IPV4 ? 4 : 16, about));
      }
    }
    return fromHeader.isPresent() ? fromHeader : fromSummary;
  }

  private static Optional<Flow> sampledHeader(ByteBuffer record, Sample about) {
    int protocol = word(record);
    long frameBytes = CheckedReads.unsigned(record, 4);
    CheckedReads.skip(record, 4); // The number of bytes that were stripped.
    ByteBuffer header = CheckedReads.take(record, word(record));
    Optional<IpPacket> packet =
        switch (protocol) {
          case HEADER_ETHERNET -> IpPacket.ofEthernet(header);
          case HEADER_IPV4, HEADER_IPV6 -> IpPacket.ofIp(header);
          default -> Optional.empty();
        };
    // A host that leaves segmentation to its network card may leave the IP length at zero.
    return packet.map(
        ip ->
            about.row(
                ip.source(),
                ip.destination(),
                ip.sourcePort(),
                ip.destinationPort(),
                ip.protocol(),
                ip.length() == 0 ? frameBytes : ip.length(),
                ip.tcpFlags()));
  }

  /** Reads a record in which the switch has already decoded the packet's headers. */
  private static Flow summary(ByteBuffer record, int addressBytes, Sample about) {
    long bytes = CheckedReads.unsigned(record, 4);
    int protocol = word(record);
    IpAddress source = CheckedReads.address(record, addressBytes);
    IpAddress destination = CheckedReads.address(record, addressBytes);
    int sourcePort = word(record);
    int destinationPort = word(record);
    int flags = word(record);
    return about.row(
        source,
        destination,
        Protocols.hasPorts(protocol) ? sourcePort : null,
        Protocols.hasPorts(protocol) ? destinationPort : null,
        protocol,
        bytes,
        protocol == Protocols.TCP ? flags : null);
  }

  private static int word(ByteBuffer from) {
    return (int) CheckedReads.unsigned(from, 4);
  }

  /** Reads a length and that many bytes, and skips their padding to a multiple of four. */
  private static ByteBuffer opaque(ByteBuffer from) {
    ByteBuffer content = CheckedReads.take(from, word(from));
    CheckedReads.skip(from, Math.min(-content.limit() & 3, from.remaining()));
    return content;
  }

  /** What a sample says apart from its packet. */
  private record Sample(long timeMillis, @Nullable Integer rate) {
    Flow row(
        IpAddress source,
        IpAddress destination,
        @Nullable Integer sourcePort,
        @Nullable Integer destinationPort,
        int protocol,
        long bytes,
        @Nullable Integer flags) {
      return new Flow(
          timeMillis,
          null,
          source,
          destination,
          sourcePort,
          destinationPort,
          protocol,
          1,
          bytes,
          flags,
          null,
          TcpFlags.replyOfPacket(flags),
          rate);
    }
  }
}
