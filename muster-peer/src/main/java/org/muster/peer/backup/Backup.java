package org.muster.peer.backup;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.muster.peer.configuration.ConfigurationFile;
import org.muster.peer.configuration.SiteConfiguration;
import org.muster.store.files.HotCopy;

/** Writes a site's key, configuration and state into one archive, without stopping its peer. */
public final class Backup {
  /** The store is copied in its own way, and the others hold only work in progress. */
  private static final Set<String> NOT_WALKED =
      Set.of(Layout.LOGS, "rehearsal", "spill", "uploads");

  private static final int MOST_PASSES = 3;

  private final ZipOutputStream zip;
  private final Set<String> added = new HashSet<>();

  private Backup(ZipOutputStream zip) {
    this.zip = zip;
  }

  /**
   * The archive appears, or replaces an earlier one, only when it is whole and on disk. Only its
   * owner can read it.
   *
   * @param force whether to write it even if the key or the logs are damaged, or the site lacks
   *     something that it holds now
   */
  public static void write(Path configurationFile, Path archive, boolean force) throws IOException {
    SiteConfiguration site = ConfigurationFile.read(configurationFile);
    Path folder = archive.toAbsolutePath().resolveSibling(".").toRealPath();
    if (Files.notExists(site.stateDir().resolve(Layout.LOGS))) {
      throw new IOException(
          "No peer has run in " + site.stateDir() + " yet, so there is no state to back up.");
    }
    if (Files.exists(site.stateDir().resolve(Layout.UNPACKING))) {
      throw new IOException("A restore into " + site.stateDir() + " has not finished.");
    }
    if (folder.startsWith(site.stateDir().toRealPath())) {
      throw new IOException("Write the backup outside the state folder.");
    }
    for (Path file : Layout.siteFiles(configurationFile, site).values()) {
      if (Files.exists(file) && Files.exists(archive) && Files.isSameFile(file, archive)) {
        throw new IOException(archive + " is one of the site's own files. Choose another name.");
      }
    }
    try (Draft draft = Draft.begin(folder, archive.getFileName().toString());
        ZipOutputStream zip =
            new ZipOutputStream(
                new BufferedOutputStream(Channels.newOutputStream(draft.channel())))) {
      if (!force) {
        Inspection.checkIdentity(site, configurationFile, archive);
        Path logs = site.stateDir().resolve(Layout.LOGS);
        zip.setComment(new Inspection(site.site(), draft).check(logs, archive).text());
        Inspection.checkAuditLog(site, archive);
      }
      new Backup(zip).addSite(configurationFile, site);
      zip.finish();
      zip.flush();
      draft.replace(archive);
    }
  }

  private void addSite(Path configurationFile, SiteConfiguration site) throws IOException {
    // Logs and answers are compressed already.
    zip.setLevel(Deflater.NO_COMPRESSION);
    for (Map.Entry<String, Path> file : Layout.siteFiles(configurationFile, site).entrySet()) {
      addIfPresent(file.getKey(), file.getValue());
    }
    HotCopy.take(
        site.stateDir().resolve(Layout.LOGS),
        (name, content) -> add(Layout.STATE + Layout.LOGS + "/" + name, content));
    for (Path part : list(site.stateDir())) {
      String name = part.getFileName().toString();
      // A file that vanishes may have been replaced by others, as an hour of the audit log is.
      boolean whole = NOT_WALKED.contains(name);
      for (int pass = 0; pass < MOST_PASSES && !whole; pass++) {
        whole = addTree(Layout.STATE + name, part);
      }
    }
  }

  /** Adds the files that the archive lacks, and says whether none vanished meanwhile. */
  private boolean addTree(String name, Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      return added.contains(name) || addIfPresent(name, path);
    }
    try {
      boolean whole = true;
      for (Path child : list(path)) {
        whole &= addTree(name + "/" + child.getFileName(), child);
      }
      return whole;
    } catch (NoSuchFileException vanished) {
      return false;
    }
  }

  private boolean addIfPresent(String name, Path file) throws IOException {
    try (InputStream content = Files.newInputStream(file)) {
      add(name, content);
      return true;
    } catch (NoSuchFileException absent) {
      return false;
    }
  }

  private void add(String name, InputStream content) throws IOException {
    zip.putNextEntry(new ZipEntry(name));
    content.transferTo(zip);
    added.add(name);
  }

  /**
   * Leaves out files that are still being written, whose names begin with a dot, and the file
   * system's own folder.
   */
  static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> children = Files.list(folder)) {
      return children
          .filter(
              child ->
                  !child.getFileName().toString().startsWith(".") && !child.endsWith("lost+found"))
          .sorted()
          .toList();
    }
  }
}
