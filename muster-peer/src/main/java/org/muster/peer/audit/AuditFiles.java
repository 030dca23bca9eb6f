package org.muster.peer.audit;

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
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The audit log on disk. Every method blocks. One thread may write while any process reads.
 *
 * <p>Entries are appended to a file that is named for their hour. When the hour is over, that file
 * is replaced by a folder with one compressed file for each asking site, so that {@link FairShares}
 * can drop one site's entries and keep the others'.
 */
public final class AuditFiles {
  private static final String OPEN = ".jsonl";
  private static final String CLOSED = ".jsonl.gz";
  private static final String UNFINISHED = "closing";

  /** While an hour is closed, at most about this many characters of it are held in memory. */
  private static final int BUFFERED_CHARACTERS = 4 << 20;

  private static final int HOUR_CHARACTERS = "2027-01-04T13".length();

  private static final Pattern HOUR = Pattern.compile("\\d{4}-\\d\\d-\\d\\dT\\d\\d");
  private static final Logger LOG = LoggerFactory.getLogger(AuditFiles.class);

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
  private @Nullable FairShares shares;
  private @Nullable Path open;
  private boolean mayBeTorn;
  private volatile boolean fillingTooFast;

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

  /** How many bytes this text takes in an entry, at most. */
  public static long bytesOf(String text) {
    return text.chars()
        .mapToLong(c -> c == '\n' || c == '"' || c == '\\' ? 2 : c < ' ' || c > '~' ? 6 : 1)
        .sum();
  }

  /** Reads the entries, oldest first. A line that a crash cut short is reported and skipped. */
  public void read(Instant since, Consumer<AuditEntry> reader) throws IOException {
    String firstHour = hourOf(since.toString());
    Map<String, List<Path>> hours = new TreeMap<>();
    for (Path path : hours()) {
      hours.computeIfAbsent(hourOf(path), _ -> new ArrayList<>()).add(path);
    }
    for (Map.Entry<String, List<Path>> hour : hours.entrySet()) {
      if (hour.getKey().compareTo(firstHour) >= 0) {
        List<AuditEntry> entries = new ArrayList<>();
        for (Path path : hour.getValue()) {
          for (Path file : Files.isDirectory(path) ? list(path) : List.of(path)) {
            readEntries(file, (entry, _) -> entries.add(entry));
          }
        }
        entries.removeIf(entry -> entry.time().isBefore(since));
        entries.sort(Comparator.comparing(AuditEntry::time));
        entries.forEach(reader);
      }
    }
  }

  /**
   * Appends entries, and then makes the log fit {@code keptBytes}.
   *
   * @return the asking sites for which the log has no more room
   */
  synchronized Set<String> append(List<AuditEntry> entries, long keptBytes) throws IOException {
    Path file = folder.resolve(hourOf(entries.getLast().at()) + OPEN);
    FairShares known = shares;
    if (known == null || !file.equals(open)) {
      known = closeOpenHours();
      open = file;
    }
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    if (mayBeTorn) {
      lines.write('\n');
    }
    for (AuditEntry entry : entries) {
      int before = lines.size();
      JSON.writeValue(lines, entry);
      lines.write('\n');
      known.addOpen(entry.asked().site(), lines.size() - before);
    }
    mayBeTorn = true;
    Files.write(file, lines.toByteArray(), CREATE, APPEND);
    mayBeTorn = false;
    Instant now = entries.getLast().time();
    known.trim(keptBytes, now);
    if (known.totalBytes() > keptBytes) {
      known = closeOpenHours();
      known.trim(keptBytes, now);
      known.forceWithin(keptBytes);
    }
    fillingTooFast = known.isFillingTooFast(keptBytes, now);
    return known.crowdedOut(keptBytes);
  }

  /**
   * Whether, at the last append, the log was nearly full of entries less than a month old. It does
   * not block.
   */
  public boolean isFillingTooFast() {
    return fillingTooFast;
  }

  /** Closes every open file, and measures the closed ones if that has not been done yet. */
  private FairShares closeOpenHours() throws IOException {
    Files.createDirectories(folder);
    FairShares known = shares;
    // If this fails, the closed files are measured again next time.
    shares = null;
    if (known == null) {
      known = new FairShares();
      for (Path closed : hours()) {
        if (Files.isDirectory(closed)) {
          count(closed, known);
        }
      }
    }
    for (Path path : hours()) {
      if (!Files.isDirectory(path)) {
        count(close(path), known);
      }
    }
    known.forgetOpen();
    shares = known;
    return known;
  }

  private static void count(Path closed, FairShares shares) throws IOException {
    Instant hour = Instant.parse(hourOf(closed) + ":00:00Z");
    for (Path file : list(closed)) {
      String name = file.getFileName().toString();
      shares.addClosed(name.replace(CLOSED, ""), file, hour, Files.size(file));
    }
  }

  /** Splits an open file's lines by asking site into a new folder, and returns that folder. */
  private Path close(Path file) throws IOException {
    Path unfinished = folder.resolve(UNFINISHED);
    Files.createDirectories(unfinished);
    for (Path leftover : list(unfinished)) {
      Files.delete(leftover);
    }
    Map<String, StringBuilder> linesByAsker = new HashMap<>();
    AtomicInteger buffered = new AtomicInteger();
    readEntries(
        file,
        (entry, line) -> {
          linesByAsker
              .computeIfAbsent(entry.asked().site(), _ -> new StringBuilder())
              .append(line)
              .append('\n');
          if (buffered.addAndGet(line.length()) > BUFFERED_CHARACTERS) {
            compress(linesByAsker, unfinished);
            buffered.set(0);
          }
        });
    compress(linesByAsker, unfinished);
    // An hour is closed more than once if the peer restarts, or the log fills, during it.
    Path closed = folder.resolve(hourOf(file) + ".1");
    for (int part = 2; Files.exists(closed); part++) {
      closed = folder.resolve(hourOf(file) + "." + part);
    }
    Files.move(unfinished, closed);
    Files.delete(file);
    return closed;
  }

  /** Appends each site's lines to its file, and forgets them. */
  private static void compress(Map<String, StringBuilder> linesByAsker, Path closed)
      throws IOException {
    for (Map.Entry<String, StringBuilder> lines : linesByAsker.entrySet()) {
      Path file = closed.resolve(lines.getKey() + CLOSED);
      try (OutputStream output =
          new GZIPOutputStream(Files.newOutputStream(file, CREATE, APPEND))) {
        output.write(lines.getValue().toString().getBytes(UTF_8));
      }
    }
    linesByAsker.clear();
  }

  private interface EntryReader {
    void accept(AuditEntry entry, String line) throws IOException;
  }

  private static void readEntries(Path file, EntryReader reader) throws IOException {
    try (InputStream stored = Files.newInputStream(file);
        InputStream plain =
            file.toString().endsWith(CLOSED) ? new GZIPInputStream(stored) : stored;
        var lines = new BufferedReader(new InputStreamReader(plain, UTF_8))) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        try {
          if (!line.isEmpty()) {
            reader.accept(JSON.readValue(line, AuditEntry.class), line);
          }
        } catch (JsonProcessingException e) {
          LOG.warn("Skipped a damaged line of {}", file);
        }
      }
    } catch (NoSuchFileException | EOFException | ZipException e) {
      LOG.warn("Skipped the rest of {}, which is damaged or has just been moved", file);
    }
  }

  /** The open files and the folders of closed ones, oldest first. */
  private List<Path> hours() throws IOException {
    return list(folder).stream()
        .filter(path -> HOUR.matcher(path.getFileName().toString()).lookingAt())
        .toList();
  }

  private static List<Path> list(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.list(folder)) {
      return paths.sorted().toList();
    }
  }

  private static String hourOf(Path path) {
    return hourOf(path.getFileName().toString());
  }

  private static String hourOf(String time) {
    return time.substring(0, HOUR_CHARACTERS);
  }
}
