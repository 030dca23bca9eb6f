package org.muster.peer.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import org.muster.peer.configuration.ConfigurationFile;
import org.muster.peer.configuration.Ownership;
import org.muster.peer.configuration.SiteConfiguration;

/**
 * Puts a site back from a {@link Backup}. It replaces nothing: the state folder must be empty, and
 * a key, a configuration or a list of tokens that still exists is kept, since it may be newer.
 */
public final class Restoration {
  private static final String UNPACKING = ".restoring";

  private final ZipFile zip;

  private Restoration(ZipFile zip) {
    this.zip = zip;
  }

  /** Returns the files outside the state folder that were missing, and have been put back. */
  public static List<Path> run(Path archive, Path configurationFile) throws IOException {
    try (ZipFile zip = new ZipFile(archive.toFile())) {
      return new Restoration(zip).restore(configurationFile.toAbsolutePath());
    } catch (ZipException damaged) {
      throw new IOException(
          archive + " is not a backup, or is damaged: " + damaged.getMessage() + ".", damaged);
    }
  }

  private List<Path> restore(Path configurationFile) throws IOException {
    SiteConfiguration saved =
        ConfigurationFile.parse(new String(read(Layout.CONFIGURATION), UTF_8), configurationFile);
    SiteConfiguration site =
        Files.exists(configurationFile) ? ConfigurationFile.read(configurationFile) : saved;
    Path charter = site.identity().charter();
    if (!site.site().equals(saved.site())
        || (Files.exists(charter)
            && !Arrays.equals(Files.readAllBytes(charter), read(Layout.CHARTER)))) {
      throw new IOException(
          "That is a backup of another site, or of another pact, than the one in "
              + configurationFile
              + ".");
    }
    if (Files.exists(site.stateDir()) && !Backup.list(site.stateDir()).isEmpty()) {
      throw new IOException(
          site.stateDir()
              + " is not empty, and may hold more than the backup. Stop the peer, and move the contents away first.");
    }
    restoreState(site.stateDir());
    List<Path> restored = new ArrayList<>();
    for (Map.Entry<String, Path> file : Layout.siteFiles(configurationFile, site).entrySet()) {
      ZipEntry entry = zip.getEntry(file.getKey());
      if (entry != null && Files.notExists(file.getValue())) {
        extract(entry, file.getValue());
        sync(file.getValue().resolveSibling("."));
        restored.add(file.getValue());
      }
    }
    return restored;
  }

  /** Nothing is moved into place until every file has passed its checksum. */
  private void restoreState(Path state) throws IOException {
    Path unpacked = state.resolve(UNPACKING);
    if (Files.exists(unpacked)) {
      MoreFiles.deleteRecursively(unpacked);
    }
    for (ZipEntry entry : Collections.list(zip.entries())) {
      if (entry.getName().startsWith(Layout.STATE)) {
        Path target =
            unpacked.resolve(entry.getName().substring(Layout.STATE.length())).normalize();
        if (!target.startsWith(unpacked)) {
          throw new ZipException(entry.getName() + " leads out of the state folder");
        }
        extract(entry, target);
      }
    }
    try (Stream<Path> paths = Files.walk(unpacked)) {
      for (Path folder : paths.filter(Files::isDirectory).toList()) {
        sync(folder);
      }
    }
    for (Path part : Backup.list(unpacked)) {
      Files.move(part, state.resolve(part.getFileName()), ATOMIC_MOVE);
    }
    Files.delete(unpacked);
    sync(state);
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
      Ownership.inherit(Files.createDirectory(folder));
    }
  }

  /** Makes the names in a folder durable. */
  static void sync(Path folder) throws IOException {
    try (FileChannel channel = FileChannel.open(folder, READ)) {
      channel.force(true);
    }
  }
}
