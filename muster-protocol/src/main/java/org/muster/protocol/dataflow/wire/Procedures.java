package org.muster.protocol.dataflow.wire;

import com.google.protobuf.Empty;
import org.muster.core.query.Outcome;
import org.muster.core.query.Progress;
import org.muster.protocol.overlay.Procedure;
import org.muster.protocol.overlay.RenewalPolicy;

/** The calls between a query's roles, in the order in which they are made. */
public final class Procedures {
  public static final Procedure<RunRequest, Outcome> RUN =
      new Procedure<>("run", RunRequest.parser(), Outcome.parser(), RenewalPolicy.CLOSE);

  public static final Procedure<CollectRequest, CollectReply> COLLECT =
      new Procedure<>(
              "collect", CollectRequest.parser(), CollectReply.parser(), RenewalPolicy.CLOSE)
          .inAHurry();

  public static final Procedure<ContributeRequest, ContributeReply> CONTRIBUTE =
      new Procedure<>(
          "contribute", ContributeRequest.parser(), ContributeReply.parser(), RenewalPolicy.NORMAL);

  public static final Procedure<Convoy, Backlog> CARRY =
      new Procedure<>("carry", Convoy.parser(), Backlog.parser(), RenewalPolicy.NORMAL);

  public static final Procedure<ReduceRequest, ReduceReply> REDUCE =
      new Procedure<>("reduce", ReduceRequest.parser(), ReduceReply.parser(), RenewalPolicy.PATIENT)
          .inAHurry();

  /** Tells an aggregator that runs no partition who may fetch its slices. */
  public static final Procedure<ReduceRequest, Empty> ROUND =
      new Procedure<>("round", ReduceRequest.parser(), Empty.parser(), RenewalPolicy.PATIENT)
          .inAHurry();

  public static final Procedure<SliceRequest, SliceReply> SLICE =
      new Procedure<>("slice", SliceRequest.parser(), SliceReply.parser(), RenewalPolicy.PATIENT)
          .inAHurry();

  public static final Procedure<ProgressRequest, Progress> PROGRESS =
      new Procedure<>(
          "progress", ProgressRequest.parser(), Progress.parser(), RenewalPolicy.PATIENT);

  /** Only ever a notice. */
  public static final Procedure<Backlog, Empty> BUSY =
      new Procedure<>("busy", Backlog.parser(), Empty.parser(), RenewalPolicy.PATIENT);

  /** Only ever a notice. */
  public static final Procedure<Promise, Empty> PROMISE =
      new Procedure<>("promise", Promise.parser(), Empty.parser(), RenewalPolicy.PATIENT)
          .inAHurry();

  /** Only ever a notice. */
  public static final Procedure<Ended, Empty> ENDED =
      new Procedure<>("ended", Ended.parser(), Empty.parser(), RenewalPolicy.PATIENT);

  private Procedures() {}
}
