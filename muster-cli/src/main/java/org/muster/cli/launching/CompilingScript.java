package org.muster.cli.launching;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.muster.peer.warming.Precompiler;

/** Makes the {@link Precompiler}'s script from the log of a JVM that has been at work. */
final class CompilingScript {
  // A hidden class, such as a lambda's, cannot be looked up. Its name ends in an address.
  private static final Pattern INITIALISED = Pattern.compile("Initializing '([\\w/$]+)'");
  private static final Pattern COMPILED =
      Pattern.compile("Installing method \\((\\d)\\) ([\\w.$]+)\\.([\\w$<>]+\\(\\S+)");

  /** These gain the most from being optimised. */
  static final String KERNELS = "org.muster.engine.kernels.";

  private static final int PLAIN_TIER = 1;
  private static final int COUNTING_TIER = 2;

  private record Member(String type, String signature) {}

  private CompilingScript() {}

  /** The option with which a JVM writes such a log. */
  static String loggingTo(Path log) {
    return "-Xlog:class+init,nmethod+install:file=\"" + log + "\":none:filecount=0";
  }

  /**
   * All classes come first, since code that is compiled before its classes are ready is slower.
   * Then each method gets the quick compiler's code. Last, those that the JVM optimised are
   * optimised in the same order, which has the busiest first, but for those of its start. The
   * kernels come before most of the quick code.
   *
   * <p>Until then their code counts its calls, so that the JVM can optimise them sooner. Compiling
   * such code also attaches the recorded profile, by which callers decide what to inline.
   *
   * @param lengthOfStart how much of the log was written before the peers were given any work
   */
  static List<String> from(String log, long lengthOfStart) {
    Set<Member> all = new LinkedHashSet<>();
    Set<Member> optimised = new LinkedHashSet<>();
    Set<Member> optimisedInStart = new LinkedHashSet<>();
    for (MatchResult found : COMPILED.matcher(log).results().toList()) {
      Member member = new Member(found.group(2), found.group(3));
      all.add(member);
      if (Integer.parseInt(found.group(1)) == Precompiler.OPTIMISING_TIER) {
        (found.start() < lengthOfStart ? optimisedInStart : optimised).add(member);
      }
    }
    optimised.addAll(optimisedInStart);
    Set<Member> kernels = Sets.filter(optimised, member -> member.type().startsWith(KERNELS));
    return Streams.concat(
            INITIALISED.matcher(log).results().map(found -> found.group(1).replace('/', '.')),
            byClass(optimised, COUNTING_TIER),
            optimising(kernels),
            byClass(Sets.difference(all, optimised), PLAIN_TIER),
            optimising(Sets.difference(optimised, kernels)))
        .toList();
  }

  private static Stream<String> optimising(Set<Member> members) {
    return members.stream().flatMap(each -> byClass(Set.of(each), Precompiler.OPTIMISING_TIER));
  }

  private static Stream<String> byClass(Set<Member> members, int tier) {
    SetMultimap<String, String> methods = LinkedHashMultimap.create();
    members.forEach(member -> methods.put(member.type(), member.signature()));
    return methods.keySet().stream()
        .map(type -> type + " " + tier + " " + String.join(" ", methods.get(type)));
  }

  /** Writes the jar that a JVM needs on its boot class path to follow a script. */
  static void writeBootJar(Path file) throws IOException {
    String name = "jdk/test/whitebox/WhiteBox.class";
    try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(file))) {
      jar.putNextEntry(new JarEntry(name));
      Resources.copy(Resources.getResource(name), jar);
    }
  }
}
