package org.muster.peer.api;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.muster.core.memory.HeapAccounts;
import org.muster.core.memory.HeapUse;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.memory.NoRoomException;
import org.muster.sql.lists.AttachedList;

/**
 * Counts the texts, lists and plans of the questions that are asked at this process, until their
 * verdicts. A list that several share counts once. Thread-safe.
 */
public final class OpenQuestions {
  public static final OpenQuestions OF_THIS_PROCESS =
      new OpenQuestions(HeapAccounts.OF_THIS_PROCESS.open(HeapUse.QUESTIONS));

  /** So little is never refused. The number of connections bounds it. */
  private static final long FEW_BYTES = 16 << 10;

  private final MemoryAccount account;
  private final IdentityHashMap<AttachedList, Integer> readers = new IdentityHashMap<>();

  /** It takes half of the account's limit, since this peer has roles in the questions too. */
  OpenQuestions(MemoryAccount account) {
    this.account = account.sibling(account.limit() / 2);
  }

  /**
   * Counts some lists, and so many further bytes, until a future is complete.
   *
   * @throws NoRoomException if the limit has been reached already
   */
  public void hold(List<AttachedList> lists, long bytes, CompletableFuture<?> until) {
    take(lists, bytes);
    var _ = until.whenComplete((_, _) -> giveBack(lists, bytes));
  }

  private synchronized void take(List<AttachedList> lists, long bytes) {
    long more = bytes + bytesOfUnread(lists);
    if (more > FEW_BYTES && account.held() >= account.limit()) {
      throw new NoRoomException(
          "Too many long questions and lists are open at this peer. Ask again soon, or ask another.");
    }
    lists.forEach(list -> readers.merge(list, 1, Integer::sum));
    account.add(more);
  }

  private synchronized void giveBack(List<AttachedList> lists, long bytes) {
    lists.forEach(
        list -> readers.computeIfPresent(list, (_, count) -> count > 1 ? count - 1 : null));
    account.add(-bytes - bytesOfUnread(lists));
  }

  private long bytesOfUnread(List<AttachedList> lists) {
    return lists.stream()
        .filter(list -> !readers.containsKey(list))
        .mapToLong(list -> list.content().size())
        .sum();
  }
}
