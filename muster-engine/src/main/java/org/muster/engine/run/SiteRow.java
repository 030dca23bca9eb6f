package org.muster.engine.run;

/** A site's own row of the table {@code sites}. */
record SiteRow(String name, String kind, String region) {}
