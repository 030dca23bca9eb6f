package org.muster.peer.backup;

import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.muster.peer.access.TokenFile;
import org.muster.peer.configuration.SiteConfiguration;
import org.muster.peer.enrolment.SiteFolder;

/** Names the parts of a backup, which is a zip archive. */
final class Layout {
  static final String CONFIGURATION = "site/muster.toml";
  static final String CHARTER = "site/charter";
  static final String KEY = "site/key";
  static final String ADMISSION = "site/admission";
  static final String TOKENS = "site/tokens";
  static final String STATE = "state/";
  static final String LOGS = "logs";

  /** Exists in the state folder from the start of a restore to its end. */
  static final String UNPACKING = ".unpacking";

  /** Exists in the state folder from a restore until the peer has checked that disk. */
  static final String RESTORED = ".restored";

  static final FileAttribute<Set<PosixFilePermission>> PRIVATE_FOLDER =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));

  private Layout() {}

  /**
   * The files outside the state folder that belong to a site, by their names in a backup. Some may
   * not exist.
   */
  static Map<String, Path> siteFiles(Path configurationFile, SiteConfiguration site) {
    Map<String, Path> files = new TreeMap<>();
    files.put(CONFIGURATION, configurationFile);
    files.put(CHARTER, site.identity().charter());
    files.put(KEY, site.identity().key());
    files.put("site/details", SiteFolder.detailsBeside(configurationFile, site.site()));
    files.put("site/token", configurationFile.resolveSibling("token"));
    files.put(TOKENS, TokenFile.of(site).path());
    Optional.ofNullable(site.identity().admission()).ifPresent(file -> files.put(ADMISSION, file));
    return files;
  }
}
