package org.muster.peer.process;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.core.identity.SigningKey;
import org.muster.core.masking.Pseudonyms;
import org.muster.core.memory.PeerMemory;
import org.muster.core.runtime.Loop;
import org.muster.peer.audit.AuditFiles;
import org.muster.peer.configuration.SiteConfiguration;
import org.muster.peer.configuration.SiteConfiguration.Rules;
import org.muster.peer.policy.Policy;
import org.muster.peer.policy.Policy.Allowance;
import org.muster.peer.policy.PolicyLedger;
import org.muster.peer.policy.Resource;
import org.muster.runtime.files.FileDisk;
import org.muster.runtime.files.Volumes;
import org.muster.runtime.files.Volumes.Volume;
import org.muster.store.database.StoreLimits;

/** Turns a site's {@code [policy]} settings into the parts that enforce them. */
final class SiteRules {
  /** One asking site needs at least this long to fill the audit log by itself. */
  private static final int HOURS_TO_FILL_AUDIT_LOG = 72;

  private SiteRules() {}

  static Policy policy(SiteConfiguration site) throws IOException {
    Rules rules = rules(site);
    try {
      Policy policy = Boolean.TRUE.equals(rules.unlimited()) ? Policy.UNLIMITED : standard(site);
      if (sets(rules, Resource.DISCLOSED_ROWS) && !sets(rules, Resource.LISTED_ADDRESSES)) {
        // An operator who has chosen a limit on addresses has not agreed to a reserve beyond it.
        policy = policy.with(Resource.LISTED_ADDRESSES, new Allowance(0, 0));
      }
      for (var column : requireNonNullElse(rules.columns(), Map.<String, String>of()).entrySet()) {
        policy = policy.with(column.getKey(), column.getValue());
      }
      for (var limit : requireNonNullElse(rules.perQuery(), Map.<String, Long>of()).entrySet()) {
        Resource resource = Resource.parse(limit.getKey());
        long perHour = policy.allowance(resource).perHour();
        policy = policy.with(resource, new Allowance(limit.getValue(), perHour));
      }
      for (var limit : requireNonNullElse(rules.perHour(), Map.<String, Long>of()).entrySet()) {
        Resource resource = Resource.parse(limit.getKey());
        Allowance usual = policy.allowance(resource);
        policy =
            policy.with(
                resource, new Allowance(usual.perQuery(), limit.getValue(), usual.perBlocklist()));
      }
      return policy;
    } catch (IllegalArgumentException mistake) {
      throw inPolicy(site, mistake);
    }
  }

  private static boolean sets(Rules rules, Resource resource) {
    return Stream.of(rules.perQuery(), rules.perHour())
        .anyMatch(limits -> limits != null && limits.containsKey(resource.key()));
  }

  /** For one of so many sites in this process. */
  static StoreLimits storeLimits(SiteConfiguration site, int sites) {
    StoreLimits usual = StoreLimits.DEFAULT;
    int share = PeerMemory.OF_THIS_PROCESS.megabytesForStore(sites);
    int megabytes =
        requireNonNullElse(rules(site).memoryMegabytes(), Math.min(share, usual.memoryMegabytes()));
    return new StoreLimits(megabytes, usual.threads(), usual.reservedDiskBytes());
  }

  /** The sites of one process share their threads, so the lowest limit holds for all. */
  static int scanCores(List<SiteConfiguration> sites) {
    return sites.stream()
        .mapToInt(site -> requireNonNullElse(rules(site).scanCores(), Integer.MAX_VALUE))
        .min()
        .orElseThrow();
  }

  static PolicyLedger openLedger(
      SiteConfiguration site, Loop loop, Volumes volumes, AuditFiles files) throws IOException {
    Volume volume = volumes.of(files.folder());
    return new PolicyLedger(
        loop,
        volume.committer(),
        volume.chores(),
        new FileDisk(files.folder()),
        files,
        site.auditBytes(),
        policy(site));
  }

  /** The default policy, with an hourly share of the audit log that suits the log's size. */
  private static Policy standard(SiteConfiguration site) {
    Allowance usual = Policy.STANDARD.allowance(Resource.AUDIT_BYTES);
    long perHour = Math.min(usual.perHour(), site.auditBytes() / HOURS_TO_FILL_AUDIT_LOG);
    return Policy.STANDARD.with(Resource.AUDIT_BYTES, new Allowance(usual.perQuery(), perHour));
  }

  /**
   * Makes the site's pseudonyms. They are keyed by its private key, which is kept outside its state
   * folder.
   */
  static Pseudonyms pseudonyms(SiteConfiguration site, SigningKey key) throws IOException {
    Rules rules = rules(site);
    if (!masks(rules)) {
      return Pseudonyms.NONE;
    }
    try {
      checkArgument(
          rules.mask() == null || !site.ownNetworks().isEmpty(),
          "mask = true needs the setting networks");
      return new Pseudonyms(key.derivedSecret("pseudonyms"), site.ownNetworks());
    } catch (IllegalArgumentException mistake) {
      throw inPolicy(site, mistake);
    }
  }

  /** Masking hides only the hosts in {@code networks}, so without them it would hide none. */
  static void requireNetworks(SiteConfiguration site) throws IOException {
    if (masks(rules(site)) && site.ownNetworks().isEmpty()) {
      throw new IOException(
          ("%s cannot mask its own hosts without the setting networks. List them all at the top of"
                  + " its configuration, as in networks = [\"192.0.2.0/24\", \"10.0.0.0/8\"]. To show"
                  + " them to the whole pact as they are, set mask = false under [policy].")
              .formatted(site.site()));
    }
  }

  private static boolean masks(Rules rules) {
    return requireNonNullElse(rules.mask(), !Boolean.TRUE.equals(rules.unlimited()));
  }

  /** Names the settings that differ, and that a running peer cannot take. */
  static List<String> needingARestart(SiteConfiguration running, SiteConfiguration wanted) {
    Map<String, Function<SiteConfiguration, @Nullable Object>> fixed = new LinkedHashMap<>();
    fixed.put("state_dir", SiteConfiguration::stateDir);
    fixed.put("pid_file", SiteConfiguration::pidFile);
    fixed.put("networks", SiteConfiguration::ownNetworks);
    fixed.put("identity", SiteConfiguration::identity);
    fixed.put("links", SiteConfiguration::links);
    fixed.put("api", SiteConfiguration::api);
    fixed.put("sql", SiteConfiguration::sql);
    fixed.put("retention", SiteConfiguration::retention);
    fixed.put("context", SiteConfiguration::contextDatabases);
    fixed.put("policy.mask", site -> masks(rules(site)));
    fixed.put("policy.memory_megabytes", site -> rules(site).memoryMegabytes());
    fixed.put("policy.scan_cores", site -> rules(site).scanCores());
    fixed.put("policy.audit_megabytes", SiteConfiguration::auditBytes);
    fixed
        .values()
        .removeIf(setting -> Objects.equals(setting.apply(running), setting.apply(wanted)));
    return List.copyOf(fixed.keySet());
  }

  private static IOException inPolicy(SiteConfiguration site, IllegalArgumentException mistake) {
    return new IOException(
        "In the policy of " + site.site() + ", " + mistake.getMessage() + ".", mistake);
  }

  private static Rules rules(SiteConfiguration site) {
    return requireNonNullElse(site.policy(), Rules.STANDARD);
  }
}
