package org.muster.protocol.query.role;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Scope;

class HeldQueriesTest {
  private final MemoryAccount account = MemoryAccount.alone(10_000_000);
  private final HeldQueries queries = new HeldQueries(account);
  private final Scope roles = new Scope();

  @Test
  void oneAskersLongQueriesLeaveRoomForOthersAndForShortOnes() {
    for (int key = 0; key < 100; key++) {
      queries.admit(query("greedy", key, 250_000)).map(queries::hold).ifPresent(roles::add);
    }

    assertThat(account.held()).isEqualTo(account.limit() / 2);
    assertThat(queries.admit(query("other", 0, 250_000))).isPresent();
    assertThat(queries.admit(query("greedy", 100, 100))).isPresent();
    roles.cancel();
    assertThat(account.held()).isZero();
  }

  @Test
  void theRolesOfAQueryShareOneCopy() {
    Query first = query("asker", 1, 2_000_000);
    Cancellable root = queries.hold(first);
    Query second = queries.admit(query("asker", 1, 2_000_000)).orElseThrow();
    roles.add(queries.hold(second));
    root.cancel();
    root.cancel();

    assertThat(second.getSql()).isSameAs(first.getSql());
    assertThat(account.held()).isEqualTo(HeldQueries.countedBytesOf(first));
  }

  private static Query query(String asker, long key, int characters) {
    return Query.newBuilder()
        .setAskingSite(asker)
        .setKey(key)
        .setSql("-".repeat(characters))
        .build();
  }
}
