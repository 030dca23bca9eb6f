package org.muster.peer.policy;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import com.google.common.math.LongMath;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.ToIntFunction;
import org.muster.core.plan.Plan;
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

  /** The budgets that limit what an asker learns. The others protect this site's machine. */
  private static final ImmutableSet<Resource> OF_DISCLOSURE =
      Sets.immutableEnumSet(
          Resource.DISCLOSED_ROWS,
          Resource.LISTED_ADDRESSES,
          Resource.DISCLOSED_BYTES,
          Resource.STATISTICS_BYTES,
          Resource.WIDESPREAD_BYTES);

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
  private volatile Policy policy;
  private volatile ToIntFunction<String> granted = _ -> 1;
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
    return allowed(asker, resource, false);
  }

  private long allowed(String asker, Resource resource, boolean isBlocklist) {
    return Math.min(left(asker, resource), allowance(asker, resource).forOne(isBlocklist));
  }

  /** The share of the hour's allowance that the asker has not taken. */
  double shareLeft(String asker, Resource resource) {
    return (double) left(asker, resource) / Math.max(1, allowance(asker, resource).perHour());
  }

  /** The largest share of any hourly allowance that these amounts are, as the asker may be told. */
  float shareOf(String asker, Map<Resource, Long> amounts) {
    double largest = 0;
    for (Map.Entry<Resource, Long> amount : amounts.entrySet()) {
      long perHour = allowance(asker, amount.getKey()).perHour();
      if (perHour < Long.MAX_VALUE) {
        largest = Math.max(largest, (double) amount.getValue() / Math.max(1, perHour));
      }
    }
    return BigDecimal.valueOf(largest).round(new MathContext(2, RoundingMode.UP)).floatValue();
  }

  /** Declines unless the asker may take all of these amounts. Nothing is charged. */
  void require(String asker, Map<Resource, Long> amounts) throws Declined {
    require(asker, amounts, false);
  }

  private void require(String asker, Map<Resource, Long> amounts, boolean isBlocklist)
      throws Declined {
    for (Map.Entry<Resource, Long> amount : amounts.entrySet()) {
      if (amount.getValue() > allowed(asker, amount.getKey(), isBlocklist)) {
        throw shortOf(asker, amount.getKey(), amount.getValue(), isBlocklist);
      }
    }
  }

  /**
   * What to charge for a plan that costs these amounts. It declines unless the asker may take that.
   * A blocklist draws on the reserve if the disclosed rows do not suffice.
   */
  Map<Resource, Long> billFor(String asker, Plan plan, Map<Resource, Long> amounts)
      throws Declined {
    boolean isBlocklist = Disclosure.isBlocklist(plan);
    long rows = amounts.getOrDefault(Resource.DISCLOSED_ROWS, 0L);
    Map<Resource, Long> bill = amounts;
    if (isBlocklist
        && rows > allowed(asker, Resource.DISCLOSED_ROWS)
        && allowance(asker, Resource.LISTED_ADDRESSES).perHour() > 0) {
      bill = new EnumMap<>(amounts);
      bill.remove(Resource.DISCLOSED_ROWS);
      bill.put(Resource.LISTED_ADDRESSES, LongMath.saturatedMultiply(rows, 2));
    }
    require(asker, bill, isBlocklist);
    return bill;
  }

  /**
   * Explains that the asker may not take this much. The amounts depend on this site's logs, so the
   * asker is told only their first two digits.
   */
  Declined shortOf(String asker, Resource resource, long needed) {
    return shortOf(asker, resource, needed, false);
  }

  private Declined shortOf(String asker, Resource resource, long needed, boolean isBlocklist) {
    Allowance allowance = allowance(asker, resource);
    Decline.Builder decline =
        Decline.newBuilder()
            .setRule(resource.rule())
            .setNeeded(rounded(needed, RoundingMode.UP))
            .setLeft(rounded(left(asker, resource), RoundingMode.DOWN));
    long ceiling = Math.min(allowance.forOne(isBlocklist), allowance.perHour());
    if (needed > ceiling) {
      decline.setPerQuery(ceiling);
    } else {
      decline.setRetryAfterSeconds(
          secondsUntilLeft(asker, resource, Math.min(decline.getNeeded(), ceiling)));
    }
    return new Declined(
        decline.build(),
        "it would take %d %s, and may have %d"
            .formatted(needed, resource.key(), allowed(asker, resource, isBlocklist)));
  }

  /** Sets the source of the factor by which each asker's limits on disclosure are raised. */
  void raiseBy(ToIntFunction<String> grants) {
    granted = grants;
  }

  int grantOf(String asker) {
    return granted.applyAsInt(asker);
  }

  /** What the asker may know of its budgets, which is no more than a decline would tell it. */
  BudgetReport reportTo(String asker) {
    BudgetReport.Builder report = BudgetReport.newBuilder();
    for (Resource resource : OF_DISCLOSURE) {
      if (policy.limits(resource)) {
        Allowance allowance = allowance(asker, resource);
        report
            .addBudgetsBuilder()
            .setRule(resource.key())
            .setLeft(rounded(left(asker, resource), RoundingMode.DOWN))
            .setPerQuery(allowance.perQuery())
            .setPerHour(allowance.perHour());
      }
    }
    return report.build();
  }

  /** Drops the accounts of sites that have taken nothing for an hour. */
  void forgetIdle() {
    accounts.values().forEach(this::giveBack);
    accounts.values().removeIf(account -> account.minutes.isEmpty());
  }

  private Allowance allowance(String asker, Resource resource) {
    Allowance usual = policy.allowance(resource);
    int times = OF_DISCLOSURE.contains(resource) ? granted.applyAsInt(asker) : 1;
    return times == 1 ? usual : usual.times(times);
  }

  private long left(String asker, Resource resource) {
    return Math.max(
        0, allowance(asker, resource).perHour() - account(asker).taken[resource.ordinal()]);
  }

  private long secondsUntilLeft(String asker, Resource resource, long needed) {
    Account account = account(asker);
    long left = allowance(asker, resource).perHour() - account.taken[resource.ordinal()];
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

  void enforce(Policy changed) {
    policy = changed;
  }
}
