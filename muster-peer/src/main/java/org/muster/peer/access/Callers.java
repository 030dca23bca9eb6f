package org.muster.peer.access;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.muster.peer.api.Caller;
import org.slf4j.LoggerFactory;

/**
 * Finds the caller that a token belongs to. It looks at the token file each time, so a revocation
 * takes effect at the next request, without a restart.
 */
public final class Callers implements Caller.Directory {
  private static final Caller OPERATOR =
      new Caller(TokenFile.OPERATOR, EnumSet.allOf(Caller.Right.class));

  private final String operatorSha256;
  private final TokenFile file;
  private final Map<String, TokenFile.Entry> byHash = new HashMap<>();
  private List<?> versionSeen = List.of();

  /** False after a failure to read that version, which may pass without a change of the file. */
  private boolean isRead;

  public Callers(String operatorSha256, TokenFile file) {
    this.operatorSha256 = operatorSha256;
    this.file = file;
  }

  /**
   * Returns the token's holder. Only hashes are compared, so the time taken reveals nothing about a
   * token.
   */
  @Override
  public Optional<Caller> find(String token) {
    String hash = Tokens.sha256(token);
    return hash.equals(operatorSha256) ? Optional.of(OPERATOR) : findInFile(hash);
  }

  /** Returns the holder of a token by name, unless the token has been revoked or has expired. */
  public synchronized Optional<Caller> named(String name) {
    return name.equals(OPERATOR.name()) ? Optional.of(OPERATOR) : holder(entryNamed(name));
  }

  /** How many percent of the site's hourly budgets a token may take, if it is limited. */
  public synchronized Optional<Integer> percentOf(String name) {
    return entryNamed(name).map(entry -> entry.limits().percent());
  }

  private Optional<TokenFile.Entry> entryNamed(String name) {
    refresh();
    return byHash.values().stream().filter(entry -> entry.caller().name().equals(name)).findFirst();
  }

  private static Optional<Caller> holder(Optional<TokenFile.Entry> token) {
    return token.filter(entry -> !entry.limits().hasExpired()).map(TokenFile.Entry::caller);
  }

  private synchronized Optional<Caller> findInFile(String hash) {
    refresh();
    return holder(Optional.ofNullable(byHash.get(hash)));
  }

  private void refresh() {
    List<?> version = version();
    if (!isRead || !version.equals(versionSeen)) {
      byHash.clear();
      try {
        file.read().forEach(entry -> byHash.put(entry.sha256(), entry));
        isRead = true;
      } catch (IOException e) {
        isRead = false;
        if (!version.equals(versionSeen)) {
          LoggerFactory.getLogger(Callers.class)
              .warn("Only the operator's token works, because of this: {}", e.getMessage());
        }
      }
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
