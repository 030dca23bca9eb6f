package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;

/**
 * A second copy of Muster's classes, with a few sources edited and compiled again. So the
 * production code needs no switches for bugs.
 */
final class Mutant extends URLClassLoader {
  private static final Path SOURCES = Path.of("muster-protocol/src/main/java/org/muster/protocol");
  private static final Pattern TOKEN = Pattern.compile("\\w+|\\S");

  /** Replaces the one place in a file where these tokens are, however they are laid out. */
  record Edit(String file, String before, String after) {
    String applyTo(String source) {
      String tokens =
          TOKEN
              .matcher(before)
              .results()
              .map(MatchResult::group)
              .map(Pattern::quote)
              .collect(Collectors.joining("\\s*"));
      Matcher matcher = Pattern.compile(tokens).matcher(source);
      assertThat(matcher.results().count())
          .as("Places in %s with `%s`. If that code has changed, plant the bug anew", file, before)
          .isOne();
      return matcher.replaceFirst(Matcher.quoteReplacement(after));
    }
  }

  private Mutant(URL[] urls) {
    super(urls, Mutant.class.getClassLoader());
  }

  static Mutant compile(List<Edit> edits, Path folder) throws IOException {
    Map<String, String> sources = new LinkedHashMap<>();
    for (Edit edit : edits) {
      String original = Files.readString(SOURCES.resolve(edit.file()));
      sources.put(edit.file(), edit.applyTo(sources.getOrDefault(edit.file(), original)));
    }
    Path classes = folder.resolve("classes");
    String classPath = System.getProperty("java.class.path");
    List<String> arguments =
        new ArrayList<>(List.of("-proc:none", "-cp", classPath, "-d", classes.toString()));
    for (Map.Entry<String, String> source : sources.entrySet()) {
      Path file = folder.resolve(source.getKey().replace('/', File.separatorChar));
      Files.createDirectories(file.getParent());
      arguments.add(Files.writeString(file, source.getValue()).toString());
    }
    ByteArrayOutputStream messages = new ByteArrayOutputStream();
    int status =
        ToolProvider.getSystemJavaCompiler()
            .run(null, messages, messages, arguments.toArray(String[]::new));
    assertThat(status).as("Compiling the mutant: %s", messages).isZero();
    List<URL> urls = new ArrayList<>(List.of(classes.toUri().toURL()));
    for (String entry : Splitter.on(File.pathSeparatorChar).split(classPath)) {
      urls.add(Path.of(entry).toUri().toURL());
    }
    return new Mutant(urls.toArray(URL[]::new));
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!name.startsWith("org.muster.")) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      return loaded == null ? findClass(name) : loaded;
    }
  }
}
