package org.muster.protocol.dataflow.rules;

import com.google.protobuf.Empty;
import org.muster.core.query.Outcome;
import org.muster.core.query.Progress;
import org.muster.protocol.dataflow.wire.Backlog;
import org.muster.protocol.dataflow.wire.CollectReply;
import org.muster.protocol.dataflow.wire.CollectRequest;
import org.muster.protocol.dataflow.wire.ContributeReply;
import org.muster.protocol.dataflow.wire.ContributeRequest;
import org.muster.protocol.dataflow.wire.Convoy;
import org.muster.protocol.dataflow.wire.Ended;
import org.muster.protocol.dataflow.wire.ProgressRequest;
import org.muster.protocol.dataflow.wire.Promise;
import org.muster.protocol.dataflow.wire.ReduceReply;
import org.muster.protocol.dataflow.wire.ReduceRequest;
import org.muster.protocol.dataflow.wire.RunRequest;
import org.muster.protocol.dataflow.wire.SliceReply;
import org.muster.protocol.dataflow.wire.SliceRequest;
import org.muster.protocol.overlay.Procedure;
import org.muster.protocol.overlay.Vigilance;

/** The calls between a query's roles, in the order in which they are made. */
public final class Procedures {
  public static final Procedure<RunRequest, Outcome> RUN =
      new Procedure<>("run", RunRequest.parser(), Outcome.parser(), Vigilance.CLOSE);

  public static final Procedure<CollectRequest, CollectReply> COLLECT =
      new Procedure<>("collect", CollectRequest.parser(), CollectReply.parser(), Vigilance.CLOSE)
          .inAHurry();

  public static final Procedure<ContributeRequest, ContributeReply> CONTRIBUTE =
      new Procedure<>(
          "contribute", ContributeRequest.parser(), ContributeReply.parser(), Vigilance.NORMAL);

  public static final Procedure<Convoy, Backlog> CARRY =
      new Procedure<>("carry", Convoy.parser(), Backlog.parser(), Vigilance.NORMAL);

  public static final Procedure<ReduceRequest, ReduceReply> REDUCE =
      new Procedure<>("reduce", ReduceRequest.parser(), ReduceReply.parser(), Vigilance.PATIENT)
          .inAHurry();

  /** Tells an aggregator that runs no partition who may fetch its slices. */
  public static final Procedure<ReduceRequest, Empty> ROUND =
      new Procedure<>("round", ReduceRequest.parser(), Empty.parser(), Vigilance.PATIENT)
          .inAHurry();

  public static final Procedure<SliceRequest, SliceReply> SLICE =
      new Procedure<>("slice", SliceRequest.parser(), SliceReply.parser(), Vigilance.PATIENT)
          .inAHurry();

  public static final Procedure<ProgressRequest, Progress> PROGRESS =
      new Procedure<>("progress", ProgressRequest.parser(), Progress.parser(), Vigilance.PATIENT);

  /** Only ever a notice. */
  public static final Procedure<Backlog, Empty> BUSY =
      new Procedure<>("busy", Backlog.parser(), Empty.parser(), Vigilance.PATIENT);

  /** Only ever a notice. */
  public static final Procedure<Promise, Empty> PROMISE =
      new Procedure<>("promise", Promise.parser(), Empty.parser(), Vigilance.PATIENT).inAHurry();

  /** Only ever a notice. */
  public static final Procedure<Ended, Empty> ENDED =
      new Procedure<>("ended", Ended.parser(), Empty.parser(), Vigilance.PATIENT);

  private Procedures() {}
}
