package org.muster.peer.backup;

import static com.google.common.io.RecursiveDeleteOption.ALLOW_INSECURE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import org.muster.core.files.DurableFiles;
import org.muster.core.files.TextInput;
import org.muster.peer.configuration.ConfigurationFile;
import org.muster.peer.configuration.Ownership;
import org.muster.peer.configuration.SiteConfiguration;

/**
 * Puts a site back from a {@link Backup}. It replaces nothing: the state folder must be empty, and
 * a key, a configuration or a list of tokens that still exists is kept, since it may be newer.
 *
 * <p>A restore that was cut short can be run again, and no peer starts in the folder until then.
 */
public final class Restoration {
  /** Where the package keeps the state. */
  private static final Path INSTALLED_STATE = Path.of("/var/lib/muster");

  /** The names that Muster gives a site's files. No shell or service reads such a file. */
  private static final Pattern USUAL_NAMES =
      Pattern.compile("charter|admission|token|\\w[\\w.-]*\\.(key|admission|site|tokens)");

  private final ZipFile zip;

  private Restoration(ZipFile zip) {
    this.zip = zip;
  }

  /**
   * Returns the files outside the state folder that were missing, and have been put back.
   *
   * @param trustPaths whether to write wherever the archive's own configuration says
   */
  public static List<Path> run(Path archive, Path configurationFile, boolean trustPaths)
      throws IOException {
    try (ZipFile zip = new ZipFile(archive.toFile())) {
      return new Restoration(zip).restore(configurationFile.toAbsolutePath(), trustPaths);
    } catch (ZipException damaged) {
      throw new IOException(
          archive + " is not a backup, or is damaged: " + damaged.getMessage() + ".", damaged);
    }
  }

  private List<Path> restore(Path configurationFile, boolean trustPaths) throws IOException {
    SiteConfiguration saved =
        ConfigurationFile.parseArchived(
            TextInput.read(
                new ByteArrayInputStream(read(Layout.CONFIGURATION)), Layout.CONFIGURATION),
            configurationFile);
    boolean configured = Files.exists(configurationFile);
    SiteConfiguration site = configured ? ConfigurationFile.read(configurationFile) : saved;
    Path charter = site.identity().charter();
    if (!site.site().equals(saved.site())
        || (Files.exists(charter)
            && !Arrays.equals(Files.readAllBytes(charter), read(Layout.CHARTER)))) {
      throw new IOException(
          "That is a backup of another site, or of another pact, than the one in "
              + configurationFile
              + ".");
    }
    Path state = site.stateDir();
    Map<String, Path> missing = new TreeMap<>(Layout.siteFiles(configurationFile, site));
    missing
        .entrySet()
        .removeIf(file -> zip.getEntry(file.getKey()) == null || Files.exists(file.getValue()));
    // An earlier release's restore left an empty key if the disk was full.
    Path key = site.identity().key();
    if (zip.getEntry(Layout.KEY) != null && Files.exists(key) && Files.size(key) == 0) {
      missing.put(Layout.KEY, key);
    }
    if (!configured && !trustPaths) {
      checkPlaces(configurationFile, state, missing.values());
    }

    List<Path> inPlace = partsInPlace(state);
    Path unpacked = unpackState(state, inPlace);
    // Nothing is moved into place until every file of the state has passed its checksum.
    for (Map.Entry<String, Path> file : missing.entrySet()) {
      Path draft = file.getValue().resolveSibling("." + file.getValue().getFileName() + ".draft");
      Files.deleteIfExists(draft);
      extract(zip.getEntry(file.getKey()), draft);
      DurableFiles.move(draft, file.getValue());
    }
    for (Path part : Backup.list(unpacked)) {
      DurableFiles.move(part, state.resolve(part.getFileName()));
    }
    DurableFiles.replace(state.resolve(Layout.RESTORED), ByteString.EMPTY);
    MoreFiles.deleteRecursively(unpacked, ALLOW_INSECURE);
    DurableFiles.sync(state);
    return List.copyOf(missing.values());
  }

  /** Whoever can change an archive must not be able to choose which files are created. */
  private static void checkPlaces(Path configurationFile, Path state, Collection<Path> siteFiles)
      throws IOException {
    List<Path> elsewhere = new ArrayList<>(siteFiles);
    elsewhere.remove(configurationFile);
    Path folder = configurationFile.resolveSibling(".").normalize();
    elsewhere.removeIf(
        path ->
            folder.equals(path.normalize().getParent())
                && USUAL_NAMES.matcher(String.valueOf(path.getFileName())).matches());
    if (!List.of(folder.resolve("state"), INSTALLED_STATE).contains(state.normalize())) {
      elsewhere.add(state);
    }
    if (!elsewhere.isEmpty()) {
      throw new IOException(
          ("The configuration in the backup would have %s written, which is not usual for %s."
                  + " If that is right, add --trust-paths.")
              .formatted(elsewhere, configurationFile));
    }
  }

  /** The folder may hold only what an unfinished restore of this same backup has moved there. */
  private List<Path> partsInPlace(Path state) throws IOException {
    List<Path> parts = Files.exists(state) ? Backup.list(state) : List.of();
    for (Path part : parts) {
      if (Files.notExists(state.resolve(Layout.UNPACKING)) || !isAsArchived(state, part)) {
        throw new IOException(
            state
                + " is not empty, and may hold more than the backup. Stop the peer, and move the contents away first.");
      }
    }
    return parts;
  }

  private boolean isAsArchived(Path state, Path part) throws IOException {
    boolean any = false;
    for (ZipEntry entry : stateEntries()) {
      Path file = state.resolve(placeOf(entry));
      if (file.startsWith(part)) {
        if (Files.notExists(file)
            || MoreFiles.asByteSource(file).hash(Hashing.crc32()).padToLong() != entry.getCrc()) {
          return false;
        }
        any = true;
      }
    }
    return any;
  }

  /** Unpacks the other parts than those, and returns the folder that holds them. */
  private Path unpackState(Path state, List<Path> inPlace) throws IOException {
    if (Files.notExists(state)) {
      makeFolder(state);
      Files.setPosixFilePermissions(state, Layout.PRIVATE_FOLDER.value());
    }
    StateFolder.closeToOthers(state);
    Path unpacked = state.resolve(Layout.UNPACKING);
    makeFolder(unpacked);
    MoreFiles.deleteDirectoryContents(unpacked, ALLOW_INSECURE);
    for (ZipEntry entry : stateEntries()) {
      Path place = placeOf(entry);
      if (!inPlace.contains(state.resolve(place.getName(0)))) {
        extract(entry, unpacked.resolve(place));
      }
    }
    try (Stream<Path> paths = Files.walk(unpacked)) {
      for (Path folder : paths.filter(Files::isDirectory).toList()) {
        DurableFiles.sync(folder);
      }
    }
    return unpacked;
  }

  private List<? extends ZipEntry> stateEntries() {
    return zip.stream().filter(entry -> entry.getName().startsWith(Layout.STATE)).toList();
  }

  /** Where a file belongs, counted from the state folder. */
  private static Path placeOf(ZipEntry entry) throws ZipException {
    Path place = Path.of(entry.getName().substring(Layout.STATE.length())).normalize();
    if (place.isAbsolute() || place.startsWith("..")) {
      throw new ZipException(entry.getName() + " leads out of the state folder");
    }
    return place;
  }

  private void extract(ZipEntry entry, Path target) throws IOException {
    makeFolder(requireNonNull(target.getParent()));
    try (CheckedInputStream content =
            new CheckedInputStream(zip.getInputStream(entry), new CRC32());
        FileChannel file =
            FileChannel.open(
                target,
                Set.of(CREATE_NEW, WRITE),
                PosixFilePermissions.asFileAttribute(
                    PosixFilePermissions.fromString("rw-------")))) {
      content.transferTo(Channels.newOutputStream(file));
      if (content.getChecksum().getValue() != entry.getCrc()) {
        Files.delete(target);
        throw new ZipException(entry.getName() + " fails its checksum");
      }
      file.force(true);
    }
    Ownership.inherit(target);
  }

  private byte[] read(String name) throws IOException {
    ZipEntry entry = zip.getEntry(name);
    if (entry == null) {
      throw new ZipException("it lacks " + name);
    }
    try (InputStream content = zip.getInputStream(entry)) {
      return content.readAllBytes();
    }
  }

  private static void makeFolder(Path folder) throws IOException {
    if (Files.notExists(folder)) {
      makeFolder(requireNonNull(folder.getParent()));
      DurableFiles.createFolders(folder);
      Ownership.inherit(folder);
    }
  }
}
