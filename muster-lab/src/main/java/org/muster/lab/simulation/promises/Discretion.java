package org.muster.lab.simulation.promises;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import org.muster.core.query.Query;
import org.muster.core.transport.Frame;
import org.muster.protocol.query.wire.AggregateRequest;
import org.muster.protocol.query.wire.CheckRequest;
import org.muster.protocol.query.wire.ContributeRequest;
import org.muster.protocol.query.wire.FurtherReader;
import org.muster.protocol.query.wire.ReduceRequest;
import org.muster.protocol.query.wire.RunRequest;
import org.muster.protocol.query.wire.SignedQuery;
import org.muster.testkit.world.Network;

/**
 * Reads every frame, relayed or not, as its receiver could, and checks that a question's text
 * reaches only the sites that it is for.
 */
public final class Discretion implements Network.Observer {
  private static final String NAME = "only the addressed sites";

  @Override
  public void delivering(String from, String to, Frame frame) {
    try {
      Frame inner =
          frame.hasToRelay()
              ? Frame.parseFrom(frame.getToRelay().getFrame())
              : frame.hasFromRelay() ? Frame.parseFrom(frame.getFromRelay().getFrame()) : frame;
      Query query = Query.parseFrom(queryIn(inner.getRequest()).getQuery());
      BrokenPromise.unless(
          !query.getTerms().hasSites() || query.getTerms().getSites().getNamesList().contains(to),
          NAME,
          "%s sent %s to %s, in a frame of the kind %s",
          from,
          query.getSql(),
          to,
          frame.getKindCase());
    } catch (InvalidProtocolBufferException malformed) {
      throw new UncheckedIOException(malformed);
    }
  }

  private static SignedQuery queryIn(Frame.Request request) throws InvalidProtocolBufferException {
    return switch (request.getProcedure()) {
      case "run" -> RunRequest.parseFrom(request.getBody()).getQuery();
      case "aggregate" -> AggregateRequest.parseFrom(request.getBody()).getQuery();
      case "contribute" -> ContributeRequest.parseFrom(request.getBody()).getQuery();
      case "reader" -> FurtherReader.parseFrom(request.getBody()).getQuery();
      case "reduce" -> ReduceRequest.parseFrom(request.getBody()).getQuery();
      case "check" -> CheckRequest.parseFrom(request.getBody()).getQuery();
      default -> SignedQuery.getDefaultInstance();
    };
  }
}
