package org.muster.lab.fleet;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.muster.cli.launching.StartupCache;
import org.muster.lab.testpact.Children;
import org.muster.lab.testpact.Founding;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.PeerCommandLine;
import org.muster.lab.testpact.SiteProcess;
import org.muster.testkit.SeededPact;

/** The processes of a fleet that run on this machine, whether or not this program started them. */
public final class Share {
  /** Joiners are looked for on disk, up to this many for each founding process. */
  private static final int MOST_GROWTH = 4;

  private final Fleet fleet;
  private final IntPredicate machines;
  private final Path folder;
  private final Founding founding;
  private final PactDesign design;

  /** The founders that this run has yet to tell that the pact begins. */
  private final List<PactSite> unopened = new ArrayList<>();

  private final Map<Integer, SiteProcess> written = new HashMap<>();

  /** A process that is still starting has not written its pid file. */
  private final Map<Integer, Process> started = new HashMap<>();

  private IntFunction<List<String>> launcher = _ -> List.of();

  /** The predicate picks the places in the fleet's hosts that this machine stands for. */
  public Share(Fleet fleet, PactDesign design, IntPredicate machines, Path folder) {
    this.fleet = fleet;
    this.design = design;
    this.machines = machines;
    this.folder = folder;
    PeerCommandLine.prepare(StartupCache.Contents.CLASSES_AND_METHODS);
    founding = new Founding(design, fleet::endpoints, design.enrolment()::contactsOf);
  }

  /** Has each process started through a program such as taskset. Call it before any starts. */
  synchronized void launchThrough(IntFunction<List<String>> launcher) {
    this.launcher = launcher;
  }

  public Path folder() {
    return folder;
  }

  /** This machine's founders, and those that have joined on it. */
  public List<Integer> processes() {
    return IntStream.range(0, fleet.foundingProcesses() * MOST_GROWTH + 100)
        .filter(
            process -> has(process) && (process < fleet.foundingProcesses() || hasJoined(process)))
        .boxed()
        .toList();
  }

  public BitSet sites() {
    BitSet sites = new BitSet();
    processes().forEach(process -> fleet.sitesOf(process).forEach(sites::set));
    return sites;
  }

  /**
   * Takes the folder over, from an earlier injector too. A folder keeps one pact: with other logs
   * in it, every answer would look wrong.
   */
  public void claim(String pact) throws IOException {
    Path record = folder.resolve("pact.txt");
    if (Files.exists(record) && Files.size(record) > 0 && !Files.readString(record).equals(pact)) {
      throw new IOException(
          "%s holds another pact (%s). Give its options, or another folder."
              .formatted(folder, Files.readString(record)));
    }
    Files.writeString(record, pact);
    Path owner = folder.resolve("share.pid");
    if (Files.exists(owner)) {
      Optional.ofNullable(Longs.tryParse(Files.readString(owner)))
          .flatMap(ProcessHandle::of)
          .filter(earlier -> !earlier.equals(ProcessHandle.current()))
          .filter(
              earlier -> earlier.info().commandLine().orElse("").contains("muster-lab.jar share "))
          // Until it has ended, it holds the port on which this one may serve.
          .filter(ProcessHandle::destroyForcibly)
          .ifPresent(
              earlier -> earlier.onExit().completeOnTimeout(earlier, 10, TimeUnit.SECONDS).join());
    }
    Files.writeString(owner, Long.toString(ProcessHandle.current().pid()));
  }

  /** Starts what is not running, and wakes what is paused. Returns at once. */
  public synchronized void startAll() throws IOException {
    for (int process : processes()) {
      if (handle(process).isPresent()) {
        resume(process);
      } else {
        start(process);
      }
    }
  }

  public synchronized void stopAll() throws IOException {
    List<ProcessHandle> running = new ArrayList<>();
    for (int process : processes()) {
      handle(process).ifPresent(running::add);
    }
    SiteProcess.stopAll(running);
  }

  /**
   * Fails if a process ends, or the time runs out, before all of this machine's sites are ready.
   */
  public void awaitReady(Duration limit) throws IOException, InterruptedException {
    long end = System.nanoTime() + limit.toNanos();
    BitSet waiting = sites();
    while (!waiting.isEmpty()) {
      checkAlive();
      openPact();
      if (System.nanoTime() > end) {
        throw new IOException(
            "%d sites are not ready after %d s, such as %s."
                .formatted(
                    waiting.cardinality(),
                    limit.toSeconds(),
                    SeededPact.siteName(waiting.nextSetBit(0))));
      }
      BitSet wanted = waiting;
      waiting = Survey.awaitReady(fleet, () -> wanted, Duration.ofSeconds(2));
    }
  }

  /** Copies the injector's log, and those of the peers that have said anything. */
  public synchronized void copyLogs(Path target) throws IOException {
    Files.createDirectories(target);
    if (Files.exists(faultLog())) {
      Files.copy(faultLog(), target.resolve(faultLog().getFileName()), REPLACE_EXISTING);
    }
    for (int process : processes()) {
      Path log = files(process).logFile();
      if (Files.exists(log) && Files.size(log) > 0) {
        Files.copy(log, target.resolve(firstSite(process) + ".log"), REPLACE_EXISTING);
      }
    }
  }

  Path faultLog() {
    return folder.resolve("faults.log");
  }

  private synchronized void openPact() {
    unopened.removeIf(Founding::tryToOpen);
  }

  private synchronized void checkAlive() throws IOException {
    for (Map.Entry<Integer, Process> entry : started.entrySet()) {
      if (!entry.getValue().isAlive()) {
        throw new IOException(
            firstSite(entry.getKey()) + " ended: " + files(entry.getKey()).lastWords());
      }
    }
  }

  boolean has(int process) {
    return machines.test(fleet.machineOf(process));
  }

  String hostOf(int process) {
    return fleet.hosts().get(fleet.machineOf(process));
  }

  /** Writes a joiner's keys and files, which under load would make its start seconds late. */
  synchronized void prepare(int process) throws IOException {
    files(process);
  }

  synchronized void start(int process) throws IOException {
    if (handle(process).isEmpty()) {
      started.put(process, files(process).start());
    }
  }

  /** Also ends what is left of a process that was asked to leave. */
  synchronized void restart(int process) throws IOException {
    kill(process);
    start(process);
  }

  /**
   * Stops a process gracefully, and starts it on another build, as an operator who upgrades does.
   *
   * @param build a folder with {@code muster-lab.jar}; empty for the build on which the process
   *     began
   */
  public synchronized void switchBuild(int process, Optional<Path> build) throws IOException {
    SiteProcess.stopAll(handle(process).stream().toList());
    written.remove(process);
    if (build.isPresent()) {
      SiteProcess first = files(process);
      List<String> command = new ArrayList<>(first.command());
      command.set(
          command.indexOf("-jar") + 1,
          build.get().resolve("muster-lab.jar").toAbsolutePath().toString());
      written.put(process, new SiteProcess(command, first.pidFile(), first.logFile()));
    }
    // A child that has ended counts as alive until it is reaped, so a plain start might do nothing.
    restart(process);
  }

  synchronized void kill(int process) throws IOException {
    Process child = started.remove(process);
    if (child != null) {
      Children.awaitExit(child.destroyForcibly());
    }
    files(process).kill();
  }

  synchronized void askToLeave(int process) throws IOException {
    handle(process).ifPresent(ProcessHandle::destroy);
  }

  synchronized void pause(int process) throws IOException {
    SiteProcess.signal("STOP", handle(process).stream().toList());
  }

  synchronized void resume(int process) throws IOException {
    SiteProcess.signal("CONT", handle(process).stream().toList());
  }

  private Optional<ProcessHandle> handle(int process) throws IOException {
    Process child = started.get(process);
    return child != null && child.isAlive()
        ? Optional.of(child.toHandle())
        : files(process).handle();
  }

  /** Written anew by each run of this program, so that they name its build. */
  private SiteProcess files(int process) throws IOException {
    SiteProcess files = written.get(process);
    if (files == null) {
      List<Integer> numbers = fleet.sitesOf(process).boxed().toList();
      List<PactSite> sites = founding.writeProcess(folder, numbers);
      for (int place = 0; place < numbers.size(); place++) {
        if (Founding.needsOpening(design, numbers.get(place))) {
          unopened.add(sites.get(place));
        }
      }
      files = sites.getFirst().process().through(launcher.apply(process));
      written.put(process, files);
    }
    return files;
  }

  private boolean hasJoined(int process) {
    return Files.exists(folder.resolve("processes").resolve(firstSite(process)));
  }

  private String firstSite(int process) {
    return SeededPact.siteName(fleet.sitesOf(process).min().orElseThrow());
  }
}
