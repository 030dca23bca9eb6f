package org.muster.data.engine;

import org.muster.core.query.Bundle;
import org.muster.protocol.dataflow.seams.Submission;

/** A site's row in the table of sites. */
public record SiteProfile(String site, String kind, String region) {
  /** These rows as an aggregator would be handed them from this site. */
  public Submission submit(Bundle rows) {
    return new Submission(site, kind, region, rows);
  }
}
