package org.muster.ingest.sources;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Maps;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.files.Compression;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.LineReader;
import org.muster.ingest.sources.FolderCache.Version;
import org.muster.ingest.sources.LogReading.Opener;
import org.muster.store.SiteStore;

/**
 * The files that a log has been rotated into, such as conn.log.1, conn.1.log and
 * conn.log-20270104.gz. They lie in its own folder, or in dated folders beside that one. A link has
 * the rotations of its target too.
 */
final class Rotations {
  /** A file that cannot be unpacked is assumed to be still under compression for this long. */
  private static final Duration TIME_TO_COMPRESS = Duration.ofMinutes(1);

  /** The fault may have been the disk's, so they are tried again. */
  private static final Duration BROKEN_FILES_REST = Duration.ofHours(1);

  private static final Pattern DATED_FOLDER = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");
  private static final Pattern DATE =
      Pattern.compile("\\d{10,}|20\\d\\d[-._]?[01]\\d[-._]?[0-3]\\d([-._T:]?\\d\\d)*");
  private static final Pattern NUMBERED = Pattern.compile(".*\\.\\d[^.]*");
  private static final Pattern PACKED = Pattern.compile("\\.(gz|bz2|xz|zst)$");
  private static final int DATED_FOLDERS_READ = 31;
  private static final int MOST_LINKS = 40;
  private static final int SUPERSEDED_CACHED = 4_096;

  record Rotated(Path path, long modifiedMillis, FileStart start) {}

  private final Path live;
  private final Path folder;
  private final Pattern names;
  private final SourceIndex followed;
  private final FolderCache folders;
  private Predicate<Path> fitsPattern = _ -> false;

  private final Cache<Version, BrokenArchiveException> broken =
      CacheBuilder.newBuilder().concurrencyLevel(1).expireAfterWrite(BROKEN_FILES_REST).build();
  private final Cache<Rotated, Boolean> superseded =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(SUPERSEDED_CACHED).build();
  private @Nullable Path unreadable;
  private long unreadableMillis;

  /**
   * @param followed the files of all the site's sources, which may change
   */
  Rotations(Path log, SourceIndex followed) {
    live = log.toAbsolutePath().normalize();
    folder = live.resolveSibling(".").normalize();
    names = rotatedNames(live);
    this.followed = followed;
    folders = followed.folders;
  }

  /** Names the files that the log's pattern will follow, as soon as it has seen them. */
  void leaveToPattern(Predicate<Path> fits) {
    fitsPattern = fits;
  }

  private boolean isOfAnotherLog(Path file) {
    return followed.withStemOf(file).stream()
        .anyMatch(log -> !log.equals(live) && isRotationOf(log, file));
  }

  /**
   * Returns the rotated files, with the oldest first. One that is renamed while they are described
   * would be missing, and pass for lost. So they are described until none has moved meanwhile.
   */
  List<Rotated> list() throws IOException {
    while (true) {
      Map<Path, Object> before = inodes();
      try {
        List<Rotated> found = describeAll(before.keySet());
        if (before.equals(inodes())) {
          return found;
        }
      } catch (IOException e) {
        if (before.equals(inodes())) {
          throw e;
        }
      }
    }
  }

  /** Returns the rotated files, and then a stray with the rotations that lie beside it. */
  List<Rotated> withStray(List<Rotated> rotated, Optional<Path> stray) {
    Stream<Path> beside =
        stray.stream()
            .flatMap(
                last ->
                    Stream.concat(
                            namedIn(last.resolveSibling(".")),
                            entries(last.resolveSibling("."), unpackedName(last)))
                        .filter(file -> isRotation(file) || isSameFile(file, last)));
    return Stream.concat(rotated.stream(), unfollowed(beside).stream()).distinct().toList();
  }

  /** A name that vanishes before its inode is read gets a value that equals no other. */
  private Map<Path, Object> inodes() throws IOException {
    List<Path> files = new ArrayList<>(folders.list(folder).startingWith(stemOf(live)).toList());
    entries(folder.resolveSibling("."), "20")
        .filter(sibling -> DATED_FOLDER.matcher(nameOf(sibling)).matches())
        .filter(sibling -> !sibling.normalize().equals(folder))
        .sorted(Comparator.reverseOrder())
        .limit(DATED_FOLDERS_READ)
        .flatMap(this::namedIn)
        .forEach(files::add);
    Map<Path, Object> inodes = new HashMap<>();
    for (Path file : files.stream().filter(this::isRotation).toList()) {
      try {
        inodes.put(
            file, Files.readAttributes(file, BasicFileAttributes.class, NOFOLLOW_LINKS).fileKey());
      } catch (NoSuchFileException renamed) {
        inodes.put(file, renamed);
      }
    }
    Path target = targetOf(live);
    if (!target.equals(live) && !followed.contains(target)) {
      Set<Object> own = new HashSet<>(inodes.values());
      inodes.putAll(
          Maps.filterValues(new Rotations(target, followed).inodes(), key -> !own.contains(key)));
    }
    return inodes;
  }

  /** Returns the name that a chain of links ends in, even if that has no file just now. */
  static Path targetOf(Path name) {
    Path target = name;
    try {
      for (int links = 0; links < MOST_LINKS && Files.isSymbolicLink(target); links++) {
        Path folder = target.resolveSibling(".").toRealPath();
        target = folder.resolve(Files.readSymbolicLink(target)).normalize();
      }
    } catch (IOException changedMeanwhile) {
      return name;
    }
    return Files.isSymbolicLink(target) ? name : target;
  }

  private List<Rotated> describeAll(Collection<Path> files) throws IOException {
    unreadable = null;
    List<Rotated> found = new ArrayList<>();
    for (Path file : files) {
      try {
        describe(file).ifPresent(found::add);
      } catch (IOException e) {
        long modified = Files.getLastModifiedTime(file).toMillis();
        if (!isSettled(modified)) {
          throw e;
        }
        if (unreadable == null || modified > unreadableMillis) {
          unreadable = file;
          unreadableMillis = modified;
        }
      }
    }
    found.sort(Comparator.comparingLong(Rotated::modifiedMillis).thenComparing(Rotated::path));
    return found;
  }

  /**
   * Returns a rotated file, of this time or later, that the last {@link #list} had to leave out.
   */
  Optional<Path> unreadable(long sinceMillis) {
    return Optional.ofNullable(unreadable)
        .filter(file -> unreadableMillis >= sinceMillis && Files.exists(file));
  }

  /** Returns the files with the log's names in the folders below and beside its own. */
  List<Rotated> nearby() {
    return unfollowed(
        folders
            .near(folder)
            .flatMap(this::namedIn)
            .filter(file -> isRotation(file) || nameOf(file).equals(nameOf(live))));
  }

  /**
   * Returns the other files that the log could have become: those nearby, and any in its folder.
   * They may as well be another log's. This looks at every file, so try {@link #nearby} first.
   */
  List<Rotated> strays() {
    return Stream.concat(unfollowed(entries(folder, "")).stream(), nearby().stream())
        .distinct()
        .toList();
  }

  /**
   * Returns the other logs that begin as the live file does, or may yet: those of its name in the
   * folders below and beside its own, and if asked those in its own.
   */
  List<Path> twinsOf(FileStart start, boolean looksInOwnFolder) {
    Stream<Path> namesakes =
        folders
            .near(folder)
            .map(each -> each.resolve(nameOf(live)))
            .filter(file -> !followed.contains(file) && Files.exists(file));
    Stream<Path> neighbours = looksInOwnFolder ? entries(folder, "") : Stream.empty();
    return unfollowed(Stream.concat(namesakes, neighbours).filter(file -> !isRotation(file)))
        .stream()
        .filter(
            file ->
                file.start().matches(start.fingerprint())
                    || start.matches(file.start().fingerprint())
                    || (file.start().bytes().isEmpty() && !isInOwnFolder(file)))
        .map(Rotated::path)
        .toList();
  }

  /** None may be read as the log's: see {@link FileChooser#ownStrays}. */
  List<Rotated> straysStartingWith(Fingerprint wanted) {
    List<Rotated> found = startingWith(wanted, nearby());
    return found.isEmpty() ? startingWith(wanted, strays()) : found;
  }

  /** Finds a file in the log's folder, whatever its name. */
  List<Rotated> withInode(long inode) {
    return unfollowed(Stream.ofNullable(folders.listIfAllowed(folder).byInode.get().get(inode)));
  }

  boolean isInOwnFolder(Rotated file) {
    return folder.equals(file.path().getParent());
  }

  /**
   * If a stray is in another folder, returns the files there that are later than it and than a
   * time. A dated folder is one with those beside it.
   */
  List<Rotated> archivedAfter(Rotated stray, long sinceMillis) {
    Path archive = stray.path().resolveSibling(".").normalize();
    Predicate<Path> isDated = each -> DATED_FOLDER.matcher(nameOf(each)).matches();
    Stream<Path> archives =
        isDated.test(archive)
            ? entries(archive.resolveSibling("."), "").filter(isDated)
            : Stream.of(archive);
    long after = Math.max(stray.modifiedMillis(), sinceMillis);
    return archive.equals(folder)
        ? List.of()
        : unfollowed(
            archives
                .flatMap(each -> entries(each, ""))
                .filter(file -> file.toFile().lastModified() > after));
  }

  /** Describes those of the files that are no source's, and can be read. */
  List<Rotated> unfollowed(Stream<Path> files) {
    List<Rotated> found = new ArrayList<>();
    for (Path file : files.distinct().toList()) {
      try {
        if (!followed.contains(file) && !isLive(file)) {
          describe(file).ifPresent(found::add);
        }
      } catch (IOException notOursToRead) {
        // If it was the file that is sought, that is reported as gone.
      }
    }
    return found;
  }

  static List<Rotated> startingWith(Fingerprint wanted, List<Rotated> files) {
    return files.stream().filter(file -> file.start().matches(wanted)).toList();
  }

  /** Returns whether two paths are the same, but for the ending that compression adds. */
  static boolean isSameFile(Path one, Path other) {
    return Stream.of(one, other)
            .map(path -> path.toAbsolutePath().normalize().toString())
            .map(path -> PACKED.matcher(path).replaceFirst(""))
            .distinct()
            .count()
        == 1;
  }

  /** Returns whether the live file begins with all that a rotated one has. */
  boolean isCopyOfLive(Rotated file) {
    return begins(live, file.path());
  }

  /**
   * Returns whether another rotation begins with all that this one has, and is longer or later.
   * That is so if the file was copied and then not truncated, perhaps because the power failed amid
   * the copying.
   *
   * @param rotated the files as {@link #list} gives them
   */
  boolean isSuperseded(Rotated file, List<Rotated> rotated) {
    Fingerprint start = file.start().fingerprint();
    boolean isLater = false;
    for (Rotated other : rotated) {
      if (other.equals(file)) {
        isLater = true;
      } else if (superseded.getIfPresent(file) == null
          && other.start().matches(start)
          && begins(other.path(), file.path())
          && (isLater || hasMore(other.path(), file.path()))) {
        superseded.put(file, true);
      }
    }
    return superseded.getIfPresent(file) != null;
  }

  /**
   * A comparison also fails if the one file has just been compressed into the other, and deleted.
   */
  private static boolean hasMore(Path file, Path than) {
    return !begins(than, file) && Files.exists(file);
  }

  private static boolean begins(Path whole, Path part) {
    try (InputStream rawPart = Files.newInputStream(part);
        InputStream copy = Compression.undo(rawPart);
        InputStream rawWhole = Files.newInputStream(whole);
        InputStream original = Compression.undo(rawWhole)) {
      byte[] piece;
      do {
        piece = copy.readNBytes(1 << 16);
      } while (piece.length > 0 && Arrays.equals(piece, original.readNBytes(piece.length)));
      // A damaged archive gives no line, so it cannot stand for another file.
      if (piece.length == 0) {
        Compression.check(whole);
      }
      return piece.length == 0;
    } catch (IOException readingItWillTell) {
      return false;
    }
  }

  /** Hashes a file's first megabyte after any zeros. It is empty if the file cannot be read. */
  static OptionalLong contentOf(Rotated file) {
    try (InputStream raw = Files.newInputStream(file.path());
        InputStream in = Compression.undo(raw)) {
      LineReader lines = new LineReader(in);
      Hasher hasher = Hashing.murmur3_128().newHasher();
      int length = 0;
      for (String line = lines.next(); line != null && length < 1 << 20; line = lines.next()) {
        hasher.putUnencodedChars(line);
        length += line.length() + 1;
      }
      return OptionalLong.of(hasher.hash().asLong());
    } catch (IOException unreadable) {
      return OptionalLong.empty();
    }
  }

  /** Returns whether a stray has later files beside it that may be rotations of the same log. */
  boolean hasSuccessors(Rotated stray, List<Rotated> unread, Opener opener) {
    String stem = stemOf(live);
    return unread.stream()
        .filter(other -> other.path().resolveSibling(nameOf(stray.path())).equals(stray.path()))
        .filter(other -> !other.start().equals(stray.start()))
        .filter(other -> !other.start().bytes().isEmpty())
        .filter(other -> other.modifiedMillis() > stray.modifiedMillis())
        .filter(other -> !fitsPattern.test(other.path()))
        .filter(other -> !isOfAnotherLog(other.path()))
        .anyMatch(
            other ->
                nameOf(other.path()).contains(stem)
                    || (!nameOf(stray.path()).contains(stem) && mayHaveRecords(other, opener)));
  }

  /**
   * Returns whether a stray's folder may have been the log's own, and another folder after it. That
   * has a file which began after the stray ended, or began and ended between it and the live one.
   */
  boolean hasLaterFolder(Rotated stray, List<Rotated> unread) throws IOException {
    Path itsLive = stray.path().resolveSibling(nameOf(live));
    if (itsLive.equals(live)) {
      return false;
    }
    for (Rotated other : unread) {
      if (other.modifiedMillis() > stray.modifiedMillis()
          && !other.start().bytes().isEmpty()
          && !other.start().equals(stray.start())
          && !other.path().resolveSibling(nameOf(live)).equals(live)
          && !isOfAnotherLog(other.path())
          && !isCopyOfLive(other)) {
        long born = bornMillis(other.path());
        if (born >= stray.modifiedMillis()
            || (born > bornMillis(stray.path()) && other.modifiedMillis() <= bornMillis(live))) {
          return true;
        }
      }
    }
    return false;
  }

  private static long bornMillis(Path file) throws IOException {
    return Files.exists(file)
        ? Files.readAttributes(file, BasicFileAttributes.class).creationTime().toMillis()
        : Long.MAX_VALUE;
  }

  /**
   * Returns whether a stray has a rotation's name, and no other log beside it to belong to. One
   * that is followed may be between two files.
   */
  boolean isArchived(Rotated stray, LogFormat format, SiteStore store) throws IOException {
    Path namesake = stray.path().resolveSibling(nameOf(live));
    return isRotation(stray.path())
        && Files.notExists(namesake)
        && store.position(Positions.sourceName(format, namesake)).isEmpty();
  }

  /**
   * Returns whether a stray is an archive in the log's folder, with no other log to belong to. The
   * log's name may have been a link to the file that was compressed.
   */
  boolean isOrphanedArchive(Rotated stray) {
    return isInOwnFolder(stray)
        && isPacked(stray)
        && entries(folder, "")
            .filter(log -> !log.equals(live) && !unpackedName(stray.path()).equals(nameOf(log)))
            .noneMatch(log -> isRotationOf(log, stray.path()));
  }

  /** Returns whether a rotation's name could not be another log's, as fw-2 could beside fw. */
  boolean isNumberedOrDated(Path file) {
    String stem = stemOf(live);
    String extension = Pattern.quote(nameOf(live).substring(stem.length()));
    String ending =
        "(%s)?(\\.\\d+(%s)?|[-._]20\\d\\d-?\\d\\d-?\\d\\d.*)".formatted(extension, extension);
    return unpackedName(file).matches(Pattern.quote(stem) + ending);
  }

  boolean fitsPattern(Path file) {
    return fitsPattern.test(file);
  }

  static boolean mayHaveRecords(Rotated file, Opener opener) {
    try {
      return !file.start().bytes().isEmpty()
          && opener.firstRecord(file.path(), file.start().fingerprint()).isPresent();
    } catch (IOException unreadable) {
      return true;
    }
  }

  /** Goes by the names alone. */
  static boolean isRotationOf(Path log, Path file) {
    return nameOf(file).startsWith(stemOf(log))
        && Objects.equals(log.getParent(), file.getParent())
        && !log.equals(file)
        && rotatedNames(log).matcher(nameOf(file)).matches();
  }

  /**
   * Has {@link #list} leave an archive out as unreadable. Returns false if that is no help, or if
   * the file may still be under compression.
   */
  boolean setAside(BrokenArchiveException failure) throws IOException {
    BasicFileAttributes now = Files.readAttributes(failure.file(), BasicFileAttributes.class);
    return isSettled(now.lastModifiedTime().toMillis())
        && broken.asMap().putIfAbsent(new Version(failure.file(), now), failure) == null;
  }

  /** Is equal for the names that one rule of rotation gives, as fw.log.1 and fw.log.12.gz. */
  static String seriesOf(Rotated file) {
    return unpackedName(file.path()).replaceAll("\\d{1,3}", "#");
  }

  /** Is equal for the files that one writer names by the day or the hour. */
  static String undatedNameOf(Path log) {
    return DATE.matcher(nameOf(log)).replaceAll("*");
  }

  private static String unpackedName(Path file) {
    return PACKED.matcher(nameOf(file)).replaceFirst("");
  }

  static boolean isPacked(Rotated file) {
    return PACKED.matcher(nameOf(file.path())).find();
  }

  static boolean mayBeUnderCompression(Rotated file) {
    try {
      if (isPacked(file) && !isSettled(file.modifiedMillis())) {
        Compression.check(file.path());
      }
      return false;
    } catch (IOException lacksItsEnd) {
      return true;
    }
  }

  private static boolean isSettled(long modifiedMillis) {
    return System.currentTimeMillis() - modifiedMillis > TIME_TO_COMPRESS.toMillis();
  }

  /** The rotations of fw-2 look like those of fw too, and belong to the longer name. */
  boolean isRotation(Path file) {
    String name = nameOf(file);
    return (names.matcher(name).matches() || isOfAnotherDay(file))
        && (file.equals(live) || !followed.contains(file))
        && followed.withStemOf(folder.resolve(name)).stream()
            .filter(other -> nameOf(other).length() > nameOf(live).length())
            .noneMatch(other -> isRotationOf(other, folder.resolve(name)));
  }

  /** The log's own folder may be a link to today's, where each day's file has the same name. */
  private boolean isOfAnotherDay(Path file) {
    try {
      return nameOf(file).equals(nameOf(live)) && isInDatedFolder(file) && !isLive(file);
    } catch (IOException goneMeanwhile) {
      return false;
    }
  }

  static boolean isInDatedFolder(Path file) {
    return DATED_FOLDER.matcher(nameOf(file.resolveSibling(".").normalize())).matches();
  }

  /** The log's name may be a link to today's file. */
  private boolean isLive(Path file) throws IOException {
    return file.equals(live) || (Files.exists(live) && Files.isSameFile(file, live));
  }

  private Optional<Rotated> describe(Path file) throws IOException {
    BasicFileAttributes now = Files.readAttributes(file, BasicFileAttributes.class);
    if (!now.isRegularFile()) {
      return Optional.empty();
    }
    Version version = new Version(file, now);
    BrokenArchiveException failure = broken.getIfPresent(version);
    if (failure != null) {
      throw failure;
    }
    return Optional.of(
        new Rotated(file, now.lastModifiedTime().toMillis(), folders.startOf(version)));
  }

  /** Between the stem and the extension, only a date, an hour or a small count is a rotation's. */
  private static Pattern rotatedNames(Path log) {
    String stem = stemOf(log);
    String extension = Pattern.quote(nameOf(log).substring(stem.length()));
    return Pattern.compile(
        Pattern.quote(nameOf(log))
            + "[-._](\\d.*|old|bak|gz|bz2|xz|zst)|"
            + Pattern.quote(stem)
            + "([-.](20\\d\\d|\\d{6}|\\d{4}[-.]\\d\\d).*|\\.\\d\\d?[-:].*|\\.\\d{1,3}"
            + extension
            + "(\\.(gz|bz2|xz|zst))?)");
  }

  /** No extension begins with a digit, or two days or addresses were rotations of each other. */
  static String stemOf(Path log) {
    return NUMBERED.matcher(nameOf(log)).matches()
        ? nameOf(log)
        : MoreFiles.getNameWithoutExtension(log);
  }

  private Stream<Path> entries(Path of, String prefix) {
    return folders.listIfAllowed(of.normalize()).startingWith(prefix);
  }

  /** Every name of the log's files begins with its stem. */
  private Stream<Path> namedIn(Path of) {
    return entries(of, stemOf(live));
  }

  static String nameOf(Path file) {
    return String.valueOf(file.getFileName());
  }
}
