package org.muster.peer.postgres.statement;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.List;
import org.muster.peer.postgres.wire.SqlError;
import org.muster.peer.postgres.wire.SqlError.State;

/**
 * A connection's transaction, which holds nothing but changes to its settings. As in PostgreSQL,
 * each request outside BEGIN and COMMIT is a transaction of its own.
 */
final class Transaction {
  /** Some drivers make one for each statement and release none, so the oldest are forgotten. */
  private static final int MOST_SAVEPOINTS = 256;

  private static final int LONGEST_NAME = 63;

  private record Savepoint(String name, Settings.Saved settings) {}

  private final Settings settings;
  private final List<Savepoint> savepoints = new ArrayList<>();
  private Settings.Saved atStart;
  private boolean isOpen;
  private boolean hasFailed;

  Transaction(Settings settings) {
    this.settings = settings;
    atStart = settings.save();
  }

  /** Whether BEGIN has opened it. */
  boolean isOpen() {
    return isOpen;
  }

  void begin() {
    isOpen = true;
  }

  void fail() {
    hasFailed = true;
  }

  /** Notes that a statement has succeeded, which shows the client that the transaction goes on. */
  void resume() {
    hasFailed = false;
  }

  void end(boolean commit) {
    if (isOpen && (!commit || hasFailed)) {
      settings.doubtLocalTerms();
    }
    if (!commit || (hasFailed && !isOpen)) {
      settings.rollBackTo(atStart);
    } else if (hasFailed) {
      // PostgreSQL would roll back.
      settings.doubtChangesSince(atStart);
    }
    settings.endTransaction();
    atStart = settings.save();
    savepoints.clear();
    isOpen = false;
    hasFailed = false;
  }

  void save(String name) {
    if (savepoints.size() == MOST_SAVEPOINTS) {
      savepoints.removeFirst();
    }
    savepoints.add(new Savepoint(shortened(name), settings.save()));
  }

  void rollBackTo(String name) throws SqlError {
    int place = placeOf(name);
    if (place < 0) {
      throw new SqlError(State.UNKNOWN_SAVEPOINT, "There is no savepoint \"" + name + "\".");
    }
    settings.rollBackTo(savepoints.get(place).settings());
    savepoints.subList(place + 1, savepoints.size()).clear();
    hasFailed = false;
  }

  /** Releases the savepoint and the later ones, which are all of them if it has been forgotten. */
  void release(String name) {
    savepoints.subList(Math.max(0, placeOf(name)), savepoints.size()).clear();
  }

  private int placeOf(String name) {
    return savepoints.stream().map(Savepoint::name).toList().lastIndexOf(shortened(name));
  }

  private static String shortened(String name) {
    return Ascii.truncate(name, LONGEST_NAME, "");
  }
}
