package org.muster.peer.policy;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.muster.core.query.Decline;
import org.muster.core.runtime.Loop;
import org.muster.peer.policy.Policy.Allowance;

/**
 * What each asking site has taken in the last hour, minute by minute, and what it may still take.
 */
@SuppressWarnings("EnumOrdinal") // Indexes arrays that never leave memory.
final class Budgets {
  private static final long MINUTE_MILLIS = TimeUnit.MINUTES.toMillis(1);
  private static final long HOUR_MILLIS = TimeUnit.HOURS.toMillis(1);
  private static final int RESOURCES = Resource.values().length;

  /** What was taken within a minute. All of it comes back an hour after that minute's end. */
  private static final class Minute {
    final long returnsAt;
    final long[] taken = new long[RESOURCES];

    Minute(long returnsAt) {
      this.returnsAt = returnsAt;
    }
  }

  private static final class Account {
    final Deque<Minute> minutes = new ArrayDeque<>();
    final long[] taken = new long[RESOURCES];
  }

  private final Loop loop;
  private final Policy policy;
  private final Map<String, Account> accounts = new HashMap<>();

  Budgets(Loop loop, Policy policy) {
    this.loop = loop;
    this.policy = policy;
  }

  /** Charges must come oldest first. */
  void charge(String asker, Resource resource, long amount, long ageMillis) {
    Account account = account(asker);
    long returnsAt = loop.now() - ageMillis + HOUR_MILLIS;
    if (account.minutes.isEmpty() || account.minutes.getLast().returnsAt < returnsAt) {
      account.minutes.addLast(new Minute(returnsAt + MINUTE_MILLIS));
    }
    account.minutes.getLast().taken[resource.ordinal()] += amount;
    account.taken[resource.ordinal()] += amount;
  }

  /** The most that the asker's next question may take. */
  long allowed(String asker, Resource resource) {
    return Math.min(left(asker, resource), policy.allowance(resource).perQuery());
  }

  /** The share of the hour's allowance that the asker has not taken. */
  double shareLeft(String asker, Resource resource) {
    return (double) left(asker, resource) / Math.max(1, policy.allowance(resource).perHour());
  }

  /** Declines unless the asker may take all of these amounts. Nothing is charged. */
  void require(String asker, Map<Resource, Long> amounts) throws Declined {
    for (Map.Entry<Resource, Long> amount : amounts.entrySet()) {
      if (amount.getValue() > allowed(asker, amount.getKey())) {
        throw shortOf(asker, amount.getKey(), amount.getValue());
      }
    }
  }

  /**
   * Explains that the asker may not take this much. The amounts depend on this site's logs, so the
   * asker is told only their first two digits.
   */
  Declined shortOf(String asker, Resource resource, long needed) {
    Allowance allowance = policy.allowance(resource);
    Decline.Builder decline =
        Decline.newBuilder()
            .setRule(resource.rule())
            .setNeeded(rounded(needed, RoundingMode.UP))
            .setLeft(rounded(left(asker, resource), RoundingMode.DOWN));
    long ceiling = Math.min(allowance.perQuery(), allowance.perHour());
    if (needed > ceiling) {
      decline.setPerQuery(ceiling);
    } else {
      decline.setRetryAfterSeconds(
          secondsUntilLeft(asker, resource, Math.min(decline.getNeeded(), ceiling)));
    }
    return new Declined(
        decline.build(),
        "it would take %d %s, and may have %d"
            .formatted(needed, resource.key(), allowed(asker, resource)));
  }

  /** Drops the accounts of sites that have taken nothing for an hour. */
  void forgetIdle() {
    accounts.values().forEach(this::giveBack);
    accounts.values().removeIf(account -> account.minutes.isEmpty());
  }

  private long left(String asker, Resource resource) {
    return Math.max(
        0, policy.allowance(resource).perHour() - account(asker).taken[resource.ordinal()]);
  }

  private long secondsUntilLeft(String asker, Resource resource, long needed) {
    Account account = account(asker);
    long left = policy.allowance(resource).perHour() - account.taken[resource.ordinal()];
    long at = loop.now();
    for (Minute minute : account.minutes) {
      if (left < needed) {
        left += minute.taken[resource.ordinal()];
        at = minute.returnsAt;
      }
    }
    return Math.ceilDiv(at - loop.now(), 1_000);
  }

  private Account account(String asker) {
    Account account = accounts.computeIfAbsent(asker, _ -> new Account());
    giveBack(account);
    return account;
  }

  private void giveBack(Account account) {
    while (!account.minutes.isEmpty() && account.minutes.getFirst().returnsAt <= loop.now()) {
      long[] returned = account.minutes.removeFirst().taken;
      for (int resource = 0; resource < RESOURCES; resource++) {
        account.taken[resource] -= returned[resource];
      }
    }
  }

  private static long rounded(long amount, RoundingMode mode) {
    return new BigDecimal(amount).round(new MathContext(2, mode)).longValue();
  }
}
