package org.muster.protocol.filter;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.function.Consumer;
import org.muster.core.plan.FilterKind;
import org.muster.core.plan.FilterRole;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.Outcome;
import org.muster.core.query.Terms;
import org.muster.core.runtime.Loop;
import org.muster.protocol.ProtocolStack;
import org.muster.protocol.answers.AnswerCodec;
import org.muster.protocol.dataflow.asking.PlannedQuestion;
import org.muster.protocol.verification.SignedAnswer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a peer does in its turn: it asks for a build, and publishes the result. */
record Builds(Loop loop, ProtocolStack stack, FilterWork work) {
  private static final Logger LOG = LoggerFactory.getLogger(Builds.class);

  /** A site that a build misses only sends more rows, so neither query waits for absent sites. */
  private static final Terms TERMS =
      Terms.newBuilder().setMinCoverage(0.5).setDeadlineMillis(30_000).build();

  /** By this a site recognises its own snapshot among those that a build has counted. */
  static long fingerprintOf(CoveredSite snapshot) {
    return Hashing.sha256()
        .newHasher()
        .putBytes(snapshot.getSnapshot().asReadOnlyByteBuffer())
        .putString(snapshot.getSite(), StandardCharsets.UTF_8)
        .hash()
        .asLong();
  }

  /** If either query fails, the turn goes by without a filter. */
  void start(FilterKind kind, long turn) {
    long asOf = loop.wallClock();
    FilterRole.Builder role = FilterRole.newBuilder().setKind(kind);
    role.getBuildBuilder().setTurn(turn);
    loop.offload(
        () -> question(work.build(kind, asOf), role.build(), asOf),
        build ->
            ask(
                build,
                outcome ->
                    loop.offload(
                        () -> publication(kind, turn, outcome),
                        publication -> publication.ifPresent(each -> ask(each, _ -> {})))));
  }

  private void ask(PlannedQuestion question, Consumer<Outcome> done) {
    var _ = stack.ask(question, TERMS.getDeadlineMillis(), done);
  }

  private Optional<PlannedQuestion> publication(FilterKind kind, long turn, Outcome outcome) {
    if (!outcome.hasAnswer()) {
      LOG.info("event=filter_not_built outcome={} {}", outcome.getKindCase(), outcome.getFailure());
      return Optional.empty();
    }
    SignedAnswer answer;
    try {
      answer = SignedAnswer.parse(AnswerCodec.open(outcome.getAnswer()));
    } catch (IOException malformed) {
      return Optional.empty();
    }
    return work.bitmapOf(answer.rows()).map(bitmap -> publication(kind, turn, answer, bitmap));
  }

  private PlannedQuestion publication(
      FilterKind kind, long turn, SignedAnswer answer, ByteString bitmap) {
    FilterRole.Builder role = FilterRole.newBuilder().setKind(kind);
    FilterRole.Publication.Builder publication =
        role.getPublicationBuilder().setTurn(turn).setBuild(answer.subject().key());
    publication.setBitmap(bitmap);
    answer.manifest().getCoveredList().forEach(site -> publication.addCounted(fingerprintOf(site)));
    LOG.info(
        "event=filter_built minutes={} sites={} bytes={}",
        kind.getMinutes(),
        publication.getCountedCount(),
        bitmap.size());
    return question(work.carrier(), role.build(), answer.subject().asOfMillis());
  }

  /** Like a scout's, the answer is checked but not stored. */
  private static PlannedQuestion question(
      FilterWork.Statement statement, FilterRole role, long asOfMillis) {
    return new PlannedQuestion(
        statement.sql(),
        statement.plan().toBuilder().setFilter(role).build(),
        asOfMillis,
        TERMS,
        "leased filter",
        true);
  }
}
