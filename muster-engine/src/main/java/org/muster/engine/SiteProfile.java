package org.muster.engine;

import org.muster.core.masking.Pseudonyms;

/** A site's row in the table of sites, and how it shows its own hosts in the other tables. */
public record SiteProfile(String site, String kind, String region, Pseudonyms pseudonyms) {
  /** A site that shows its hosts as they are. */
  public SiteProfile(String site, String kind, String region) {
    this(site, kind, region, Pseudonyms.NONE);
  }
}
