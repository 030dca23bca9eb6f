package org.muster.peer.policy;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.math.LongMath;
import com.google.errorprone.annotations.Immutable;
import java.util.EnumSet;
import java.util.Map;
import org.muster.core.plan.Table;
import org.muster.core.query.Problem;
import org.muster.core.schema.Schema;

/**
 * What a site is willing to release.
 *
 * @param columns the finest that a plan may use each; columns that are not named are not limited
 * @param quotesData whether the message of a failed question may leave as it is. It can quote a
 *     value from the logs
 */
public record Policy(
    ImmutableMap<Resource, Allowance> allowances,
    ImmutableMap<StoredColumn, Grain> columns,
    boolean quotesData) {

  /**
   * How much of a resource may be taken.
   *
   * @param perHour for each asking site, over the last sixty minutes
   * @param perBlocklist in place of perQuery, for a result that is only a column of addresses, such
   *     as a flood's sources
   */
  @Immutable
  public record Allowance(long perQuery, long perHour, long perBlocklist) {
    static final Allowance UNLIMITED = new Allowance(Long.MAX_VALUE, Long.MAX_VALUE);

    public Allowance {
      checkArgument(perQuery >= 0 && perHour >= 0, "a limit cannot be negative");
    }

    public Allowance(long perQuery, long perHour) {
      this(perQuery, perHour, perQuery);
    }

    Allowance times(int factor) {
      return new Allowance(
          LongMath.saturatedMultiply(perQuery, factor),
          LongMath.saturatedMultiply(perHour, factor),
          LongMath.saturatedMultiply(perBlocklist, factor));
    }

    long forOne(boolean isBlocklist) {
      return isBlocklist ? perBlocklist : perQuery;
    }
  }

  /** The default. docs/security.md gives the bound on what one asker can collect under it. */
  public static final Policy STANDARD =
      new Policy(
          Maps.toMap(EnumSet.allOf(Resource.class), Resource::standard), ImmutableMap.of(), false);

  /** For test pacts. Replays are still refused, and the audit log is still kept. */
  public static final Policy UNLIMITED =
      new Policy(
          Maps.toMap(EnumSet.allOf(Resource.class), _ -> Allowance.UNLIMITED),
          ImmutableMap.of(),
          true);

  public Allowance allowance(Resource resource) {
    return requireNonNull(allowances.get(resource));
  }

  boolean limits(Resource resource) {
    return !allowance(resource).equals(Allowance.UNLIMITED);
  }

  public boolean hasRuleFor(Table table, String column) {
    String name = Schema.name(table) + "." + column;
    return columns.keySet().stream().anyMatch(ruled -> ruled.name().equals(name));
  }

  /** What the asker may be told of a failure. */
  String shown(String failure, Problem problem) {
    return quotesData ? failure : Failures.censored(problem);
  }

  public Policy with(Resource resource, Allowance allowance) {
    return new Policy(with(allowances, resource, allowance), columns, quotesData);
  }

  /** As in {@code with("flows.dst_ip", "/24 /48")}. Throws {@link IllegalArgumentException}. */
  public Policy with(String column, String grain) {
    StoredColumn stored = StoredColumn.parse(column);
    Grain finest = Grain.parse(grain, stored.kind());
    return new Policy(allowances, with(columns, stored, finest), quotesData);
  }

  private static <K, V> ImmutableMap<K, V> with(Map<K, V> map, K key, V value) {
    return ImmutableMap.<K, V>builder().putAll(map).put(key, value).buildKeepingLast();
  }
}
