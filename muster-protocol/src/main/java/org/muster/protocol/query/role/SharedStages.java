package org.muster.protocol.query.role;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.Cancellable;

/**
 * Computes a partition's stage once for all the rounds in which it has the same inputs. One
 * replaced reducer would otherwise have all others and their checkers start again, and they were
 * often suspected only for being busy.
 *
 * @param <K> all that the result depends on
 */
public final class SharedStages<K, R> {
  private final class Entry {
    final List<Consumer<R>> waiting = new ArrayList<>();
    Cancellable work = Cancellable.NOTHING;
    @Nullable R result;

    void finish(R computed) {
      result = computed;
      while (!waiting.isEmpty()) {
        waiting.removeFirst().accept(computed);
      }
    }
  }

  private final Map<K, Entry> entries = new HashMap<>();

  /** Gives the result, perhaps before this returns. The work stops when nobody awaits it. */
  public Cancellable compute(K key, Function<Consumer<R>, Cancellable> work, Consumer<R> done) {
    Entry entry = entries.computeIfAbsent(key, _ -> new Entry());
    if (entry.result != null) {
      done.accept(entry.result);
      return Cancellable.NOTHING;
    }
    entry.waiting.add(done);
    if (entry.waiting.size() == 1) {
      entry.work = work.apply(entry::finish);
    }
    return () -> {
      if (entry.waiting.remove(done) && entry.waiting.isEmpty()) {
        entry.work.cancel();
        entries.remove(key);
      }
    };
  }
}
