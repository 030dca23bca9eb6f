package org.muster.peer.backup;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/**
 * An archive that is being written, and a scratch folder beside it. The file is locked while its
 * backup lives, so the next backup can tell what a stopped one has left behind.
 */
record Draft(Path file, FileChannel channel) implements Closeable {
  private static final String SUFFIX = ".muster.partial";

  /** Deletes the folder's abandoned drafts first, whichever archive they were for. */
  static Draft begin(Path folder, String archiveName) throws IOException {
    Pattern draftName =
        Pattern.compile(
            ".+" + Pattern.quote(SUFFIX) + "|" + Pattern.quote(archiveName) + "\\.\\d+\\.partial");
    try (DirectoryStream<Path> drafts =
        Files.newDirectoryStream(
            folder, each -> draftName.matcher(each.getFileName().toString()).matches())) {
      drafts.forEach(Draft::deleteIfAbandoned);
    }
    Path file = Files.createTempFile(folder, archiveName + ".", SUFFIX);
    Draft draft = new Draft(file, FileChannel.open(file, WRITE));
    try {
      draft.channel.lock();
      return draft;
    } catch (IOException e) {
      draft.close();
      throw e;
    }
  }

  private static void deleteIfAbandoned(Path file) {
    try (FileChannel channel = FileChannel.open(file, WRITE, NOFOLLOW_LINKS)) {
      if (channel.tryLock() != null) {
        new Draft(file, channel).close();
      }
    } catch (IOException | OverlappingFileLockException anothers) {
      LoggerFactory.getLogger(Draft.class).debug("{} stays: {}", file, anothers.toString());
    }
  }

  /** Returns the scratch folder, which is now empty, and closed to other users. */
  Path emptyScratch() throws IOException {
    deleteScratch();
    return Files.createDirectory(scratch(), Layout.PRIVATE_FOLDER);
  }

  void deleteScratch() throws IOException {
    if (Files.exists(scratch(), NOFOLLOW_LINKS)) {
      MoreFiles.deleteRecursively(scratch(), RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private Path scratch() {
    return file.resolveSibling(file.getFileName() + ".logs");
  }

  @Override
  public void close() throws IOException {
    try (channel) {
      deleteScratch();
      Files.deleteIfExists(file);
    }
  }
}
