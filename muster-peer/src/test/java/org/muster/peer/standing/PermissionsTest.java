package org.muster.peer.standing;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.muster.peer.api.Caller;
import org.muster.peer.api.Caller.Right;

class PermissionsTest {
  private final Permissions permissions =
      new Permissions(
          name ->
              Optional.of(
                  new Caller(name, Set.of(name.equals("root") ? Right.ADMINISTER : Right.ASK))),
          List.of("https://hooks.example.org/soc", "http://chat:8065/"));

  @Test
  void anAnalystReachesOnlyWhatTheOperatorHasListed() {
    assertThat(
            List.of(
                "https://hooks.example.org/soc",
                "https://HOOKS.example.org/soc/1?key=2",
                "http://chat:8065"))
        .allMatch(url -> allows("alice", url));
    assertThat(
            List.of(
                "http://169.254.169.254/latest",
                "http://hooks.example.org/soc",
                "https://hooks.example.org.evil.example/soc",
                "https://hooks.example.org:9200/soc",
                "https://hooks.example.org@evil.example/soc",
                "https://hooks.example.org/social",
                "https://hooks.example.org/soc/../admin",
                "https://hooks.example.org/soc/%2e%2e/admin",
                "https://hooks.example.org/soc/%252e%252e/admin"))
        .noneMatch(url -> allows("alice", url))
        .allMatch(url -> allows("root", url));
  }

  private boolean allows(String analyst, String url) {
    return permissions.objection(analyst, new Webhook(URI.create(url), null)).isEmpty();
  }
}
