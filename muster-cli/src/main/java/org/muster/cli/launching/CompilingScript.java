package org.muster.cli.launching;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.muster.peer.warming.Precompiler;

/** Makes the {@link Precompiler}'s script from the log of a JVM that has been at work. */
final class CompilingScript {
  // A hidden class, such as a lambda's, cannot be looked up. Its name ends in an address.
  private static final Pattern INITIALISED = Pattern.compile("Initializing '([\\w/$]+)'");
  private static final Pattern COMPILED =
      Pattern.compile("Installing method \\((\\d)\\) ([\\w.$]+)\\.([\\w$<>]+\\(\\S+)");

  private static final int QUICK_TIER = 1;
  private static final int OPTIMISING_TIER = 4;

  private record Member(String type, String signature) {}

  private CompilingScript() {}

  /** The option with which a JVM writes such a log. */
  static String loggingTo(Path log) {
    return "-Xlog:class+init,nmethod+install:file=\"" + log + "\":none:filecount=0";
  }

  /** All classes come first, since code that is compiled before its classes are ready is slower. */
  static List<String> from(String log) {
    Map<Member, Integer> tiers = new LinkedHashMap<>();
    COMPILED
        .matcher(log)
        .results()
        .forEach(
            found ->
                tiers.merge(
                    new Member(found.group(2), found.group(3)),
                    found.group(1).equals("4") ? 4 : 1,
                    (a, later) -> Math.max(a, later)));
    SetMultimap<String, String> methods = LinkedHashMultimap.create();
    tiers.forEach(
        (member, tier) -> {
          if (tier == QUICK_TIER || tier == OPTIMISING_TIER) {
            methods.put(member.type() + " " + tier, member.signature());
          }
        });
    return Stream.concat(
            INITIALISED.matcher(log).results().map(found -> found.group(1).replace('/', '.')),
            methods.keySet().stream().map(key -> key + " " + String.join(" ", methods.get(key))))
        .toList();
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
