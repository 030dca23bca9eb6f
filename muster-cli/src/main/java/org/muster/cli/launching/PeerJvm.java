package org.muster.cli.launching;

import com.google.common.collect.Lists;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import org.muster.core.memory.PeerMemory;
import org.muster.peer.warming.Precompiler;

/**
 * Chooses the options of a peer's JVM from the CPU and the memory that the peer is given. The
 * {@code muster} script and the test pacts both start peers with these. journal/peer-footprint.md
 * and journal/full-collections.md have the measurements behind each.
 *
 * @param cpus how many cores' worth of time the peer may count on; empty for the whole machine
 * @param megabytes the memory that is set aside for it; empty if it shares the machine's
 */
public record PeerJvm(OptionalDouble cpus, OptionalLong megabytes) {
  /** A startup cache serves only a JVM with the same collector and the same object headers. */
  static final List<String> ALWAYS =
      List.of(
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+UseSerialGC",
          "-XX:+UseCompactObjectHeaders",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:+UnlockDiagnosticVMOptions",
          // Otherwise loading classes sets off full collections.
          "-XX:MetaspaceSize=128m",
          // Nor should compiling. And code that has not run lately is kept for the next attack.
          "-XX:SweeperThreshold=60",
          "-XX:NmethodSweepActivity=0",
          // Compiling ahead leaves a third of all live objects behind, which are held only softly.
          "-XX:SoftRefLRUPolicyMSPerMB=50",
          "-XX:TrimNativeHeapInterval=10000");

  /** This leaves a quarter of the optimising compiler's work, and most of its gain. */
  private static final List<String> LESS_INLINING =
      List.of("-XX:MaxInlineLevel=6", "-XX:FreqInlineSize=50", "-XX:InlineSmallCode=700");

  private static final long MOST_YOUNG_MEGABYTES = 512;

  /** Prints the options for the jar that is its argument, one to a line, for the script. */
  @SuppressWarnings("SystemOut")
  public static void main(String[] arguments) {
    Path jar = Path.of(arguments[0]).toAbsolutePath();
    try {
      parse(environment("MUSTER_CPUS"), environment("MUSTER_MEMORY"))
          .options(jar)
          .forEach(System.out::println);
    } catch (IllegalArgumentException mistake) {
      System.err.println(mistake.getMessage());
      System.exit(2);
    }
  }

  /** From texts such as {@code 0.5} and {@code 2g}, either of which may be empty. */
  static PeerJvm parse(String cpus, String memory) {
    if (!cpus.isEmpty() && !(cpus.matches("[0-9]*\\.?[0-9]+") && Double.parseDouble(cpus) > 0)) {
      throw new IllegalArgumentException("MUSTER_CPUS must be a number of cores, such as 0.5.");
    }
    if (!memory.isEmpty() && megabytesIn(memory) < PeerMemory.LEAST_MEGABYTES) {
      throw new IllegalArgumentException(
          "MUSTER_MEMORY must be %dm or more, as in 1500m or 4g."
              .formatted(PeerMemory.LEAST_MEGABYTES));
    }
    return new PeerJvm(
        cpus.isEmpty() ? OptionalDouble.empty() : OptionalDouble.of(Double.parseDouble(cpus)),
        memory.isEmpty() ? OptionalLong.empty() : OptionalLong.of(megabytesIn(memory)));
  }

  /** For a peer that runs this jar. Options that follow these override them. */
  public List<String> options(Path jar) {
    List<String> options = new ArrayList<>(ALWAYS);
    options.addAll(compilers(jar));
    options.addAll(heap());
    // Even a fraction of a core needs two threads, so that a long task does not hold up a short
    // one.
    cpus.ifPresent(
        cores -> options.add("-XX:ActiveProcessorCount=" + Math.max(2, (int) Math.ceil(cores))));
    if (StartupCache.isCurrent(jar)) {
      options.addAll(
          List.of(
              "-XX:AOTCache=" + StartupCache.of(jar), "-Xlog:aot=off", StartupCache.bootPath(jar)));
      // Moving the cache would copy all its pages. Each one is made for a random address instead.
      options.add("-XX:ArchiveRelocationMode=0");
    }
    return options;
  }

  /**
   * The recording profiles each method that it calls 16 times, and optimises the busiest. That
   * decides what a peer compiles, and with which compiler.
   */
  static List<String> forRecording() {
    List<String> options =
        Lists.newArrayList(
            "-Xmn128m",
            // Each thread waits for its method, since a long queue brings the compilers to a halt.
            "-Xbatch",
            "-XX:Tier0InvokeNotifyFreqLog=4",
            "-XX:Tier3InvocationThreshold=15",
            // A method that is inlined here would not be in the script, and a peer that does not
            // inline it would interpret it. See journal/nothing-left-to-interpret.md.
            "-XX:C1MaxInlineSize=0",
            "-XX:C1MaxTrivialSize=0",
            "-XX:Tier3MinInvocationThreshold=2",
            "-XX:Tier3CompileThreshold=1000",
            "-XX:Tier3BackEdgeThreshold=20000",
            "-XX:Tier3InvokeNotifyFreqLog=7",
            "-XX:Tier4InvocationThreshold=8000",
            "-XX:Tier4MinInvocationThreshold=2",
            "-XX:Tier4CompileThreshold=40000",
            "-XX:CompileCommand=CompileThresholdScaling," + CompilingScript.KERNELS + "*::*,0.02");
    options.addAll(LESS_INLINING);
    return options;
  }

  /**
   * A method is compiled once running it has cost about as much as compiling it would. The rest
   * waits for spare time. See journal/cheap-starts.md.
   */
  private List<String> followingTheRecording(Path jar) {
    List<String> options = new ArrayList<>(directives(jar, "recorded.json"));
    options.addAll(LESS_INLINING);
    options.addAll(
        List.of(
            // At the first of these events, a recorded method gets code that only counts.
            "-XX:Tier0InvokeNotifyFreqLog=9",
            "-XX:Tier0BackedgeNotifyFreqLog=12",
            // At the first of these it is optimised, if the recording did so.
            "-XX:Tier2InvokeNotifyFreqLog=19",
            "-XX:Tier2BackedgeNotifyFreqLog=23",
            // The recording optimises kernels early. Unless so short a profile counts, none of
            // their calls is inlined. See journal/inlining-in-the-kernels.md.
            "-XX:ProfileMaturityPercentage=1",
            // What the recording never saw, or got wrong, is profiled first.
            "-XX:Tier3InvocationThreshold=500",
            // A quarter less work for the quick compiler, whose code is not for the busiest
            // methods.
            "-XX:C1MaxInlineSize=20"));
    if (megabytes.isPresent()) {
      options.add("-XX:+WhiteBoxAPI");
      options.add("-D" + Precompiler.SCRIPT + "=" + StartupCache.scriptOf(jar));
    }
    return options;
  }

  private static List<String> directives(Path jar, String name) {
    return List.of(
        "-XX:CompilerDirectivesFile=" + jar.resolveSibling("lib").resolve(name),
        // Otherwise the JVM announces them at every start. This also hides why a full heap ends it.
        "-XX:-DisplayVMOutput",
        "-XX:OnOutOfMemoryError=echo Terminating due to java.lang.OutOfMemoryError");
  }

  private boolean hasAWholeCore() {
    return cpus.orElse(1) >= 1;
  }

  private List<String> compilers(Path jar) {
    if (!hasAWholeCore() && StartupCache.has(jar, StartupCache.Contents.CLASSES_AND_METHODS)) {
      return followingTheRecording(jar);
    }
    // Otherwise whatever the recording gave the quick compiler would stay with that one.
    List<String> options = Lists.newArrayList("-XX:-AOTReplayTraining");
    if (!hasAWholeCore()) {
      options.addAll(directives(jar, "compilers.json"));
      options.addAll(optimisingOnlyKernels());
    }
    return options;
  }

  /**
   * With less than a core and no recording, optimising all busy code takes the CPU that questions
   * need. So the directives allow the optimising compiler only the engine's and the estimator's
   * kernels, the store's loop over new rows, and the making of lambdas, for which the quick one
   * calls into the JVM. See journal/optimising-the-kernels.md.
   */
  private static List<String> optimisingOnlyKernels() {
    return List.of(
        // The quick compiler's profiling code is slow, so the interpreter profiles instead, from a
        // hundredth of tier 3's thresholds on. A method reaches tier 4's thresholds first, and if
        // it is excluded there it gets the quick compiler's plain code.
        "-XX:Tier0ProfilingStartPercentage=1",
        "-XX:Tier3InvocationThreshold=1500",
        "-XX:Tier3MinInvocationThreshold=1500",
        "-XX:Tier3CompileThreshold=100000",
        "-XX:Tier3BackEdgeThreshold=200000",
        // These are low, since code that runs once for each question would else be interpreted for
        // minutes.
        "-XX:Tier0InvokeNotifyFreqLog=4",
        "-XX:Tier4InvocationThreshold=15",
        "-XX:Tier4MinInvocationThreshold=2",
        "-XX:Tier4CompileThreshold=2000");
  }

  /**
   * A heap that grows spends much of each collection on page faults, so memory that is set aside is
   * given to it at once. What the heap leaves is for DuckDB, the links' buffers and the JVM itself.
   */
  private List<String> heap() {
    if (megabytes.isEmpty()) {
      // Left to itself the young generation starts tiny, and a query's garbage is kept as old.
      return List.of("-Xmn48m", "-Xms144m");
    }
    long heap = PeerMemory.heapMegabytes(megabytes.getAsLong());
    return List.of(
        "-Xmn" + Math.min(heap / 4, MOST_YOUNG_MEGABYTES) + "m",
        "-Xms" + heap + "m",
        "-Xmx" + heap + "m",
        "-XX:+UseTransparentHugePages");
  }

  /** Zero if the text is no size. */
  private static long megabytesIn(String size) {
    String text = size.toLowerCase(Locale.ROOT);
    return text.matches("[0-9]{1,9}[mg]")
        ? Long.parseLong(text.substring(0, text.length() - 1)) * (text.endsWith("g") ? 1024 : 1)
        : 0;
  }

  private static String environment(String name) {
    return System.getenv().getOrDefault(name, "");
  }
}
