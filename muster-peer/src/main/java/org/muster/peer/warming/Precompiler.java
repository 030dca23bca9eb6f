package org.muster.peer.warming;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.lang.invoke.MethodType;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import jdk.test.whitebox.WhiteBox;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the JVM compile what a peer at work needs, without running any of it. Otherwise every site
 * would compile some ten thousand methods in the first seconds of an attack. See
 * journal/compiling-ahead.md and journal/cheap-starts.md.
 *
 * <p>It follows a script that {@code muster prepare} has recorded. Each line names a class to
 * initialise. A compiler's tier and some of the class's methods may follow.
 */
public final class Precompiler {
  /** The system property that names the script. */
  public static final String SCRIPT = "muster.precompile";

  public static final int OPTIMISING_TIER = 4;

  private static final Logger LOG = LoggerFactory.getLogger(Precompiler.class);

  /**
   * The JVM scans its whole queue for each method that it takes, so a long one brings it to a halt.
   */
  private static final int MOST_QUEUED = 48;

  /** Each takes ten times as long, and what is queued cannot be held back. */
  private static final int MOST_QUEUED_TO_OPTIMISE = 4;

  private static final Duration POLL_PERIOD = Duration.ofMillis(4);
  private static final int START_OF_METHOD = -1;

  private final WhiteBox jvm = new WhiteBox();
  private final Deque<Executable> queued = new ArrayDeque<>();
  private final Deque<String> script;
  private int compiled;

  private Precompiler(List<String> script) {
    this.script = new ArrayDeque<>(script);
  }

  /** Empty if this JVM has no script, or cannot follow it. A peer works without. */
  public static Optional<Precompiler> ofThisProcess() {
    String file = System.getProperty(SCRIPT);
    try {
      return file == null
          ? Optional.empty()
          : Optional.of(new Precompiler(Files.readAllLines(Path.of(file))));
    } catch (IOException | LinkageError trouble) {
      LOG.warn(
          "The first questions will be slower: run muster prepare again. {}", trouble.toString());
      return Optional.empty();
    }
  }

  /** Follows the script up to its first method. */
  public void initialiseClasses() {
    while (!script.isEmpty() && !script.element().contains(" ")) {
      followNextLine(() -> {});
    }
  }

  /** Follows the rest of the script. Before each step it runs {@code pause}, which may wait. */
  public void compile(Runnable pause) {
    while (!script.isEmpty()) {
      followNextLine(pause);
    }
    LOG.info("Compiled {} methods ahead", compiled);
  }

  private void followNextLine(Runnable pause) {
    List<String> words = Splitter.on(' ').splitToList(script.remove());
    try {
      pause.run();
      Class<?> type = Class.forName(words.getFirst());
      if (words.size() > 1) {
        compileMethods(type, Integer.parseInt(words.get(1)), words.subList(2, words.size()), pause);
      }
    } catch (ClassNotFoundException | LinkageError unusable) {
      // Some are made at run time, and some name a library that is optional.
      LOG.debug("Cannot compile {} ahead", words.getFirst(), unusable);
    }
  }

  private void compileMethods(Class<?> type, int tier, List<String> wanted, Runnable pause) {
    List<String> names = wanted.stream().map(each -> each.substring(0, each.indexOf('('))).toList();
    for (Method method : type.getDeclaredMethods()) {
      if (names.contains(method.getName())
          && wanted.contains(method.getName() + descriptor(method.getReturnType(), method))) {
        enqueue(method, tier, pause);
      }
    }
    for (Executable constructor : type.getDeclaredConstructors()) {
      if (wanted.contains("<init>" + descriptor(void.class, constructor))) {
        enqueue(constructor, tier, pause);
      }
    }
  }

  private void enqueue(Executable method, int tier, Runnable pause) {
    pause.run();
    if (jvm.getMethodCompilationLevel0(method, false) != OPTIMISING_TIER
        && jvm.enqueueMethodForCompilation0(method, tier, START_OF_METHOD)) {
      compiled++;
      queued.add(method);
    }
    while (queued.size() >= (tier == OPTIMISING_TIER ? MOST_QUEUED_TO_OPTIMISE : MOST_QUEUED)
        && !queued.removeIf(each -> !jvm.isMethodQueuedForCompilation0(each))) {
      Uninterruptibles.sleepUninterruptibly(POLL_PERIOD);
    }
  }

  private static String descriptor(Class<?> result, Executable method) {
    return MethodType.methodType(result, method.getParameterTypes()).descriptorString();
  }
}
