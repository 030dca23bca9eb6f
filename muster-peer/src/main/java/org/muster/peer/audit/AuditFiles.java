package org.muster.peer.audit;

import static com.google.common.io.RecursiveDeleteOption.ALLOW_INSECURE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.base.Strings;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;
import org.muster.core.files.Commit;
import org.muster.core.files.DurableFiles;
import org.muster.core.files.FileSystemSync;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The audit log on disk. Every method blocks. One thread may append and another may tidy, while any
 * process reads.
 *
 * <p>Entries are appended to a file that is named for their hour. When the hour is over, that file
 * is replaced by a folder with one compressed file for each asking site, so that {@link FairShares}
 * can drop one site's entries and keep the others'. The folder takes the file's name, so if a crash
 * leaves both, it is plain that the file is not to be read.
 */
public final class AuditFiles {
  static final String CLOSED = ".jsonl.gz";
  private static final String UNFINISHED = "closing";

  /** The files of an hour with more askers share one sync. */
  private static final int MOST_SYNCED_ONE_BY_ONE = 4;

  /** SQL of more characters than this is long. */
  private static final int SHORT_SQL_CHARACTERS = 2_000;

  /** While an hour is read, at most about this many characters of long SQL are held in memory. */
  private static final int HELD_LONG_SQL_CHARACTERS = 16 << 20;

  /** The reserve for a full disk is this part of the log's size, which is 4 MiB by default. */
  private static final int RESERVE_DIVISOR = 512;

  private static final int MOST_RESERVE_BYTES = 64 << 20;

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

  private interface LineReader {
    /** Throws a {@link JsonProcessingException} if the line is damaged. */
    void read(String line) throws IOException;
  }

  private final Path folder;
  private final OpenFiles.Opener opener;
  private @Nullable FairShares shares;
  private @Nullable OpenFiles open;
  private volatile @Nullable String lastAppendedAt;
  private volatile boolean fillingTooFast;

  AuditFiles(Path stateFolder, OpenFiles.Opener opener) {
    this.folder = stateFolder.resolve("audit");
    this.opener = opener;
  }

  public static AuditFiles under(Path stateFolder) {
    return new AuditFiles(stateFolder, OpenFiles.REAL_DISK);
  }

  public Path folder() {
    return folder;
  }

  /** The name that a file of entries keeps when it is compressed. Other files have none. */
  public static Optional<String> lastingNameOf(String file) {
    return HOUR.matcher(file).lookingAt()
        ? Optional.of(file.replace(OpenFiles.SUFFIX, ""))
        : Optional.empty();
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
    long bytes = 0;
    for (int place = 0; place < text.length(); place++) {
      char c = text.charAt(place);
      bytes += c == '\n' || c == '"' || c == '\\' ? 2 : c < ' ' || c > '~' ? 6 : 1;
    }
    return bytes;
  }

  /**
   * Reads the entries, oldest first. The start of a question is left out if its end follows in the
   * same hour. A line that a crash cut short is reported and skipped.
   *
   * <p>An hour with very much long SQL is read in parts, each as if it were an hour. The order then
   * holds only for each asking site.
   */
  public void read(Instant since, Consumer<AuditEntry> reader) throws IOException {
    for (Set<Path> hour : foldersByHour(since)) {
      readHour(hour, since, reader);
    }
  }

  /** Reads what each entry has used up, oldest first. It is much quicker than {@link #read}. */
  public void readUsage(Instant since, Consumer<Usage> reader) throws IOException {
    for (Set<Path> hour : foldersByHour(since)) {
      List<Usage> usages = new ArrayList<>();
      for (Path closed : hour) {
        readOpenOrClosed(closed, line -> usages.add(Usage.parse(JSON.getFactory(), line)));
      }
      usages.removeIf(usage -> usage.time().isBefore(since));
      usages.sort(Comparator.comparing(Usage::time));
      usages.forEach(reader);
    }
  }

  private Collection<Set<Path>> foldersByHour(Instant since) throws IOException {
    NavigableMap<String, Set<Path>> hours = new TreeMap<>();
    for (Path path : hours()) {
      hours.computeIfAbsent(hourOf(path), _ -> new TreeSet<>()).add(closedFolderOf(path));
    }
    return hours.tailMap(hourOf(since.toString())).values();
  }

  private static void readHour(Set<Path> folders, Instant since, Consumer<AuditEntry> reader)
      throws IOException {
    List<AuditEntry> entries = new ArrayList<>();
    AtomicInteger longSql = new AtomicInteger();
    for (Path closed : folders) {
      readOpenOrClosed(
          closed,
          line -> {
            AuditEntry entry = JSON.readValue(line, AuditEntry.class);
            entries.add(entry);
            int length =
                entry.asked().sql().length() + Strings.nullToEmpty(entry.packedSql()).length();
            if (length > SHORT_SQL_CHARACTERS
                && longSql.addAndGet(length) > HELD_LONG_SQL_CHARACTERS) {
              drain(entries, since, reader);
              longSql.set(0);
            }
          });
    }
    drain(entries, since, reader);
  }

  private static void drain(List<AuditEntry> entries, Instant since, Consumer<AuditEntry> reader) {
    entries.removeIf(entry -> entry.time().isBefore(since));
    entries.sort(Comparator.comparing(AuditEntry::time));
    withoutEndedStarts(entries).forEach(reader);
    entries.clear();
  }

  /** Begins to append entries. Only one append may be under way. */
  Commit append(List<AuditEntry> entries) throws IOException {
    ByteString.Output lines = ByteString.newOutput();
    Map<String, Long> bytesByAsker = new HashMap<>();
    for (AuditEntry entry : entries) {
      long before = lines.size();
      JSON.writeValue(lines, entry);
      lines.write('\n');
      bytesByAsker.merge(entry.asked().site(), lines.size() - before, Long::sum);
    }
    String at = entries.getLast().at();
    Commit commit =
        open().append(hourOf(at), new OpenFiles.Lines(lines.toByteString(), bytesByAsker));
    lastAppendedAt = at;
    return commit;
  }

  /**
   * Renews the reserve, compresses the finished files, and makes the log fit {@code limitBytes}.
   *
   * @return the asking sites for which the log has no more room
   */
  Set<String> tidy(long limitBytes) throws IOException {
    int reserveBytes = (int) Math.min(limitBytes / RESERVE_DIVISOR, MOST_RESERVE_BYTES);
    long keptBytes = limitBytes - reserveBytes;
    open().renewReserve(reserveBytes);
    FairShares known = closeFinishedFiles();
    String at = lastAppendedAt;
    if (at == null) {
      return Set.of();
    }
    Instant now = Instant.parse(at);
    known.trim(keptBytes, now);
    if (known.totalBytes() > keptBytes) {
      open().finishCurrent();
      known = closeFinishedFiles();
      known.trim(keptBytes, now);
      known.forceWithin(keptBytes);
    }
    fillingTooFast = known.isFillingTooFast(keptBytes, now);
    return known.crowdedOut(keptBytes);
  }

  /**
   * Whether, when it was last tidied, the log was nearly full of entries less than a month old. It
   * does not block.
   */
  public boolean isFillingTooFast() {
    return fillingTooFast;
  }

  private synchronized OpenFiles open() throws IOException {
    if (open == null) {
      open = new OpenFiles(folder, hours().stream().filter(Files::isRegularFile).toList(), opener);
    }
    return open;
  }

  /** Closes the finished files, and measures the closed ones if that has not been done yet. */
  private FairShares closeFinishedFiles() throws IOException {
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
    for (Path file : open().finished()) {
      Path closed = closedFolderOf(file);
      if (!Files.exists(closed) && Files.exists(file) && Files.size(file) > 0) {
        close(file, closed);
        count(closed, known);
      } else {
        // An earlier attempt may have ended before the folder's name was synced.
        DurableFiles.sync(folder);
      }
      DurableFiles.delete(file);
      open().forget(file);
    }
    known.forgetOpen();
    open().bytesByAsker().forEach(known::addOpen);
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

  /** Makes the folder that replaces an open file. It appears whole and synced, or not at all. */
  private void close(Path file, Path closed) throws IOException {
    Path unfinished = folder.resolve(UNFINISHED);
    Files.createDirectories(unfinished);
    try (FileSystemSync syncer = new FileSystemSync(unfinished, MOST_SYNCED_ONE_BY_ONE)) {
      MoreFiles.deleteDirectoryContents(unfinished, ALLOW_INSECURE);
      HourSplitter.split(file, unfinished);
      List<Path> written = new ArrayList<>(list(unfinished));
      written.add(unfinished);
      if (!syncer.trySyncTogether(written)) {
        for (Path path : written) {
          syncer.sync(path);
        }
      }
    } catch (IOException failure) {
      // On a full disk, the parts would take the room that new entries need.
      MoreFiles.deleteDirectoryContents(unfinished, ALLOW_INSECURE);
      throw failure;
    }
    DurableFiles.move(unfinished, closed);
  }

  /** Reads a closed folder, or else the open file that it will replace. */
  private static void readOpenOrClosed(Path closed, LineReader reader) throws IOException {
    Path open = closed.resolveSibling(closed.getFileName() + OpenFiles.SUFFIX);
    if (Files.isDirectory(closed) || !readEntries(open, reader)) {
      for (Path file : list(closed)) {
        readEntries(file, reader);
      }
    }
  }

  /** Moves what the start of each question was charged to its end, if it has one. */
  private static List<AuditEntry> withoutEndedStarts(List<AuditEntry> entries) {
    Map<Integer, AuditEntry> kept = new LinkedHashMap<>();
    Map<AuditEntry.Asked, Integer> starts = new HashMap<>();
    for (int place = 0; place < entries.size(); place++) {
      AuditEntry entry = entries.get(place);
      if (entry.outcome() == AuditEntry.Outcome.STARTED) {
        starts.put(entry.asked(), place);
      } else if (entry.outcome().wasAdmitted() && starts.containsKey(entry.asked())) {
        entry = entry.withStart(requireNonNull(kept.remove(starts.remove(entry.asked()))));
      }
      kept.put(place, entry);
    }
    return List.copyOf(kept.values());
  }

  /** Returns false if there is no such file. */
  private static boolean readEntries(Path file, LineReader reader) throws IOException {
    try (InputStream stored = Files.newInputStream(file);
        InputStream plain =
            file.toString().endsWith(CLOSED) ? new GZIPInputStream(stored) : stored;
        var lines = new BufferedReader(new InputStreamReader(plain, UTF_8))) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        try {
          if (!line.isBlank()) {
            reader.read(line);
          }
        } catch (JsonProcessingException e) {
          LOG.warn("Skipped a damaged line of {}", file);
        }
      }
    } catch (NoSuchFileException moved) {
      return false;
    } catch (EOFException | ZipException e) {
      LOG.warn("Skipped the rest of {}, which is damaged", file);
    }
    return true;
  }

  /** The open files and the folders of closed ones, oldest first. */
  private List<Path> hours() throws IOException {
    return list(folder).stream()
        .filter(path -> lastingNameOf(path.getFileName().toString()).isPresent())
        .toList();
  }

  private static List<Path> list(Path folder) throws IOException {
    if (Files.notExists(folder)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.list(folder)) {
      return paths.sorted().toList();
    }
  }

  /** The folder that replaces an open file. A closed folder is its own. */
  static Path closedFolderOf(Path path) {
    return path.resolveSibling(path.getFileName().toString().replace(OpenFiles.SUFFIX, ""));
  }

  static String hourOf(Path path) {
    return hourOf(path.getFileName().toString());
  }

  private static String hourOf(String time) {
    return time.substring(0, HOUR_CHARACTERS);
  }
}
