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
    int[] cellBySite = random.ints(SITES, 0, CELLS).toArray();
    IntStream.range(0, CELLS)
        .forEach(
            cell ->
                manifest.addSeals(
                    attestation(cell)
                        .setEvidence(bytes(16))
                        .addAllCovers(
                            IntStream.range(0, SITES)
                                .filter(site -> cellBySite[site] == cell)
                                .boxed()
                                .toList())));
    ByteString text =
        AnswerJson.write(
            Query.getDefaultInstance(), manifest.build(), ByteString.copyFromUtf8("[[1]]"));

    var packed = AnswerCodec.pack(text, 1, 2);
    assertThat(CopyFiles.bytesOnDisk(Copies.of(packed))).isBetween(75_000L, 84_000L);
    assertThat(AnswerCodec.open(packed).endsWith(text.substring(1))).isTrue();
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
