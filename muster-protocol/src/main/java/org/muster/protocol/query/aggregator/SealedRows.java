package org.muster.protocol.query.aggregator;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.muster.core.attestation.Claim;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.core.query.Layout;
import org.muster.core.query.Receipt;
import org.muster.core.roster.Member;
import org.muster.protocol.health.PeerHealth;
import org.muster.protocol.query.exchange.BlockStore;
import org.muster.protocol.query.role.Exhibits;
import org.muster.protocol.query.role.Job;
import org.muster.protocol.query.role.Output;
import org.muster.protocol.query.role.StepWork;
import org.muster.protocol.query.root.Layouts;
import org.muster.protocol.query.wire.Assignment;
import org.muster.protocol.query.wire.Destination;
import org.muster.protocol.query.wire.Exhibit;
import org.muster.protocol.query.wire.Seal;
import org.muster.protocol.query.wire.Step;
import org.muster.protocol.scheduling.Patience;

/** One seal at its aggregator: the merged rows, and their partitions once there is a layout. */
final class SealedRows {
  private final Job job;
  private final String root;
  private final BlockStore store;
  private final ByteString evidence;
  private final Exhibits exhibits;
  private final List<Receipt> receipts;
  private final List<BlockStore.Name> contributions;
  private Seal seal;
  private @Nullable Layout wanted;
  private @Nullable Output output;

  /** Whether the sites' signatures are kept. Until then, the seal is neither shown nor signed. */
  private boolean hasReceipts;

  /** Whether the root has been told of it, or is about to be. It is never taken back. */
  private boolean published;

  SealedRows(
      Job job,
      String root,
      BlockStore store,
      Exhibits exhibits,
      List<Receipt> receipts,
      List<BlockStore.Name> contributions,
      Bundle merged) {
    this.exhibits = exhibits;
    this.receipts = receipts;
    this.contributions = contributions;
    this.job = job;
    this.root = root;
    this.store = store;
    this.evidence = Claim.evidenceOf(receipts);
    Seal.Builder made = Seal.newBuilder().setId(job.context().loop().random().nextLong());
    receipts.forEach(receipt -> made.addCovered(receipt.getSnapshot()));
    this.seal = made.setSizes(sizesOf(merged)).build();
    store.add(job.context().self(), seal.getId(), merged);
    job.context().attestations().keep(job.query(), receipts, this::receiptsKept);
    if (!hasReceipts) {
      long limit = Patience.forLoggingMillis(job.query());
      job.own(job.context().loop().schedule(limit, () -> receiptsKept(hasReceipts)));
    }
  }

  private void receiptsKept(boolean areKept) {
    hasReceipts = areKept;
    if (areKept) {
      job.reviewSoon();
    } else {
      job.resign("It cannot log the signatures behind its seal.");
    }
  }

  Seal seal() {
    return seal;
  }

  boolean isPublished() {
    return published;
  }

  /** Partitions the rows and pushes them, as far as the assignment allows and that is not done. */
  void advance(Assignment assignment) {
    Layout layout = assignment.getLayout();
    Output dealt = seal.getLayout().equals(layout) ? output : null;
    if (!hasReceipts || (dealt != null && dealt.hasGoneTo(assignment.getReducersList()))) {
      return;
    }
    if (!assignment.hasLayout() || !accepts(assignment)) {
      // The root needs the sizes in order to choose the layout.
      published = true;
    } else if (dealt != null) {
      dealt.pushTo(assignment.getReducersList());
    } else if (!Objects.equals(layout, wanted) && store.has(job.context().self(), seal.getId())) {
      wanted = layout;
      Bundle merged = store.get(job.context().self(), seal.getId());
      var _ =
          job.<List<Bundle>>compute(
              done -> new StepWork(job.context(), job.query(), layout).deal(merged, done),
              blocks -> holdAndSign(layout, merged, blocks));
    }
  }

  private boolean accepts(Assignment assignment) {
    List<String> reducers = Lists.transform(assignment.getReducersList(), Destination::getSite);
    return Layouts.spreadsFairly(job.query(), seal.getSizes(), reducers, this::availableReducers);
  }

  private long availableReducers() {
    PeerHealth health = job.context().health();
    return job.context().addressed(job.query()).stream()
        .map(Member::site)
        .filter(site -> health.isReachable(site) && !site.equals(job.query().getAskingSite()))
        .count();
  }

  boolean isDelivered(Assignment assignment) {
    return output != null
        && seal.getLayout().equals(assignment.getLayout())
        && output.isDeliveredTo(assignment.getReducersList());
  }

  private void holdAndSign(Layout layout, Bundle merged, List<Bundle> blocks) {
    var _ =
        job.<List<Bundle>>compute(
            held -> job.context().transfers().holdDealt(job.query(), merged, blocks, held),
            held -> sign(layout, held));
  }

  private void sign(Layout layout, List<Bundle> blocks) {
    job.digest(
        blocks,
        digests -> {
          if (Objects.equals(layout, wanted)) {
            output = new Output(job, root, seal.getId(), blocks);
            Step step =
                job.context()
                    .attestations()
                    .sealStep(
                        job.query(),
                        seal.getCoveredList(),
                        evidence,
                        layout,
                        output.digests(digests));
            seal = seal.toBuilder().setLayout(layout).setStep(step).build();
            var exhibit =
                Exhibit.newBuilder().setStep(step).setLayout(layout).setName(seal.getId());
            receipts.forEach(receipt -> exhibit.addInputsBuilder().setReceipt(receipt));
            var _ = exhibits.add(exhibit.build(), contributions, blocks);
            published = true;
          }
        });
  }

  /** One batch without data for each exchange. */
  private static Bundle sizesOf(Bundle merged) {
    Map<Integer, Batch.Builder> sizes = new TreeMap<>();
    for (Batch batch : merged.getBatchesList()) {
      Batch.Builder size =
          sizes.computeIfAbsent(
              batch.getExchange(), number -> Batch.newBuilder().setExchange(number));
      size.setRows(size.getRows() + batch.getRows())
          .setDataBytes(size.getDataBytes() + batch.getData().size())
          .addAllHeavyKeys(batch.getHeavyKeysList());
    }
    Bundle.Builder bundle = Bundle.newBuilder();
    sizes.values().forEach(bundle::addBatches);
    return bundle.build();
  }
}
