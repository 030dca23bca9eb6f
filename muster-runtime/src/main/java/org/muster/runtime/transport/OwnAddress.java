package org.muster.runtime.transport;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.muster.core.roster.Member;
import org.muster.core.runtime.Scope;
import org.muster.runtime.loop.NettyLoop;

/**
 * Finds out for a contest whether the site's address leads to a twin. The run dials it itself, so
 * that no member can choose the winner.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing follows from a failure to close.
final class OwnAddress {
  /** It leaves time to answer the challenge. */
  private static final long LONGEST_LOOK_MILLIS = Run.CHALLENGE_MILLIS / 2;

  /** A member brings one challenge and one claim. */
  private static final int TASKS_PER_MEMBER = 2;

  private final NettyLoop loop;
  private final HostNames names;
  private final Handshaker handshaker;
  private final LinkSettings settings;
  private final long run;
  private final ListMultimap<String, Runnable> waiting = LinkedListMultimap.create();
  private @Nullable Scope look;
  private boolean leadsToTwin;

  OwnAddress(
      NettyLoop loop, HostNames names, Handshaker handshaker, LinkSettings settings, long run) {
    this.loop = loop;
    this.names = names;
    this.handshaker = handshaker;
    this.settings = settings;
    this.run = run;
  }

  /** What the last look found. */
  boolean leadsToTwin() {
    return leadsToTwin;
  }

  /** Dials the address, unless that is under way. */
  void look() {
    if (look == null) {
      Credentials own = handshaker.credentials();
      Dial dial = new Dial(loop, names, handshaker, settings, own.site(), this::found);
      look = new Scope();
      look.add(dial);
      look.add(loop.schedule(LONGEST_LOOK_MILLIS, () -> found(Optional.empty())));
      own.roster().find(own.site()).map(Member::address).ifPresent(dial::start);
    }
  }

  /** Runs a task for that member once no look is under way. */
  void afterLook(String member, Runnable task) {
    if (look == null) {
      task.run();
      return;
    }
    waiting.put(member, task);
    if (waiting.get(member).size() > TASKS_PER_MEMBER) {
      waiting.get(member).removeFirst();
    }
  }

  private void found(Optional<AuthenticatedSocket> answer) {
    Optional.ofNullable(look).ifPresent(Scope::cancel);
    look = null;
    answer.ifPresent(socket -> socket.channel().close());
    leadsToTwin = answer.filter(socket -> socket.run() != run).isPresent();
    List<Runnable> due = List.copyOf(waiting.values());
    waiting.clear();
    due.forEach(Runnable::run);
  }
}
