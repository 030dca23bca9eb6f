package org.muster.lab.simulation.pact;

import com.google.common.collect.ImmutableSet;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.muster.core.transport.Frame;
import org.muster.testkit.world.Network;

/** Watches the network, and names each frame by what it is for, such as "contribute reply". */
public final class FramePurposes implements Network.Observer {
  /** Hears of each frame just before its receiver does. */
  public interface Listener {
    void delivering(String from, String to, String purpose, Frame frame);
  }

  private static final ImmutableSet<String> PROCEDURES_OF_A_QUERY =
      ImmutableSet.of(
          "seat",
          "run",
          "aggregate",
          "contribute",
          "reduce",
          "check",
          "exhibit",
          "chunk",
          "place",
          "keep");

  private final Listener listener;
  private final Map<Long, String> proceduresByCall = new HashMap<>();

  public FramePurposes(Listener listener) {
    this.listener = listener;
  }

  public static boolean belongsToAQuery(String purpose) {
    return PROCEDURES_OF_A_QUERY.contains(purpose.replaceAll(" (reply|report|update)$", ""));
  }

  @Override
  public void delivering(String from, String to, Frame frame) {
    listener.delivering(from, to, purposeOf(frame), frame);
  }

  private String purposeOf(Frame frame) {
    return switch (frame.getKindCase()) {
      case REQUEST -> {
        proceduresByCall.put(frame.getRequest().getCall(), frame.getRequest().getProcedure());
        boolean isUpdate = frame.getRequest().getVersion() > 0 && !frame.getRequest().getOpens();
        yield frame.getRequest().getProcedure() + (isUpdate ? " update" : "");
      }
      case REPLY ->
          frame.getReply().getReport() == 0
              ? close(frame.getReply().getCall()) + " reply"
              : proceduresByCall.getOrDefault(frame.getReply().getCall(), "late") + " report";
      case CANCEL -> close(frame.getCancel()) + " cancel";
      case PROBE, PROBE_REPLY -> "probe";
      case TO_RELAY, FROM_RELAY -> "relayed";
      default -> frame.getKindCase().name().toLowerCase(Locale.ROOT);
    };
  }

  private String close(long call) {
    String procedure = proceduresByCall.remove(call);
    return procedure == null ? "late" : procedure;
  }
}
