package org.muster.data.engine;

/** A site's row in the {@code sites} table. */
public record SiteProfile(String site, String kind, String region) {}
