package org.muster.lab.reference.mapreduce;

import org.muster.core.masking.Pseudonyms;
import org.muster.testkit.synthetic.SiteLogs;

/** All that decides what one site's tables hold for a question. */
public record SiteView(
    String site, String kind, String region, SiteLogs logs, Pseudonyms pseudonyms) {}
