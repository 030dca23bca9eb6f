package org.muster.peer.standing;

import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.muster.peer.api.Caller;
import org.muster.peer.api.Caller.Right;

/**
 * What each analyst's standing questions may do. It is checked again before every tick and every
 * call, so that revoking a token stops them.
 *
 * <p>A peer runs inside its site's network, so a webhook would let an analyst post to machines that
 * only the peer can reach. The operator therefore lists where webhooks may lead. An administrator
 * is not held to that list.
 */
public final class Permissions {
  private final Function<String, Optional<Caller>> analysts;
  private final List<URI> prefixes;

  /**
   * @param analysts finds the present holder of a token by name
   * @param prefixes the URLs at or below which webhooks are allowed
   */
  public Permissions(Function<String, Optional<Caller>> analysts, List<String> prefixes) {
    this.analysts = analysts;
    this.prefixes = prefixes.stream().map(URI::create).toList();
  }

  boolean mayAsk(String analyst, boolean isLocal) {
    return mayAsk(analyst) && (!isLocal || has(analyst, Right.LOCAL));
  }

  private boolean mayAsk(String analyst) {
    return has(analyst, Right.ASK);
  }

  /** Says why this analyst may not have the webhook called. It is empty if they may. */
  Optional<String> objection(String analyst, Webhook webhook) {
    return (isListed(webhook) && mayAsk(analyst)) || mayCallAny(analyst)
        ? Optional.empty()
        : Optional.of(
            "%s may not call that webhook. The operator lists those that are allowed in api.webhooks."
                .formatted(analyst));
  }

  boolean isListed(Webhook webhook) {
    return prefixes.stream().anyMatch(prefix -> isUnder(prefix, webhook.url()));
  }

  boolean mayCallAny(String analyst) {
    return has(analyst, Right.ADMINISTER);
  }

  private boolean has(String analyst, Right right) {
    return analysts.apply(analyst).filter(caller -> caller.rights().contains(right)).isPresent();
  }

  /**
   * Compares whole parts of the URLs. As text, "https://a.org" would begin "https://a.org.evil".
   */
  private static boolean isUnder(URI prefix, URI url) {
    String folder = prefix.getRawPath().replaceFirst("/$", "") + "/";
    // Servers differ in what they take for a step up the path, so all candidates are rejected.
    boolean mayClimb = url.getPath().contains("..") || url.getPath().matches("(?s).*[\\\\%].*");
    return prefix.getScheme().equals(url.getScheme())
        && prefix.getRawAuthority().equalsIgnoreCase(url.getRawAuthority())
        && (url.getRawPath() + "/").startsWith(folder)
        && !mayClimb;
  }
}
