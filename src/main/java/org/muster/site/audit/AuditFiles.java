package org.muster.site.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** The audit log on disk. Every method blocks. One thread may write while any process reads. */
public final class AuditFiles {
  private static final String SUFFIX = ".jsonl";
  private static final int HOUR_CHARACTERS = "2027-01-04T13".length();

  private static final ObjectMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .defaultPropertyInclusion(
              JsonInclude.Value.construct(
                  JsonInclude.Include.NON_NULL, JsonInclude.Include.NON_NULL))
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  private final Path folder;
  private String writingTo = "";

  private AuditFiles(Path folder) {
    this.folder = folder;
  }

  public static AuditFiles under(Path stateFolder) {
    return new AuditFiles(stateFolder.resolve("audit"));
  }

  public Path folder() {
    return folder;
  }

  /** One line, as it is stored. */
  public static String format(AuditEntry entry) {
    try {
      return JSON.writeValueAsString(entry);
    } catch (JsonProcessingException e) {
      throw new IllegalStateException("An entry holds only text and numbers", e);
    }
  }

  /** Oldest first. A line that a crash cut short is reported and skipped. */
  public void read(Instant since, Consumer<AuditEntry> reader) throws IOException {
    String firstName = fileName(since.toString());
    for (Path file : files()) {
      if (file.getFileName().toString().compareTo(firstName) >= 0) {
        read(file, since, reader);
      }
    }
  }

  /** Whenever a new file begins, the oldest go until the rest fit {@code keptBytes}. */
  synchronized void append(List<AuditEntry> entries, long keptBytes) throws IOException {
    String name = fileName(entries.getLast().at());
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    if (!name.equals(writingTo)) {
      Files.createDirectories(folder);
      trim(keptBytes);
      if (Files.exists(folder.resolve(name))) {
        // The last write to it may have been torn.
        lines.write('\n');
      }
    }
    for (AuditEntry entry : entries) {
      JSON.writeValue(lines, entry);
      lines.write('\n');
    }
    writingTo = "";
    Files.write(folder.resolve(name), lines.toByteArray(), CREATE, APPEND);
    writingTo = name;
  }

  private static void read(Path file, Instant since, Consumer<AuditEntry> reader)
      throws IOException {
    try (var lines = new BufferedReader(new InputStreamReader(Files.newInputStream(file), UTF_8))) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        if (line.isEmpty()) {
          continue;
        }
        try {
          AuditEntry entry = JSON.readValue(line, AuditEntry.class);
          if (!entry.time().isBefore(since)) {
            reader.accept(entry);
          }
        } catch (JsonProcessingException e) {
          LoggerFactory.getLogger(AuditFiles.class).warn("Skipped a damaged line of {}", file);
        }
      }
    }
  }

  private void trim(long keptBytes) throws IOException {
    long bytes = 0;
    for (Path file : files().reversed()) {
      long newer = bytes;
      bytes += Files.size(file);
      if (bytes > keptBytes && newer > 0) {
        Files.delete(file);
      }
    }
  }

  private List<Path> files() throws IOException {
    if (!Files.isDirectory(folder)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(file -> file.toString().endsWith(SUFFIX)).sorted().toList();
    }
  }

  private static String fileName(String time) {
    return time.substring(0, HOUR_CHARACTERS) + SUFFIX;
  }
}
