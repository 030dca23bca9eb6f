package org.muster.peer.conversion;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;

/** The settings that an earlier release's backup may have, and that no longer exist. */
public final class FormerSettings {
  private static final List<String> OF_THE_POLICY =
      List.of("gateways", "own_networks", "own_subnets");

  private FormerSettings() {}

  public static void removeFrom(JsonNode configuration) {
    if (configuration.path("policy") instanceof ObjectNode policy) {
      policy.remove(OF_THE_POLICY);
    }
  }
}
