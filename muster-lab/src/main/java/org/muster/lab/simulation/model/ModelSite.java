package org.muster.lab.simulation.model;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.checks.PlanVersion;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Query;
import org.muster.protocol.recovery.OwnBatches;
import org.muster.testkit.world.World;

/**
 * One site's logs and processor. It ingests on a schedule, so that asking it twice can give two
 * snapshots. It outlasts the site's processes, and its disks.
 */
public final class ModelSite implements OwnBatches {
  private static final int BATCH_GAP_MILLIS = 700;

  /** For so long, the real engine may leave out a batch that the witnesses have yet to note. */
  private static final int REAL_LAG_MILLIS = 1_000;

  private static final int AVERAGED_JOBS = 128;
  private static final int HANG_MILLIS = 86_400_000;

  /** What a flood adds to a site's scans, in median sites, as measured. */
  private static final double FLOOD_SCANS = 9;

  private final String site;
  private final double size;
  private final double scale;
  private final double cores;
  private final LongSupplier clock;
  private Catalogue catalogue = Catalogue.BUILT_IN;
  private int batchGapMillis = BATCH_GAP_MILLIS;
  private int lagMillis;
  private long lastRead;
  private MissingSite.@Nullable Reason absence;
  private PlanVersion planVersion = PlanVersion.CURRENT;
  private Machine machine = Machine.UNSHARED;
  private long computingUntil;
  private double meanSlowdown = 1;
  private boolean flooded;
  private long scanDelayMillis;
  private boolean failing;
  private long delayMillis;
  private long slowUntil;
  private double timesSlower;
  private int paddedBytes;
  private double busyMillis;
  private long rowsRehashed;

  /**
   * @param size against the pact's median site
   * @param scale of the whole pact's data; 1 is the attack load's
   * @param clock the world's time
   */
  public ModelSite(String site, double size, double scale, double cores, LongSupplier clock) {
    this.site = site;
    this.size = size * scale;
    this.scale = scale;
    this.cores = cores;
    this.clock = clock;
  }

  /**
   * Has it answer a table's questions, commit a batch so often, and read snapshots as the real
   * engine does. Call it before the site starts.
   */
  public void actAsInTheBenchmark(Catalogue questions, int commitMillis) {
    catalogue = questions;
    batchGapMillis = commitMillis;
    lagMillis = REAL_LAG_MILLIS;
  }

  ModelPlan planOf(Query query) {
    return catalogue.planOf(query);
  }

  /** Its engine takes work from now on, and finishes none. */
  public void hang() {
    delayEachJob(HANG_MILLIS);
  }

  public void delayEachScan(long millis) {
    scanDelayMillis = millis;
  }

  long scanDelayMillis() {
    return scanDelayMillis;
  }

  public void delayEachJob(long millis) {
    delayMillis = millis;
  }

  /** As a new process is, while it loads its rows and compiles. */
  public void slowDownFor(long millis, double times) {
    slowUntil = clock.getAsLong() + millis;
    timesSlower = times;
  }

  /** Has its batches take up to so many real bytes, so that small limits chunk and spill them. */
  public void padBatchesTo(int bytes) {
    paddedBytes = bytes;
  }

  int paddedBytes() {
    return paddedBytes;
  }

  public long sequenceAt(long worldMillis) {
    return (worldMillis + phaseMillis()) / batchGapMillis;
  }

  /** The oldest batch that may end the snapshot of a question that is asked at that time. */
  public long leastSequenceAt(long worldMillis) {
    return sequenceAt(worldMillis - lagMillis);
  }

  /** The snapshot for a contribution that must hold at least that batch. */
  CoveredSite read(long leastSequence) {
    long now = clock.getAsLong();
    lastRead = Math.clamp(leastSequence, Math.max(lastRead, leastSequenceAt(now)), sequenceAt(now));
    return snapshot(lastRead);
  }

  private int phaseMillis() {
    return Math.floorMod(site.hashCode() * 7919, batchGapMillis);
  }

  public CoveredSite snapshot(long sequence) {
    byte[] id =
        Hashing.murmur3_128((int) sequence).hashString(site, StandardCharsets.UTF_8).asBytes();
    return CoveredSite.newBuilder()
        .setSite(site)
        .setSnapshot(ByteString.copyFrom(id))
        .setSequence(sequence)
        .setNewestRecordMillis(World.EPOCH_MILLIS + sequence * batchGapMillis - phaseMillis())
        .build();
  }

  @Override
  public Mark newest() {
    CoveredSite head = head();
    return new Mark(head.getSequence(), head.getSnapshot());
  }

  @Override
  public boolean contradicts(Mark earlier) {
    return !earlier.chain().equals(snapshot(earlier.sequence()).getSnapshot());
  }

  /** Has the site stay out of queries for this reason, or with null take part again. */
  public void setAbsence(MissingSite.@Nullable Reason absence) {
    this.absence = absence;
  }

  /** A failing peer can neither contribute nor compute on others' rows, but still talks. */
  public void setFailing(boolean failing) {
    this.failing = failing;
  }

  /** Call it before the site starts. */
  public void runOlderPlanVersion() {
    planVersion = PlanVersion.OLDEST;
  }

  /** Whether this site computes just what the asker means by a question of this shape. */
  public boolean agreesWith(ModelSite asker, ModelQuestion shape) {
    return shape != Shape.CHANGED_OPERATOR || planVersion.equals(asker.planVersion);
  }

  PlanVersion planVersion() {
    return planVersion;
  }

  double size() {
    return size;
  }

  public void flood() {
    flooded = true;
  }

  double scannedSize() {
    return size + (flooded ? FLOOD_SCANS * scale : 0);
  }

  public boolean isFlooded() {
    return flooded;
  }

  void moveTo(Machine shared) {
    machine = shared;
  }

  /** Starts a job of this length, and says how long it takes on the site's machine just now. */
  long occupy(double millis) {
    long stretched = Math.round(millis * machine.slowdown());
    meanSlowdown += (machine.slowdown() - meanSlowdown) / AVERAGED_JOBS;
    computingUntil = clock.getAsLong() + stretched;
    return stretched;
  }

  int slowdownPercent() {
    return (int) (100 * (meanSlowdown - 1));
  }

  void vacate() {
    computingUntil = 0;
  }

  boolean isComputing() {
    return clock.getAsLong() < computingUntil;
  }

  double scale() {
    return scale;
  }

  /** Of one whole core, for all the work that was asked of it. */
  public double busyMillis() {
    return busyMillis;
  }

  /** How many rows it has taken in as a reducer of stage 1. */
  public long rowsRehashed() {
    return rowsRehashed;
  }

  private CoveredSite head() {
    return snapshot(sequenceAt(clock.getAsLong()));
  }

  Optional<MissingSite.Reason> absence() {
    return failing ? Optional.of(MissingSite.Reason.FAILED) : Optional.ofNullable(absence);
  }

  boolean isFailing() {
    return failing;
  }

  /** Counts the work, and says how long it takes here. */
  double charge(double coreMillis) {
    busyMillis += coreMillis;
    return delayMillis + coreMillis * (clock.getAsLong() < slowUntil ? timesSlower : 1) / cores;
  }

  void countRehashed(long rows) {
    rowsRehashed += rows;
  }
}
