package org.muster.store.writing;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.muster.store.batches.Bookmark;
import org.muster.store.ledger.Ledger;

/**
 * The sources' last positions, as far as they are known since the database's last commit. A
 * follower asks for its own several times in a step, and each statement takes milliseconds. For the
 * writer's turn, while no transaction is open.
 */
final class KnownPositions {
  private static final int MOST_CHARACTERS = 2 << 20;

  private final Ledger ledger;

  /** Those of the batch log, which the ledger does not have yet. */
  private final Map<String, String> logged = new HashMap<>();

  private final Cache<String, Optional<String>> inLedger =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MOST_CHARACTERS)
          .<String, Optional<String>>weigher(
              (source, position) -> source.length() + position.orElse("").length())
          .build();

  KnownPositions(Ledger ledger) {
    this.ledger = ledger;
  }

  void log(Ledger.Entry entry) {
    for (Ledger.Line line : entry.lines()) {
      Bookmark bookmark = line.bookmark();
      if (bookmark != null) {
        logged.put(bookmark.source(), bookmark.position());
      }
    }
  }

  /** Call it when the database has taken the batch log, with whatever else has changed. */
  void forget() {
    logged.clear();
    inLedger.invalidateAll();
  }

  Map<String, String> of(Collection<String> sources) throws SQLException {
    Map<String, Optional<String>> known = new HashMap<>(inLedger.getAllPresent(sources));
    List<String> unknown =
        sources.stream()
            .filter(each -> !logged.containsKey(each) && !known.containsKey(each))
            .toList();
    if (!unknown.isEmpty()) {
      Map<String, String> stored = ledger.positions(unknown);
      unknown.forEach(source -> known.put(source, Optional.ofNullable(stored.get(source))));
      inLedger.putAll(known);
    }
    Map<String, String> found = new HashMap<>();
    for (String source : sources) {
      Optional.ofNullable(logged.get(source))
          .or(() -> known.getOrDefault(source, Optional.empty()))
          .ifPresent(position -> found.put(source, position));
    }
    return found;
  }
}
