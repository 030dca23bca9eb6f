package org.muster.protocol.dataflow.aggregator;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.muster.protocol.dataflow.role.BackupReducers;
import org.muster.protocol.dataflow.wire.Round;
import org.muster.protocol.dataflow.wire.SliceReply;
import org.muster.protocol.dataflow.wire.SliceRequest;
import org.muster.protocol.overlay.Responder;

/**
 * Who may fetch which slice from one aggregator: only the reducer that the root has named for that
 * partition, in a round that the root itself has sent here. A reducer's request can overtake the
 * root's, so one that no round allows is held until a round does.
 */
final class SliceAccess {
  private static final int MOST_ROUNDS = 256;
  private static final int MOST_WAITING_EACH = 64;

  private record Waiting(SliceRequest request, Runnable serve) {}

  private final Map<Integer, Round> rounds = new HashMap<>();
  private final ListMultimap<String, Waiting> waitingByCaller = LinkedListMultimap.create();

  void rootHasStarted(Round round) {
    if (rounds.size() < MOST_ROUNDS && rounds.putIfAbsent(round.getNumber(), round) == null) {
      List<Waiting> allowed = new ArrayList<>();
      waitingByCaller
          .entries()
          .removeIf(
              entry ->
                  allows(round, entry.getKey(), entry.getValue().request())
                      && allowed.add(entry.getValue()));
      allowed.forEach(waiting -> waiting.serve().run());
    }
  }

  void whenAllowed(SliceRequest request, Responder<SliceReply> responder, Runnable serve) {
    String caller = responder.caller();
    if (rounds.values().stream().anyMatch(round -> allows(round, caller, request))) {
      serve.run();
    } else if (waitingByCaller.get(caller).size() >= MOST_WAITING_EACH) {
      responder.putOff();
    } else {
      Waiting waiting = new Waiting(request, serve);
      waitingByCaller.put(caller, waiting);
      responder.onAbandoned(() -> waitingByCaller.remove(caller, waiting));
    }
  }

  private static boolean allows(Round round, String caller, SliceRequest request) {
    int partition = request.getPartition();
    if (partition >= round.getSourcesCount()
        || !round.getLayout().equals(request.getLayout())
        || (request.getStage() != 0 && request.getRound() != round.getNumber())
        || round.getSourcesList().stream()
            .noneMatch(source -> source.getSeal().equals(request.getSeal()))) {
      return false;
    }
    // A backup fetches beforehand the one slice that the next reducer makes for itself.
    boolean isForBackup =
        round.getBackups()
            && request.getStage() == 0
            && BackupReducers.cover(round.getLayout(), partition)
            && round.getSources(partition).getSeal().equals(request.getSeal());
    return round
            .getSources(BackupReducers.reducerOf(round, partition))
            .getAggregator()
            .equals(caller)
        || (isForBackup && round.getSources(partition - 1).getAggregator().equals(caller));
  }
}
