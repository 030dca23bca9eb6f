package org.muster.data.engine;

/** A site's row in the table of sites. */
public record SiteProfile(String site, String kind, String region) {}
