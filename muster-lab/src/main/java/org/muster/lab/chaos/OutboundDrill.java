package org.muster.lab.chaos;

import static org.muster.testkit.SeededPact.siteName;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.muster.lab.fleet.Fleet;
import org.muster.lab.fleet.LocalFleet;
import org.muster.testkit.SeededPact;

/** Churn under load, in a pact where a firewall has always let nobody dial half of the sites. */
public record OutboundDrill(ChurnDrill churn) implements Drill {
  @Override
  public void prepare(LocalFleet pact) throws IOException {
    for (int site : pact.fleet().enrolment().firewalledHalf().toArray()) {
      pact.blockInbound(site);
    }
  }

  @Override
  public List<Finding> run(LocalFleet pact, Clients clients)
      throws IOException, InterruptedException {
    List<Finding> findings = new ArrayList<>(churn.run(pact, clients));
    findings.add(rosterNamesTheFirewalled(pact.fleet()));
    return findings;
  }

  private static Finding rosterNamesTheFirewalled(Fleet fleet) throws IOException {
    List<String> firewalled =
        fleet.enrolment().firewalledHalf().mapToObj(SeededPact::siteName).toList();
    JsonNode members = fleet.client(0).get("/v1/roster").path("members");
    List<String> breaches = new ArrayList<>();
    for (JsonNode member : members) {
      String site = member.path("site").asText();
      if (member.path("outbound_only").asBoolean() != firewalled.contains(site)) {
        breaches.add("%s is wrong about %s.".formatted(siteName(0), site));
      }
    }
    return new Finding(
        "The roster says of just the firewalled sites that they are outbound-only",
        false,
        members.size(),
        breaches);
  }
}
