package org.muster.lab.bench;

import com.google.errorprone.annotations.FormatMethod;
import java.util.Locale;
import java.util.stream.Collectors;
import org.muster.lab.load.Exactness;

/** A report for a person. Its last line sums up the run. */
final class ReportText {
  private static final int WRONG_ANSWERS_SHOWN = 5;

  private final StringBuilder text = new StringBuilder();

  private ReportText() {}

  static String of(Report report) {
    ReportText writer = new ReportText();
    writer.size(report.size());
    report.phases().forEach(writer::phase);
    writer.exactness(report.exactness());
    writer.summary(report);
    return writer.text.toString();
  }

  private void size(Report.Size size) {
    line(
        "Profile %s, seed %d: %,d sites in %,d processes on %d machine(s) of %d cores (%.2f cores a site).",
        size.profile(),
        size.seed(),
        size.sites(),
        size.processes(),
        size.machines(),
        size.coresPerMachine(),
        (double) size.machines() * size.coresPerMachine() / size.sites());
    line(
        "Data at scale %s. Links: %s. Ready after %.0f s%s.",
        size.scale(),
        size.emulatedLinks() ? "30 to 250 ms, a fifth at 20 Mbit/s" : "as they are",
        size.secondsUntilReady(),
        size.neverReady() == 0 ? "" : ", but for " + size.neverReady() + " sites");
  }

  private void phase(Phase phase) {
    line(
        "%n%s: %s; %.0f s, %d faults, %.2f answers/s",
        phase.name(), phase.load(), phase.seconds(), phase.faults(), phase.answersPerSecond());
    line("  %-24s %6s %7s %8s %8s %8s", "shape", "asked", "missed", "p50 s", "p99 s", "worst s");
    phase.waitsByShape().forEach(this::waits);
    waits("all", phase.waits());
    phase
        .misses()
        .forEach(
            (code, count) ->
                line(
                    "  %d %s, such as %s",
                    count, code, phase.missExamples().getOrDefault(code, "")));
    if (phase.excused() > 0) {
      line("  %d more were refused when the injector had left too few sites", phase.excused());
    }
    Coverage coverage = phase.coverage();
    line(
        "  healthy sites covered: %.3f%% (least %.2f%%); their rows: %.3f%% (least %.2f%%)",
        100 * coverage.meanOfSites(),
        100 * coverage.leastOfSites(),
        100 * coverage.meanOfRows(),
        100 * coverage.leastOfRows());
    line(
        "  answers under 99.9%%: %d %s; snapshots were %.1f s old",
        coverage.answersBelowTarget(),
        coverage.healthyButMissing(),
        coverage.meanIngestLagMillis() / 1e3);
    Cost cost = phase.cost();
    line(
        "  each answer: %.2f CPU s, %.2f MB; each site: %.3f cores, %.0f MB resident (most %.0f)",
        cost.cpuSecondsPerAnswer(),
        cost.megabytesPerAnswer(),
        cost.coresPerSite(),
        cost.meanMegabytesResident(),
        cost.mostMegabytesResident());
    line(
        "  busiest against the mean: %.1f by CPU, %.1f by bytes (of %,d peers measured)",
        cost.busiestByCpu(), cost.busiestByBytes(), cost.peersMeasured());
  }

  private void waits(String shape, Waits waits) {
    line(
        "  %-24s %6d %7d %8.2f %8.2f %8.2f",
        shape,
        waits.asked(),
        waits.missed(),
        waits.p50Millis() / 1e3,
        waits.p99Millis() / 1e3,
        waits.worstMillis() / 1e3);
  }

  private void exactness(Exactness exactness) {
    line(
        "%nChecked all %,d manifests, and the rows of %,d answers %s.",
        exactness.answers(), exactness.checkedInAll(), exactness.checked());
    exactness.wrong().stream()
        .limit(WRONG_ANSWERS_SHOWN)
        .forEach(wrong -> line("WRONG: %s", wrong));
  }

  private void summary(Report report) {
    line(
        "%s, %d sites: %s; wrong %d of %d checked",
        report.size().profile(),
        report.size().sites(),
        report.phases().stream().map(ReportText::summary).collect(Collectors.joining("; ")),
        report.exactness().wrong().size(),
        report.exactness().checkedInAll());
  }

  private static String summary(Phase phase) {
    return String.format(
        Locale.ROOT,
        "%s p50 %.2f s, p99 %.2f s, %.2f answers/s, coverage %.3f%%, missed %d",
        phase.name(),
        phase.waits().p50Millis() / 1e3,
        phase.waits().p99Millis() / 1e3,
        phase.answersPerSecond(),
        100 * phase.coverage().meanOfSites(),
        phase.waits().missed());
  }

  @FormatMethod
  private void line(String format, Object... values) {
    text.append(String.format(Locale.ROOT, format, values)).append('\n');
  }
}
