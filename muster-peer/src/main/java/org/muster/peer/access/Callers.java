package org.muster.peer.access;

import com.google.common.util.concurrent.MoreExecutors;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.muster.peer.api.Caller;
import org.slf4j.LoggerFactory;

/**
 * Finds the caller that a token belongs to. It looks at the token file for each request, so a
 * revocation takes effect at the next one, without a restart. That is done on a thread of its own.
 * While the file's disk hangs, the tokens stay as they were last read.
 */
public final class Callers implements Caller.Directory {
  private static final Caller OPERATOR =
      new Caller(TokenFile.OPERATOR, EnumSet.allOf(Caller.Right.class));

  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final Executor THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("tokens").daemon().factory());

  private final String operatorSha256;
  private final TokenFile file;
  private final Executor inTurn = MoreExecutors.newSequentialExecutor(THREADS);
  private volatile Map<String, TokenFile.Entry> byHash = Map.of();

  /** The look that has not begun yet, which all who come meanwhile share. */
  private @Nullable CompletableFuture<Boolean> nextLook;

  private List<?> versionSeen = List.of();

  /** False after a failure to read that version, which may pass without a change of the file. */
  private boolean isRead;

  /** It blocks. */
  public Callers(String operatorSha256, TokenFile file) {
    this.operatorSha256 = operatorSha256;
    this.file = file;
    read();
  }

  @Override
  public Optional<Caller> find(String token) {
    var _ = refreshFor(token).join();
    return findRefreshed(token);
  }

  @Override
  public CompletableFuture<?> refreshFor(String token) {
    return Tokens.sha256(token).equals(operatorSha256)
        ? CompletableFuture.completedFuture(true)
        : refresh();
  }

  /** Only hashes are compared, so the time taken reveals nothing about a token. */
  @Override
  public Optional<Caller> findRefreshed(String token) {
    String hash = Tokens.sha256(token);
    return hash.equals(operatorSha256)
        ? Optional.of(OPERATOR)
        : holder(Optional.ofNullable(byHash.get(hash)));
  }

  /**
   * Returns the holder of a token by name, unless the token has been revoked or has expired. It may
   * block for a moment.
   */
  public Optional<Caller> named(String name) {
    if (name.equals(OPERATOR.name())) {
      return Optional.of(OPERATOR);
    }
    var _ = refresh().join();
    return holder(entryNamed(name));
  }

  /** How many percent of the site's hourly budgets a token that was found may take, if limited. */
  public Optional<Integer> percentOf(String name) {
    return entryNamed(name).map(entry -> entry.limits().percent());
  }

  private Optional<TokenFile.Entry> entryNamed(String name) {
    return byHash.values().stream().filter(entry -> entry.caller().name().equals(name)).findFirst();
  }

  private static Optional<Caller> holder(Optional<TokenFile.Entry> token) {
    return token.filter(entry -> !entry.limits().hasExpired()).map(TokenFile.Entry::caller);
  }

  private synchronized CompletableFuture<?> refresh() {
    if (nextLook == null) {
      CompletableFuture<Boolean> look =
          new CompletableFuture<Boolean>()
              .completeOnTimeout(false, PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
      nextLook = look;
      inTurn.execute(
          () -> {
            begin();
            read();
            look.complete(true);
          });
    }
    return nextLook;
  }

  private synchronized void begin() {
    nextLook = null;
  }

  private void read() {
    List<?> version = version();
    if (!isRead || !version.equals(versionSeen)) {
      Map<String, TokenFile.Entry> found = new HashMap<>();
      try {
        file.read().forEach(entry -> found.put(entry.sha256(), entry));
        isRead = true;
      } catch (IOException e) {
        isRead = false;
        if (!version.equals(versionSeen)) {
          LoggerFactory.getLogger(Callers.class)
              .warn("Only the operator's token works, because of this: {}", e.getMessage());
        }
      }
      byHash = found;
      versionSeen = version;
    }
  }

  private List<?> version() {
    try {
      var seen = Files.readAttributes(file.path(), BasicFileAttributes.class);
      return Arrays.asList(seen.fileKey(), seen.lastModifiedTime(), seen.size());
    } catch (IOException missing) {
      return List.of();
    }
  }
}
