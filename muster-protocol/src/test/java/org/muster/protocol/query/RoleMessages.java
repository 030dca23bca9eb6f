package org.muster.protocol.query;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.MissingSite;
import org.muster.core.transport.Frame;
import org.muster.protocol.query.wire.AggregateReport;
import org.muster.protocol.query.wire.AggregateRequest;
import org.muster.protocol.query.wire.CheckReport;
import org.muster.protocol.query.wire.CheckRequest;
import org.muster.protocol.query.wire.Chunk;
import org.muster.protocol.query.wire.ContributeReply;
import org.muster.protocol.query.wire.ContributeRequest;
import org.muster.protocol.query.wire.Destination;
import org.muster.protocol.query.wire.Exhibit;
import org.muster.protocol.query.wire.ReduceReport;
import org.muster.protocol.query.wire.ReduceRequest;
import org.muster.protocol.query.wire.Round;
import org.muster.protocol.query.wire.Step;

/**
 * Puts the frames between a query's roles into words. It has none for probes and acknowledgements.
 */
final class RoleMessages {
  private final Map<Long, String> proceduresByCall = new HashMap<>();

  /** An exhibit stands for the rows that are pushed beside it. */
  private final Set<Long> checkersStores = new HashSet<>();

  static String missing(List<MissingSite> sites) {
    return sites.stream()
        .map(site -> ", " + site.getSite() + " is " + Ascii.toLowerCase(site.getReason().name()))
        .collect(joining());
  }

  Optional<String> describe(Frame frame) {
    try {
      String words =
          switch (frame.getKindCase()) {
            case REQUEST -> request(frame.getRequest());
            case REPLY -> reply(frame.getReply());
            default -> "";
          };
      return Optional.of(words).filter(text -> !text.isEmpty());
    } catch (InvalidProtocolBufferException malformed) {
      throw new UncheckedIOException(malformed);
    }
  }

  private String request(Frame.Request request) throws InvalidProtocolBufferException {
    proceduresByCall.put(request.getCall(), request.getProcedure());
    ByteString body = request.getBody();
    return switch (request.getProcedure()) {
      case "aggregate" -> instruction(AggregateRequest.parseFrom(body));
      case "contribute" -> ContributeRequest.parseFrom(body).getCredit() ? "credit" : "contribute";
      case "reduce" -> instruction(ReduceRequest.parseFrom(body));
      case "check" -> {
        CheckRequest check = CheckRequest.parseFrom(body);
        checkersStores.add(check.getStore());
        yield "check " + check.getHolder();
      }
      case "exhibit" -> {
        Exhibit exhibit = Exhibit.parseFrom(body);
        checkersStores.add(exhibit.getStore());
        yield (exhibit.getPreview() ? "preview" : "exhibit")
            + " stage "
            + exhibit.getStep().getAttestation().getStage();
      }
      case "chunk" -> {
        Chunk chunk = Chunk.parseFrom(body);
        if (checkersStores.contains(chunk.getStore())) {
          yield "";
        }
        yield chunk.getCount() == 1
            ? "block " + NameEngine.lettersOf(List.of(chunk.getRows()))
            : "chunk %d of %d".formatted(chunk.getIndex() + 1, chunk.getCount());
      }
      default -> "";
    };
  }

  private String reply(Frame.Reply reply) throws InvalidProtocolBufferException {
    ByteString body = reply.getBody();
    return switch (proceduresByCall.getOrDefault(reply.getCall(), "")) {
      case "aggregate" -> report(AggregateReport.parseFrom(body));
      case "contribute" ->
          ContributeReply.parseFrom(body).getOfferedBytes() > 0 ? "offer" : "contribution";
      case "reduce" -> report(ReduceReport.parseFrom(body));
      case "check" ->
          CheckReport.parseFrom(body).getVerdictsList().stream()
              .map(verdict -> Ascii.toLowerCase(verdict.getFinding().name()))
              .collect(joining(", "));
      default -> "";
    };
  }

  private static String instruction(AggregateRequest request) {
    String reducers =
        request.getAssignment().getReducersList().stream()
            .map(Destination::getSite)
            .collect(joining(" and "));
    return "aggregate group %d of %d"
            .formatted(request.getGroup().getPrefix() + 1, 1 << request.getGroup().getBits())
        + (reducers.isEmpty() ? "" : ", push to " + reducers);
  }

  private static String instruction(ReduceRequest request) {
    Round round = request.getRound();
    String sources =
        round.getSourcesList().stream().map(Round.Source::getAggregator).collect(joining(", "));
    return "reduce partition "
        + request.getPartition()
        + (round.getNumber() == 0
            ? ""
            : ", round " + round.getNumber() + " with seals from " + sources);
  }

  private static String report(ReduceReport report) {
    if (report.hasEnding()) {
      return "gives up its role";
    }
    if (report.getAwaitedCount() > 0) {
      return "round %d awaits %s"
          .formatted(report.getRound(), String.join(", ", report.getAwaitedList()));
    }
    Step last = report.getStepsList().getLast();
    return "stage %d of round %d is %s"
        .formatted(
            last.getAttestation().getStage(),
            last.getRound(),
            report.getProgress() % 2 == 0 ? "delivered" : "computed");
  }

  private static String report(AggregateReport report) {
    if (report.getSplitBits() > 0) {
      return "split my group in " + (1 << report.getSplitBits());
    }
    List<String> parts = new ArrayList<>();
    report
        .getSealsList()
        .forEach(
            seal ->
                parts.add(
                    "seal "
                        + seal.getCoveredList().stream()
                            .map(CoveredSite::getSite)
                            .sorted()
                            .collect(joining())));
    if (report.getComplete()) {
      parts.add("complete");
    }
    if (report.getDelivered() > 0) {
      parts.add("delivered");
    }
    return String.join(", ", parts) + missing(report.getMissingList());
  }
}
