package org.muster.ingest.sflow;

import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.function.Consumer;
import org.muster.ingest.SequenceLoss;
import org.muster.ingest.packets.SequenceGaps;
import org.muster.ingest.packets.SequenceGaps.Message;

/**
 * Sorts agents' datagrams into runs of sequence numbers. Probes on one host may share an ID, and
 * then only their ports differ. But one agent's port may change too.
 */
final class AgentRuns {
  static final int MOST_AGENTS = 10_000;

  /** Uptimes may be in whole seconds, and datagrams take a while. */
  private static final long JITTER_MILLIS = 2_000;

  /**
   * @param id the agent's address and the sub-agent's number
   */
  record Agent(String sender, ByteString id) {}

  private record Socket(Agent agent, int port) {}

  private final Consumer<SequenceLoss> gaps;
  private final Map<Socket, SequenceGaps> runs = bounded();
  private final Map<Agent, Socket> latest = bounded();

  AgentRuns(Consumer<SequenceLoss> gaps) {
    this.gaps = gaps;
  }

  private static <K, V> Map<K, V> bounded() {
    return CacheBuilder.newBuilder()
        .concurrencyLevel(1)
        .maximumSize(MOST_AGENTS)
        .<K, V>build()
        .asMap();
  }

  /** Notes a datagram, and returns its run. */
  SequenceGaps add(Agent agent, int port, Message datagram) {
    Socket socket = new Socket(agent, port);
    Socket before = latest.put(agent, socket);
    SequenceGaps run = runs.get(socket);
    SequenceGaps other = run != null || before == null ? null : runs.get(before);
    if (other != null && goesOn(other, datagram)) {
      run = runs.remove(before);
    }
    if (run == null) {
      run =
          other != null && bootOf(datagram) >= other.last().timeMillis() - JITTER_MILLIS
              ? other.restartAt(datagram, datagram.timeMillis())
              : new SequenceGaps(agent.sender(), datagram, false, gaps);
    } else if (run.isRestart(datagram)) {
      run = run.restartAt(datagram, datagram.timeMillis());
    } else {
      run.add(datagram, datagram.timeMillis());
    }
    runs.put(socket, run);
    return run;
  }

  private static boolean goesOn(SequenceGaps run, Message datagram) {
    Message last = run.last();
    // Uptimes wrap.
    long moved = (int) (bootOf(datagram) - bootOf(last));
    return run.isNext(datagram)
        || run.awaits(datagram)
        || (datagram.first() - last.first() > 0 && Math.abs(moved) <= JITTER_MILLIS);
  }

  private static long bootOf(Message datagram) {
    return datagram.timeMillis() - datagram.clockMillis();
  }

  /** Reports the datagrams that were missed before this time, and have not come since. */
  void giveUpBefore(long millis) {
    runs.values().forEach(run -> run.giveUpBefore(millis));
  }
}
