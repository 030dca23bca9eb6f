package org.muster.ingest.netflow;

import org.muster.core.plan.Table;
import org.muster.core.schema.Flow;
import org.muster.ingest.RecordSink;
import org.muster.ingest.Setting;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;

/** What is taken for true of a flow, though neither its exporter nor a setting says so. */
enum Assumption {
  NO_RATE(Setting.SAMPLING, GapCause.ASSUMED_RATE),
  RATE_OF_ANOTHER_PORT(Setting.ONE_DEVICE, GapCause.ASSUMED_RATE),
  ENDED_AT_EXPORT(Setting.TIMES, GapCause.ASSUMED_TIME),
  BOOT_OF_ANOTHER_PORT(Setting.ONE_DEVICE, GapCause.ASSUMED_TIME);

  private final Setting setting;
  private final GapCause cause;

  Assumption(Setting setting, GapCause cause) {
    this.setting = setting;
    this.cause = cause;
  }

  /** Names the setting that would settle it, and gives the doubt that goes with the flow. */
  void state(Header header, Flow flow, RecordSink sink) {
    sink.lacks(header.exporter().sender(), setting);
    long start = flow.timeMillis();
    sink.remark(
        cause == GapCause.ASSUMED_RATE
            ? new Gap(Table.FLOWS, start, start, cause, null)
            : new Gap(null, start, header.exportMillis(), cause, null)
                .reachingBack(Gap.LONGEST_LAG.toMillis()));
  }
}
