package org.muster.protocol.answers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.muster.core.query.Attestation;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.Manifest;
import org.muster.core.query.Query;

/** Keeps the figure in docs/durability.md true. The fields have the sizes of a real answer's. */
class AnswerSizeTest {
  private static final int SITES = 3_000;
  private static final int CELLS = 64;
  private static final long NOW_MILLIS = 1_799_125_608_000L;
  private static final long WEEK_MILLIS = 7 * 86_400_000L;

  private final Random random = new Random(1);

  @Test
  void aCopyOfAnAnswerOverThreeThousandSitesTakesWhatTheDocumentsSay() {
    ByteString text = textOf(manifestWithSeals(CELLS));

    var packed =
        AnswerCodec.repack(AnswerCodec.pack(text, 0, 0), 1, 2, (_, rest) -> rest).orElseThrow();

    assertThat(CopyFiles.bytesOnDisk(Copies.of(packed))).isBetween(75_000L, 84_000L);
    assertThat(AnswerCodec.open(packed).endsWith(text.substring(1))).isTrue();
  }

  /** In a surge a cell makes three seals, and a question may rehash its rows twice. */
  @Test
  void aBusyPactsManifestLeavesHalfOfAPushedDraftForItsRows() {
    Manifest.Builder manifest = manifestWithSeals(3 * CELLS);
    manifest.getSealsBuilderList().forEach(this::addCheck);
    for (int step = 0; step <= 2 * CELLS; step++) {
      addCheck(
          manifest.addStepsBuilder().mergeFrom(attestation(step).setInputs(bytes(16)).build()));
    }

    assertThat(AnswerCodec.pack(textOf(manifest), 0, 0).getCiphertext().size())
        .isBetween(250_000, CopyTransfers.MOST_PUSHED_DRAFT_BYTES / 2);
  }

  private void addCheck(Attestation.Builder step) {
    step.setOutputs(bytes(16)).setBasis(bytes(16)).addChecks(attestation(random.nextInt(SITES)));
  }

  private static ByteString textOf(Manifest.Builder manifest) {
    return AnswerJson.write(
        Query.getDefaultInstance(), manifest.build(), ByteString.copyFromUtf8("[[1]]"));
  }

  private Manifest.Builder manifestWithSeals(int seals) {
    Manifest.Builder manifest = Manifest.newBuilder().setRoot(attestation(0));
    for (int site = 0; site < SITES; site++) {
      long retainedFrom = NOW_MILLIS - WEEK_MILLIS - random.nextInt(3_600_000);
      manifest.addCovered(
          CoveredSite.newBuilder()
              .setSite(name(site))
              .setSnapshot(bytes(12))
              .setSequence(random.nextInt(10_000_000))
              .setNewestRecordMillis(NOW_MILLIS - random.nextInt(10_000))
              .setRetainedFromMillis(retainedFrom)
              .setOldestRecordMillis(retainedFrom + random.nextInt(1_000)));
    }
    int[] sealBySite = random.ints(SITES, 0, seals).toArray();
    IntStream.range(0, seals)
        .forEach(
            seal ->
                manifest.addSeals(
                    attestation(seal)
                        .setEvidence(bytes(16))
                        .addAllCovers(
                            IntStream.range(0, SITES)
                                .filter(site -> sealBySite[site] == seal)
                                .boxed()
                                .toList())));
    return manifest;
  }

  @Test
  void aManifestOfAnySizeAndKindIsStoredWholeButDraftedAsPlainText() {
    for (int sites : new int[] {1, 100, 140, 160, 200, 1_000, 10_000}) {
      Manifest.Builder manifest = Manifest.newBuilder().setRoot(attestation(0));
      for (int site = 0; site < sites; site++) {
        var covered =
            manifest
                .addCoveredBuilder()
                .setSite(site % 3 == 0 ? Integer.toHexString(site) : name(site))
                .setSnapshot(bytes(12))
                .setSequence(random.nextLong() >>> random.nextInt(1, 64))
                .setNewestRecordMillis(random.nextLong(-NOW_MILLIS, 100 * NOW_MILLIS))
                .setHeldRecords(random.nextInt(3))
                .setMasked(random.nextBoolean());
        if (site % 5 == 0) {
          covered.addGapsBuilder().setToMillis(NOW_MILLIS).setCause("ö\\,\"manifest\":{\0");
          var missing = manifest.addMissingBuilder().setSite("-" + site).setReasonValue(site % 8);
          missing.getDeclineBuilder().setRuleValue(site % 9).setNeeded(Long.MAX_VALUE);
        }
      }
      ByteString rows = ByteString.copyFromUtf8("[[1]]");
      ByteString text = AnswerJson.write(Query.getDefaultInstance(), manifest.build(), rows);
      var draft = AnswerCodec.draft(Query.getDefaultInstance(), manifest.build(), rows);
      var stored = AnswerCodec.repack(draft, 1, 2, (_, rest) -> rest).orElseThrow();
      assertThat(AnswerCodec.open(stored).endsWith(text.substring(1))).isTrue();
      if (sites >= 1_000) {
        assertThat(draft.getCiphertext().size() * 0.9).isGreaterThan(stored.getCiphertext().size());
      }
    }
  }

  private Attestation.Builder attestation(int site) {
    return Attestation.newBuilder()
        .setSite(name(site))
        .setPublicKey(bytes(44))
        .setSignature(bytes(64));
  }

  private ByteString bytes(int count) {
    byte[] bytes = new byte[count];
    random.nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }

  private static String name(int site) {
    return "site-%04d".formatted(site);
  }
}
