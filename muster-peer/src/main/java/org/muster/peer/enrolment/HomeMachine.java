package org.muster.peer.enrolment;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.muster.peer.configuration.Ownership;
import org.muster.peer.configuration.SiteConfiguration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ties a site's files to the machine on which it runs, so that a copy elsewhere cannot act as the
 * site. The machine is named in the state folder, and so in every backup, and also beside the key.
 * The file beside the key prevails, and only a move changes it.
 */
public final class HomeMachine {
  private static final Logger LOG = LoggerFactory.getLogger(HomeMachine.class);

  /** The site's files are a copy from another machine. */
  public static final class CopyException extends IOException {
    CopyException(String message) {
      super(message);
    }
  }

  private final String site;
  private final Path besideKey;
  private final Path inState;

  /** Stands in for the file beside the key, where a service may write only among the marks. */
  private final Path inMarks;

  private final String thisMachine;

  HomeMachine(String site, Path key, Path stateFolder, Path machineId) throws IOException {
    this.site = site;
    besideKey = key.resolveSibling(key.getFileName() + ".machine");
    inState = stateFolder.resolve("machine");
    inMarks = SiteConfiguration.Identity.marksBeside(key).resolve("machine");
    // machine-id(5) asks programs not to store the ID itself.
    thisMachine = Hashing.sha256().hashString(site + read(machineId).orElse(""), UTF_8).toString();
  }

  public static HomeMachine of(SiteConfiguration site) throws IOException {
    return new HomeMachine(
        site.site(), site.identity().key(), site.stateDir(), Path.of("/etc/machine-id"));
  }

  /** Throws if the site's files belong to another machine. It changes nothing. */
  public void check() throws IOException {
    Optional<String> home = Optional.empty();
    for (Path file : List.of(besideKey, inMarks, inState)) {
      home = home.isPresent() ? home : read(file);
    }
    if (!home.orElse(thisMachine).equals(thisMachine)) {
      throw new CopyException(
          ("These files of %s come from another machine, where the site may still run, so this peer"
                  + " does not start. To run the site here, stop the other, and run `muster site"
                  + " move` here, even if the address stays the same.")
              .formatted(site));
    }
  }

  /** Names this machine in both files. A full or read-only disk does not keep a peer down. */
  public void record() {
    for (Path file : List.of(inState, besideKey)) {
      try {
        write(file.equals(besideKey) && isLeftToTheMarks() ? inMarks : file);
      } catch (IOException unwritable) {
        LOG.warn("Cannot record this machine in {}: {}", file, unwritable.toString());
      }
    }
  }

  private boolean isLeftToTheMarks() {
    return !Files.exists(besideKey)
        && (Files.exists(inMarks) || !Files.isWritable(besideKey.resolveSibling(".")));
  }

  /** Leaves the state folder alone, since a backup may yet be restored into it. */
  void moveHere() throws IOException {
    write(besideKey);
  }

  private void write(Path file) throws IOException {
    if (!read(file).equals(Optional.of(thisMachine))) {
      Ownership.replace(file, ByteString.copyFromUtf8(thisMachine + "\n"));
    }
  }

  private static Optional<String> read(Path file) throws IOException {
    return Files.exists(file)
        ? Optional.of(new String(Files.readAllBytes(file), UTF_8).strip())
        : Optional.empty();
  }
}
