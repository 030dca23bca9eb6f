package org.muster.protocol.query.reducer;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.Bundle;
import org.muster.core.runtime.Cancellable;

/**
 * Computes a partition's stage once for all the rounds in which it has the same inputs. One
 * replaced reducer would otherwise have all others start again, and they were often suspected only
 * for being busy.
 */
final class SharedStages {
  /** Names one block in the reducer's store. */
  record Input(String sender, long name, int producer) {}

  record Result(List<Bundle> read, List<Bundle> made) {}

  private record Key(int stage, List<Input> inputs) {}

  private static final class Entry {
    final List<Consumer<Result>> waiting = new ArrayList<>();
    Cancellable work = Cancellable.NOTHING;
    @Nullable Result result;

    void finish(Result computed) {
      result = computed;
      while (!waiting.isEmpty()) {
        waiting.removeFirst().accept(computed);
      }
    }
  }

  private final Map<Key, Entry> entries = new HashMap<>();

  /** Gives the result, perhaps before this returns. The work stops when no round awaits it. */
  Cancellable compute(
      int stage,
      List<Input> inputs,
      Function<Consumer<Result>, Cancellable> work,
      Consumer<Result> done) {
    Key key = new Key(stage, inputs);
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
