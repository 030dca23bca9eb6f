package org.muster.protocol.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.muster.core.runtime.Cancellable;
import org.muster.core.transport.Frame;
import org.muster.core.transport.Transport;
import org.muster.protocol.overlay.Contact.State;
import org.muster.testkit.SeededPact;
import org.muster.testkit.world.Host;
import org.muster.testkit.world.World;

/**
 * Runs one failure detector through each script. A line that starts with {@code >} is an event, and
 * the indented lines after it are all that the detector does in response, with the time in
 * milliseconds. To write those lines anew, run this with {@code -Dscripts.record=true}.
 */
class DetectorScriptsTest {
  private static final Path SCRIPTS =
      Path.of("muster-protocol/src/test/resources/org/muster/protocol/detector");

  private final World world = new World(1);
  private final Host host = world.addHost("self");
  private final Surroundings surroundings = new Surroundings();
  private final List<String> neighbours = new ArrayList<>();
  private final FailureDetector detector =
      new FailureDetector(
          "self",
          host.loop(),
          surroundings,
          this::sent,
          () -> neighbours,
          new Relays("self", SeededPact.of(1)::roster),
          () -> false,
          surroundings);
  private final Map<String, State> states = new TreeMap<>();
  private final Map<String, Long> probeStamps = new HashMap<>();
  private final List<String> transcript = new ArrayList<>();

  static List<String> scripts() throws IOException {
    try (Stream<Path> files = Files.list(SCRIPTS)) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("scripts")
  void theDetectorDoesWhatTheScriptSays(String name) throws IOException {
    List<String> script = Files.readAllLines(SCRIPTS.resolve(name));
    for (String line : script) {
      if (!line.startsWith(" ")) {
        transcript.add(line);
      }
      if (line.startsWith("> ")) {
        List<String> words = Splitter.on(' ').splitToList(line.substring(2));
        play(words.getFirst(), words.subList(1, words.size()));
        noteTransitions();
      }
    }
    // Saves writing the traces by hand. It is off because the test then accepts whatever the code
    // does. Turn it on after an intended change, and read the difference. The gain was not
    // measured. See journal/failure-detector.md.
    if (Boolean.getBoolean("scripts.record")) {
      Files.write(SCRIPTS.resolve(name), transcript);
    } else {
      assertThat(String.join("\n", transcript)).isEqualTo(String.join("\n", script));
    }
  }

  private void play(String event, List<String> words) {
    switch (event) {
      case "neighbours" -> link(words);
      case "wait" -> runFor(Long.parseLong(words.getFirst()));
      case "pause-self" -> {
        host.pause();
        runFor(Long.parseLong(words.getFirst()));
        host.resume();
        runFor(0);
      }
      case "reply-from" ->
          reply(new Route(words.getFirst(), words.size() > 1 ? words.getLast() : null));
      case "healed" -> detector.healed();
      case "suggest" -> detector.suggestRelay(words.getFirst(), words.getLast());
      default -> words.forEach(site -> playFor(site, event));
    }
  }

  private void playFor(String site, String event) {
    states.putIfAbsent(site, State.TRUSTED);
    switch (event) {
      case "check" -> detector.check(site, -1);
      case "bytes-from" -> detector.heard(site);
      case "link-breaks", "dial-fails" -> detector.broken(site);
      case "doubt-about" -> detector.doubted(site);
      case "machine-acknowledges" -> surroundings.acknowledging.add(site);
      case "call-waits-for" -> surroundings.called.add(site);
      case "tcp-backs-off" -> surroundings.backingOff.add(site);
      case "look-afresh" -> detector.lookAfresh(site);
      case "second-look" -> {
        if (!detector.takeSecondLook(site, () -> note("the second look at " + site + " ends"))) {
          note(site + " gets no second look");
        }
      }
      default -> throw new IllegalArgumentException("Unknown event: " + event);
    }
  }

  /** The sites are linked when the script begins, so this leaves nothing in the transcript. */
  private void link(List<String> sites) {
    int length = transcript.size();
    neighbours.addAll(sites);
    sites.forEach(site -> playFor(site, "bytes-from"));
    transcript.subList(length, transcript.size()).clear();
  }

  private void runFor(long millis) {
    world.runUntil(
        millis,
        () -> {
          noteTransitions();
          return false;
        });
  }

  private void reply(Route route) {
    Frame.Builder frame = Frame.newBuilder();
    frame.getProbeReplyBuilder().setProbeSentAt(probeStamps.getOrDefault(route.site(), 0L));
    detector.heard(route.relay() == null ? route.site() : route.relay());
    detector.received(route, frame.build());
  }

  private void sent(Route route, Frame frame) {
    String what = frame.hasProbe() ? "a probe" : "word of a healed cut";
    if (frame.hasProbe()) {
      probeStamps.put(route.site(), frame.getProbe().getSentAt());
    } else if (frame.hasDoubt()) {
      what = "a doubt about " + frame.getDoubt();
    }
    note(
        "send "
            + route.site()
            + " "
            + what
            + (route.relay() == null ? "" : " via " + route.relay()));
  }

  private void note(String action) {
    noteTransitions();
    write(action);
  }

  private void noteTransitions() {
    for (Map.Entry<String, State> known : states.entrySet()) {
      State state = detector.stateOf(known.getKey());
      if (state != known.getValue()) {
        write(known.getKey() + ": " + known.setValue(state) + " -> " + state);
      }
    }
  }

  private void write(String line) {
    transcript.add("%7d  %s".formatted(world.now(), line));
  }

  /** The transport below the detector, and the calls above it. */
  private final class Surroundings implements Transport, FailureDetector.Listener {
    final Set<String> acknowledging = new HashSet<>();
    final Set<String> called = new HashSet<>();
    final Set<String> backingOff = new HashSet<>();

    @Override
    public void suspected(String site) {
      note("tell the calls that " + site + " is suspected");
    }

    @Override
    public void reconnected(String site) {
      note("tell the calls to try " + site + " again");
    }

    @Override
    public boolean waitsFor(String site) {
      return called.contains(site);
    }

    @Override
    public void disconnect(String site) {
      backingOff.remove(site);
      note("close the link to " + site);
    }

    @Override
    public boolean isAcknowledged(String site) {
      return acknowledging.contains(site);
    }

    @Override
    public boolean isBackingOff(String site) {
      return backingOff.contains(site);
    }

    @Override
    public void start(Receiver receiver) {
      throw new AssertionError("The detector does not start the transport");
    }

    @Override
    public Cancellable send(String site, Frame frame, long order, Runnable left) {
      throw new AssertionError("The detector sends only through its sender");
    }

    @Override
    public long dialsAccepted() {
      return 0;
    }

    @Override
    public long backlogMillis() {
      return 0;
    }
  }
}
