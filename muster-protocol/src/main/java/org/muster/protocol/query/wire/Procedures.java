package org.muster.protocol.query.wire;

import com.google.protobuf.Empty;
import org.muster.core.query.Dispute;
import org.muster.core.query.Outcome;
import org.muster.core.query.Progress;
import org.muster.protocol.overlay.Procedure;
import org.muster.protocol.overlay.RenewalPolicy;

/** The namespaces of a query's items, in the order in which they are put. */
public final class Procedures {
  public static final Procedure<RunRequest, Outcome> RUN =
      new Procedure<>("run", RunRequest.parser(), Outcome.parser(), RenewalPolicy.CLOSE);

  public static final Procedure<AggregateRequest, AggregateReport> AGGREGATE =
      new Procedure<>(
          "aggregate", AggregateRequest.parser(), AggregateReport.parser(), RenewalPolicy.CLOSE);

  public static final Procedure<ContributeRequest, ContributeReply> CONTRIBUTE =
      new Procedure<>(
          "contribute",
          ContributeRequest.parser(),
          ContributeReply.parser(),
          RenewalPolicy.ONE_OF_MANY);

  public static final Procedure<DeltaGroup, DeltaGroupReply> DELTAS =
      new Procedure<>(
          "deltas", DeltaGroup.parser(), DeltaGroupReply.parser(), RenewalPolicy.NORMAL);

  public static final Procedure<ReduceRequest, ReduceReport> REDUCE =
      new Procedure<>("reduce", ReduceRequest.parser(), ReduceReport.parser(), RenewalPolicy.CLOSE);

  public static final Procedure<CheckRequest, CheckReport> CHECK =
      new Procedure<>("check", CheckRequest.parser(), CheckReport.parser(), RenewalPolicy.CLOSE);

  public static final Procedure<Exhibit, ExhibitReply> EXHIBIT =
      new Procedure<>("exhibit", Exhibit.parser(), ExhibitReply.parser(), RenewalPolicy.CLOSE);

  public static final Procedure<FurtherReader, Empty> READER =
      new Procedure<>("reader", FurtherReader.parser(), Empty.parser(), RenewalPolicy.PATIENT);

  public static final Procedure<Dispute, Empty> DISPUTE =
      new Procedure<>("dispute", Dispute.parser(), Empty.parser(), RenewalPolicy.PATIENT);

  public static final Procedure<Chunk, Empty> CHUNK =
      new Procedure<>("chunk", Chunk.parser(), Empty.parser(), RenewalPolicy.NORMAL);

  public static final Procedure<ProgressRequest, Progress> PROGRESS =
      new Procedure<>(
          "progress", ProgressRequest.parser(), Progress.parser(), RenewalPolicy.PATIENT);

  public static final Procedure<ListPartRequest, ListPart> LIST_PART =
      new Procedure<>(
          "list-part", ListPartRequest.parser(), ListPart.parser(), RenewalPolicy.NORMAL);

  private Procedures() {}
}
