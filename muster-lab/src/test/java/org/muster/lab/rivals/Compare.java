package org.muster.lab.rivals;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.muster.lab.rivals.Contender.Session;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The comparisons. Each checks a contender's rows against the reference before it times it. */
@Command(
    name = "bench/compare",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    scope = CommandLine.ScopeType.INHERIT)
public final class Compare {
  private static final Path THIS_CHECKOUT = Path.of("");
  private static final int QUESTIONS_TIMED = 9;

  private final Path folder;
  private final List<Contender> contenders = new CopyOnWriteArrayList<>();

  private Compare() throws IOException {
    // PostgreSQL may run as another user.
    folder =
        Files.createTempDirectory(
            "muster-rivals",
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwxr-xr-x")));
    Runtime.getRuntime().addShutdownHook(new Thread(this::cleanUp));
  }

  public static void main(String[] arguments) throws IOException {
    System.exit(new CommandLine(new Compare()).execute(arguments));
  }

  @Command(
      description =
          "Muster, postgres_fdw and an earlier Muster in turn, each alone on the machine.")
  void postgres(
      @Option(names = "--sites", defaultValue = "1000") int sites,
      @Option(
              names = "--per-process",
              defaultValue = "37",
              description = "The last site should have a process to itself.")
          int sitesPerProcess,
      @Option(names = "--scale", defaultValue = "0.01") double scale,
      @Option(names = "--rounds", defaultValue = "3") int rounds,
      @Option(names = "--clients", defaultValue = "10") int clients,
      @Option(names = "--seconds", defaultValue = "20") int seconds,
      @Option(names = "--programs", defaultValue = "/usr/lib/postgresql/15/bin") Path programs,
      @Option(names = "--baseline", description = "A checkout of the earlier Muster.")
          @Nullable Path baseline)
      throws Exception {
    if ((sites - 1) % sitesPerProcess != 0) {
      throw new IOException(
          "So that one site can be stalled alone, --per-process must divide " + (sites - 1) + ".");
    }
    Contest contest = Contest.frozen(sites, scale);
    pact("muster", THIS_CHECKOUT, contest, sitesPerProcess);
    contenders.add(new PostgresFederation(contest, clients, programs, folder));
    if (baseline != null) {
      pact("baseline", baseline, contest, sitesPerProcess);
    }
    System.out.printf(
        "%,d sites at scale %s, on %d cores%n",
        sites, scale, Runtime.getRuntime().availableProcessors());
    for (int round = 1; round <= rounds; round++) {
      for (Contender contender : contenders) {
        contender.start();
        Heat.answersPerSecond(contender, clients, Duration.ofSeconds(seconds));
        double rate = Heat.answersPerSecond(contender, clients, Duration.ofSeconds(seconds));
        try (Session session = contender.open()) {
          Heat.checkRows(session, contest);
          System.out.printf(
              "round %d, %-12s wait %.2f s; %.2f answers/s for %d clients; one site stalled: %s%n",
              round,
              contender.name(),
              Heat.medianSeconds(session, QUESTIONS_TIMED),
              rate,
              clients,
              Heat.withOneSiteStalled(contender, session));
        }
        contender.stop();
      }
    }
  }

  @Command(
      description = "The CPU for one flagship question: the whole pact's against one DuckDB's.")
  void pooled(
      @Option(names = "--sites", defaultValue = "48") int sites,
      @Option(names = "--scale", defaultValue = "1") double scale,
      @Option(names = "--rounds", defaultValue = "3") int rounds)
      throws Exception {
    Contest contest = Contest.frozen(sites, scale);
    MusterPact pact = pact("muster", THIS_CHECKOUT, contest, 1);
    pact.start();
    try (Session pool = PooledDuckDb.open(contest, folder.resolve("pooled.duckdb"));
        Session session = pact.open()) {
      Heat.checkRows(pool, contest);
      Heat.checkRows(session, contest);
      Heat.answersPerSecond(pact, 4, Duration.ofSeconds(30));
      for (int round = 1; round <= rounds; round++) {
        double before = pact.cpuSeconds();
        Heat.medianSeconds(session, QUESTIONS_TIMED);
        double ofPact = (pact.cpuSeconds() - before) / QUESTIONS_TIMED;
        before = ownCpuSeconds();
        Heat.medianSeconds(pool, QUESTIONS_TIMED);
        double ofPool = (ownCpuSeconds() - before) / QUESTIONS_TIMED;
        System.out.printf(
            "round %d: %d sites spend %.2f CPU s, one DuckDB %.2f: %.2f times%n",
            round, sites, ofPact, ofPool, ofPact / ofPool);
      }
    }
  }

  @Command(description = "Waits in pacts that differ in their largest site's history, in turn.")
  void history(
      @Option(names = "--sites", defaultValue = "48") int sites,
      @Option(names = "--gigabytes", defaultValue = "1,50", split = ",") List<Double> sizes,
      @Option(names = "--rounds", defaultValue = "3") int rounds,
      @Option(names = "--keep", description = "A folder in which the pacts stay for the next run.")
          @Nullable Path keep)
      throws Exception {
    Path home = keep == null ? folder : keep.toAbsolutePath();
    String founded = Notes.kept(home.resolve("founded.txt"), Instant.now().toString());
    Contest contest = Contest.live(Instant.parse(founded), sites, 1);
    List<HistoryTrial> trials = new ArrayList<>();
    for (double size : sizes) {
      MusterPact pact =
          new MusterPact("muster", THIS_CHECKOUT, contest, 1, home.resolve(size + "-GB"));
      contenders.add(pact);
      trials.add(new HistoryTrial(pact, contest, size));
    }
    System.out.printf("%d sites, on %d cores%n", sites, Runtime.getRuntime().availableProcessors());
    for (int round = 1; round <= rounds; round++) {
      for (HistoryTrial trial : trials) {
        System.out.printf("round %d, %s%n", round, trial.takeTurn());
      }
    }
  }

  private MusterPact pact(String name, Path checkout, Contest contest, int sitesPerProcess)
      throws IOException {
    MusterPact pact =
        new MusterPact(name, checkout, contest, sitesPerProcess, folder.resolve(name));
    contenders.add(pact);
    return pact;
  }

  private static double ownCpuSeconds() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
  }

  private void cleanUp() {
    try {
      for (Contender contender : contenders) {
        contender.stop();
      }
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (Exception trouble) {
      throw new IllegalStateException("Could not clean up " + folder, trouble);
    }
  }
}
