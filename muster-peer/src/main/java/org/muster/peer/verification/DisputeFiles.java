package org.muster.peer.verification;

import static java.util.Objects.requireNonNullElse;

import com.google.common.net.PercentEscaper;
import com.google.protobuf.ByteString;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.muster.core.files.DurableFiles;
import org.muster.core.query.Dispute;
import org.muster.protocol.query.trust.Disputes;
import org.slf4j.LoggerFactory;

/**
 * The folder in which a peer keeps the evidence of falsified steps, with a file for each step. A
 * member that lies in every query gets only a few files, so it cannot crowd out the evidence
 * against another. It is thread-safe.
 */
public final class DisputeFiles {
  private static final Duration RECENT = Duration.ofDays(7);
  private static final int MOST_RECENT_OF_A_MEMBER = 4;
  private static final int MOST_FILES = 64;
  private static final int MOST_WAITING = 16;

  /** The member at fault, and the start of the digest of the step. */
  private static final Pattern NAME = Pattern.compile("(.+)\\.[0-9a-f]{16}\\.json");

  private static final PercentEscaper FILE_NAMES = new PercentEscaper("-_.", false);

  private record Kept(Path file, String suspect, Instant writtenAt) {}

  private final Path folder;

  public DisputeFiles(Path stateFolder) {
    this.folder = stateFolder.resolve("disputes");
  }

  /**
   * Takes disputes on the loop, and keeps them on that thread. It drops those that the disk has no
   * time for.
   */
  public Consumer<Dispute> keeperOn(Executor thread) {
    Semaphore room = new Semaphore(MOST_WAITING);
    return dispute -> {
      if (room.tryAcquire()) {
        thread.execute(
            () -> {
              try {
                keep(dispute);
              } finally {
                room.release();
              }
            });
      }
    };
  }

  /**
   * Keeps a genuine dispute. One that names no culprit must be this peer's own finding, and is
   * filed under the step's holder until a settled one takes its place.
   */
  synchronized void keep(Dispute dispute) {
    Evidence evidence = new Evidence(dispute);
    boolean isSettled = !evidence.culprits().isEmpty();
    String suspect =
        FILE_NAMES.escape(isSettled ? evidence.culprits().getFirst() : dispute.getStep().getSite());
    String step = HexFormat.of().formatHex(Disputes.claimOf(dispute).digest().toByteArray(), 0, 8);
    Path file = folder.resolve(suspect + "." + step + ".json");
    try {
      List<Kept> kept = oldestFirst();
      boolean isWanted =
          Files.exists(file)
              ? isSettled
              : kept.stream()
                      .filter(each -> isRecent(each) && each.suspect().equals(suspect))
                      .count()
                  < MOST_RECENT_OF_A_MEMBER;
      if (isWanted) {
        LoggerFactory.getLogger(DisputeFiles.class)
            .warn("event=step_falsified member={} evidence={}", suspect, file);
        DurableFiles.createFolders(folder);
        if (!Files.exists(file) && kept.size() >= MOST_FILES) {
          var _ = DurableFiles.delete(kept.getFirst().file());
        }
        DurableFiles.replace(file, ByteString.copyFromUtf8(evidence.toJson()));
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(DisputeFiles.class).warn("Cannot keep {}: {}", file, e.toString());
    }
  }

  /** The members against whom there is evidence from the last seven days, in order. It blocks. */
  public List<String> recentSuspects() {
    return oldestFirst().stream()
        .filter(DisputeFiles::isRecent)
        .map(Kept::suspect)
        .distinct()
        .sorted()
        .toList();
  }

  private static boolean isRecent(Kept kept) {
    return kept.writtenAt().isAfter(Instant.now().minus(RECENT));
  }

  private List<Kept> oldestFirst() {
    List<Kept> kept = new ArrayList<>();
    for (File file : requireNonNullElse(folder.toFile().listFiles(), new File[0])) {
      Matcher name = NAME.matcher(file.getName());
      if (name.matches()) {
        kept.add(new Kept(file.toPath(), name.group(1), Instant.ofEpochMilli(file.lastModified())));
      }
    }
    kept.sort(Comparator.comparing(Kept::writtenAt));
    return kept;
  }
}
