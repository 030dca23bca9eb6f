package org.muster.lab.chaos;

import com.google.common.base.Joiner;
import java.io.File;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.muster.lab.fleet.CounterReadings;
import org.muster.lab.fleet.LocalFleet;
import org.muster.lab.testpact.Children;
import org.muster.testkit.SeededPact;

/** Reads what the first few peers of a pact hold, from outside them. It needs Linux and a JDK. */
final class Footprints {
  /** The sites below this number are watched, and must never be restarted. */
  static final int WATCHED_SITES = 6;

  /**
   * Only those below this one have their heaps collected. The rest are left alone, since a full
   * collection also frees native memory that would otherwise pile up.
   */
  private static final int COLLECTED_SITES = 2;

  private static final Duration PERIOD = Duration.ofSeconds(10);
  private static final int PERIODS_PER_COLLECTION = 6;
  private static final Pattern HISTOGRAM_TOTAL = Pattern.compile("\nTotal +\\d+ +(\\d+)");

  /** The folders that are meant to gain files. */
  private static final List<String> ARCHIVES = List.of("answers", "audit");

  /**
   * The history of answers grows to this many files: 1,000 entries, 20 to a file, and a new one.
   */
  private static final int MOST_HISTORY_FILES = 51;

  private final LocalFleet pact;
  private final Path peersTemporaryFolder;
  private final Path folder;
  private final List<Gauge.Reading> readings = new ArrayList<>();

  Footprints(LocalFleet pact, Path peersTemporaryFolder, Path folder) {
    this.pact = pact;
    this.peersTemporaryFolder = peersTemporaryFolder;
    this.folder = folder;
  }

  /** Leaves {@code footprint.csv} and each minute's class histograms in the folder. */
  List<Gauge.Reading> watch(Duration length) throws IOException, InterruptedException {
    BitSet watched = new BitSet();
    watched.set(0, WATCHED_SITES);
    Instant start = Instant.now();
    try (Writer csv = Files.newBufferedWriter(folder.resolve("footprint.csv"))) {
      csv.write("seconds,site,gauge,value\n");
      for (int period = 0; period < length.dividedBy(PERIOD); period++) {
        Duration due = PERIOD.multipliedBy(period);
        Thread.sleep(Duration.between(Instant.now(), start.plus(due)));
        CounterReadings counters = CounterReadings.read(pact.fleet(), watched);
        for (int site : counters.bySite().keySet()) {
          for (Map.Entry<Gauge, Long> figure : read(site, counters, period).entrySet()) {
            readings.add(
                new Gauge.Reading(due.toSeconds(), site, figure.getKey(), figure.getValue()));
            csv.write(
                Joiner.on(',').join(due.toSeconds(), site, figure.getKey(), figure.getValue())
                    + "\n");
          }
        }
        csv.flush();
      }
    }
    return readings;
  }

  private Map<Gauge, Long> read(int site, CounterReadings counters, int period) throws IOException {
    String pid = Long.toString(counters.value(site, "process_id"));
    long storeBytes = counters.value(site, "store_memory_bytes");
    Map<Gauge, Long> figures = new EnumMap<>(Gauge.class);
    figures.put(Gauge.THREADS, (long) entries(Path.of("/proc", pid, "task")).size());
    figures.put(Gauge.DESCRIPTORS, (long) entries(Path.of("/proc", pid, "fd")).size());
    figures.put(
        Gauge.FILES,
        filesUnder(peersTemporaryFolder.toFile())
            + filesUnder(
                pact.share().folder().resolve("state", SeededPact.siteName(site)).toFile()));
    figures.put(Gauge.STORE, storeBytes / 1000);
    if (site >= COLLECTED_SITES) {
      figures.put(
          Gauge.RESIDENT, (counters.value(site, "process_resident_bytes") - storeBytes) / 1000);
    } else if (period % PERIODS_PER_COLLECTION == 0) {
      String name = "site-%d-minute-%03d.txt".formatted(site, period / PERIODS_PER_COLLECTION);
      figures.put(Gauge.LIVE_HEAP, liveHeapBytes(pid, name) / 1000);
    }
    return figures;
  }

  private long liveHeapBytes(String pid, String name) throws IOException {
    Path histogram = Files.createDirectories(folder.resolve("heaps")).resolve(name);
    Path jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd");
    Children.awaitExit(
        new ProcessBuilder(jcmd.toString(), pid, "GC.class_histogram")
            .redirectErrorStream(true)
            .redirectOutput(histogram.toFile())
            .start());
    Matcher total = HISTOGRAM_TOTAL.matcher(Files.readString(histogram));
    if (!total.find()) {
      throw new IOException("A peer's heap could not be measured: see " + histogram + ".");
    }
    return Long.parseLong(total.group(1));
  }

  /**
   * Counts the files that should not grow in number. They come and go meanwhile, which {@link
   * Files#walk} would take for an error.
   */
  static long filesUnder(File folder) {
    long files =
        entries(folder.toPath()).stream()
            .filter(entry -> !ARCHIVES.contains(entry.getName()))
            .mapToLong(entry -> 1 + filesUnder(entry))
            .sum();
    return folder.getName().equals("answer-history")
        ? Math.max(0, files - MOST_HISTORY_FILES)
        : files;
  }

  private static List<File> entries(Path folder) {
    File[] entries = folder.toFile().listFiles();
    return entries == null ? List.of() : List.of(entries);
  }
}
