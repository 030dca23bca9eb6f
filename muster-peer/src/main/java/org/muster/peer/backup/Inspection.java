package org.muster.peer.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import org.muster.core.identity.SigningKey;
import org.muster.core.roster.InvalidRecordException;
import org.muster.core.roster.Roster;
import org.muster.peer.audit.AuditFiles;
import org.muster.peer.configuration.SiteConfiguration;
import org.muster.peer.enrolment.PublicFiles;
import org.muster.store.Lineage;
import org.muster.store.SiteStore;
import org.muster.store.database.StoreLimits;
import org.muster.store.errors.StoreException;
import org.muster.store.files.HotCopy;

/**
 * Makes sure that a site's logs are fit to replace an archive: that they are sound, and have every
 * batch that the archive has. Only the peer can open its store, so this opens a copy.
 */
record Inspection(String site, Draft draft) {
  private static final StoreLimits LIMITS = new StoreLimits(512, 2, 0);
  private static final String ADVICE =
      " No backup was written. Restore the site, or add --force to back it up as it is.";

  /** Throws if the site has lost its key, or another file that cannot be made again. */
  static void checkIdentity(SiteConfiguration site, Path configurationFile, Path archive)
      throws IOException {
    checkKey(site);
    if (Files.notExists(archive)) {
      return;
    }
    Map<String, Path> files = Layout.siteFiles(configurationFile, site);
    try (ZipFile zip = new ZipFile(archive.toFile())) {
      for (String name : List.of(Layout.ADMISSION, Layout.TOKENS)) {
        ZipEntry entry = zip.getEntry(name);
        Path file = files.get(name);
        if (entry != null && entry.getSize() > 0 && file != null && isLost(name, file)) {
          throw new IOException(
              "%s is missing or empty, and %s has it.%s".formatted(file, archive, ADVICE));
        }
      }
      ZipEntry charter = zip.getEntry(Layout.CHARTER);
      Path file = site.identity().charter();
      if (charter != null
          && charter.getCrc() != MoreFiles.asByteSource(file).hash(Hashing.crc32()).padToLong()) {
        throw new IOException("%s is not the one in %s.%s".formatted(file, archive, ADVICE));
      }
    } catch (ZipException noArchive) {
      checkWasAnArchive(archive);
    }
  }

  /** Replacing a damaged archive loses nothing. Any other file was probably named by mistake. */
  private static void checkWasAnArchive(Path file) throws IOException {
    try (InputStream content = Files.newInputStream(file)) {
      if (!"PK".startsWith(new String(content.readNBytes(2), ISO_8859_1))) {
        throw new IOException(
            file + " exists, and is no backup. Choose another name, or add --force to replace it.");
      }
    }
  }

  /** Throws if the site has lost the audit log that the archive has. */
  static void checkAuditLog(SiteConfiguration site, Path archive) throws IOException {
    if (Files.notExists(archive)) {
      return;
    }
    try (ZipFile zip = new ZipFile(archive.toFile())) {
      Path audit = AuditFiles.under(site.stateDir()).folder();
      if (hasLostAuditLog(audit, site.auditBytes(), zip)) {
        throw new IOException(
            "%s lacks the audit log that %s has.%s".formatted(audit, archive, ADVICE));
      }
    } catch (ZipException noArchive) {
      // Replacing it loses nothing.
    }
  }

  /**
   * The audit log drops entries only when it is nearly full. So one that has none of the archive's
   * files, and has much room left, has been lost.
   */
  private static boolean hasLostAuditLog(Path audit, long limitBytes, ZipFile zip)
      throws IOException {
    Path archivedFolder = Path.of(Layout.STATE).resolve(audit.getFileName());
    Set<String> archived = new HashSet<>();
    for (ZipEntry entry : Collections.list(zip.entries())) {
      Path name = Path.of(entry.getName());
      if (name.startsWith(archivedFolder) && entry.getSize() > 0) {
        AuditFiles.lastingNameOf(archivedFolder.relativize(name).getName(0).toString())
            .ifPresent(archived::add);
      }
    }
    long bytes = 0;
    for (Path path : Files.isDirectory(audit) ? Backup.list(audit) : List.<Path>of()) {
      // A file that an earlier release named for its hour alone has since got a longer name.
      if (archived.stream().anyMatch(path.getFileName().toString()::startsWith)) {
        return false;
      }
      bytes += bytesIn(path.toFile());
    }
    return !archived.isEmpty() && bytes < limitBytes / 4;
  }

  /** A file that the peer deletes meanwhile counts as empty. */
  private static long bytesIn(File fileOrFolder) {
    File[] files = fileOrFolder.listFiles();
    return files == null ? fileOrFolder.length() : Stream.of(files).mapToLong(File::length).sum();
  }

  /** Any 32 bytes are a key, so only the charter and the admission show that one is damaged. */
  private static void checkKey(SiteConfiguration site) throws IOException {
    SiteConfiguration.Identity files = site.identity();
    Path file = files.charter();
    try {
      Roster roster = PublicFiles.charter(file);
      if (files.admission() != null && Files.exists(files.admission())) {
        file = files.admission();
        roster = roster.with(List.of(PublicFiles.records(file)));
      }
      file = files.key();
      if (roster.lastKeyOf(site.site()).equals(Optional.of(SigningKey.read(file).publicKey()))) {
        return;
      }
    } catch (IOException | InvalidRecordException e) {
      throw new IOException(file + " is missing or damaged." + ADVICE, e);
    }
    throw new IOException(
        "%s is not the key that the charter or the admission names.%s".formatted(file, ADVICE));
  }

  /** The list of tokens may be empty because all were revoked. */
  private static boolean isLost(String name, Path file) throws IOException {
    return Files.notExists(file) || (Files.size(file) == 0 && !name.equals(Layout.TOKENS));
  }

  /** Throws if the logs are not fit. */
  Lineage check(Path logs, Path archive) throws IOException {
    Optional<Lineage> archived = Files.exists(archive) ? lineageOf(archive) : Optional.empty();
    Path copy = draft.emptyScratch();
    HotCopy.take(logs, (name, content) -> Files.copy(content, copy.resolve(name)));
    try (SiteStore store = SiteStore.open(copy, site, LIMITS, List.of())) {
      store.readEverything();
      if (store.hasLostLogs()) {
        throw new IOException(
            "The files in "
                + logs
                + " lack rows that were confirmed. If the peer still has them,"
                + " it writes them out when it is stopped cleanly."
                + ADVICE);
      }
      if (archived.isPresent() && !archived.get().isContinuedBy(store)) {
        throw new IOException(archive + " holds a state that this site no longer has." + ADVICE);
      }
      return Lineage.of(store);
    } catch (StoreException e) {
      throw new IOException("A copy of " + logs + " cannot be read. " + e.getMessage() + ADVICE, e);
    } finally {
      draft.deleteScratch();
    }
  }

  /** Empty if no store can be restored from the file, so that replacing it loses nothing. */
  private Optional<Lineage> lineageOf(Path archive) throws IOException {
    try (ZipFile zip = new ZipFile(archive.toFile())) {
      Optional<Lineage> noted = Optional.ofNullable(zip.getComment()).flatMap(Lineage::parse);
      return noted.isPresent() ? noted : openStoreOf(zip);
    } catch (ZipException noArchive) {
      return Optional.empty();
    }
  }

  /** An archive has no note if it was forced, or if an earlier release wrote it. */
  private Optional<Lineage> openStoreOf(ZipFile zip) throws IOException {
    Path copy = draft.emptyScratch();
    for (ZipEntry entry : Collections.list(zip.entries())) {
      Path name = Path.of(entry.getName());
      if (Path.of(Layout.STATE, Layout.LOGS).equals(name.getParent())) {
        try (InputStream content = zip.getInputStream(entry)) {
          Files.copy(content, copy.resolve(name.getFileName()));
        }
      }
    }
    try (SiteStore store = SiteStore.open(copy, site, LIMITS, List.of())) {
      return Optional.of(Lineage.of(store));
    } catch (StoreException e) {
      throw new IOException(
          "The logs in %s cannot be compared with the site's. %s Add --force to replace it."
              .formatted(zip.getName(), e.getMessage()),
          e);
    }
  }
}
