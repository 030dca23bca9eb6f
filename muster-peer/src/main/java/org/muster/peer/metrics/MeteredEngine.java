package org.muster.peer.metrics;

import static io.prometheus.metrics.model.snapshots.Unit.nanosToSeconds;

import com.google.common.base.Ascii;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.EnumSet;
import java.util.function.Consumer;
import org.muster.core.query.Contribution;
import org.muster.core.query.Decline;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.dataflow.engine.ContributionFilter;
import org.muster.protocol.dataflow.engine.Engine;

/** Times this site's contributions, and counts the questions that its policy declines. */
final class MeteredEngine extends ContributionFilter {
  private final Histogram durations;
  private final Counter declines;

  MeteredEngine(Engine engine, PrometheusRegistry registry, Histogram durations) {
    super(engine);
    this.durations = durations;
    this.declines =
        Counter.builder()
            .name("muster_declined_questions")
            .help("Questions that this site's policy has declined, by the rule that applied.")
            .labelNames("rule")
            .withoutExemplars()
            .register(registry);
    // Prometheus sees the first increase of a series only if the series has been zero before.
    EnumSet.complementOf(EnumSet.of(Decline.Rule.UNRECOGNIZED))
        .forEach(rule -> declines.initLabelValues(label(rule)));
  }

  @Override
  public Cancellable contribute(Query query, Consumer<Contribution> done) {
    long startNanos = System.nanoTime();
    return engine.contribute(
        query,
        contribution -> {
          durations
              .labelValues(outcome(contribution))
              .observe(nanosToSeconds(System.nanoTime() - startNanos));
          if (contribution.hasDecline()) {
            declines.labelValues(label(contribution.getDecline().getRule())).inc();
          }
          done.accept(contribution);
        });
  }

  private static String outcome(Contribution contribution) {
    return switch (contribution.getKindCase()) {
      case ROWS -> "computed";
      case ABSENT -> label(contribution.getAbsent());
      case FAILURE, KIND_NOT_SET -> "query_failed";
    };
  }

  private static String label(Enum<?> constant) {
    return Ascii.toLowerCase(constant.name());
  }
}
