package org.muster.lab.simulation.pact;

import org.muster.core.query.Terms;
import org.muster.lab.simulation.model.ModelQuestion;

/** What a client asked, of whom, and when by the world's clock. */
public record AskedQuestion(int number, ModelQuestion shape, Terms terms, Site asker, long sentAt) {
  /**
   * Worked out here, so that the checkers do not rest on the code that they check. Simulated sites
   * differ only by name.
   */
  public boolean addresses(String site) {
    return !terms.hasSites() || terms.getSites().getNamesList().contains(site);
  }

  public String sql() {
    return shape.sql(number);
  }

  /** Whether that site's plan version gives the question the meaning that the asker's does. */
  public boolean canBeComputedBy(Site site) {
    return site.model().agreesWith(asker.model(), shape);
  }

  @Override
  public String toString() {
    return "\"%s\", asked of %s at %d ms".formatted(sql(), asker.name(), sentAt);
  }
}
