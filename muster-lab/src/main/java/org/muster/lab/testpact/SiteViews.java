package org.muster.lab.testpact;

import java.util.Objects;
import java.util.function.IntFunction;
import org.muster.core.identity.SigningKey;
import org.muster.core.masking.Pseudonyms;
import org.muster.lab.reference.mapreduce.SiteView;
import org.muster.testkit.SeededPact;
import org.muster.testkit.synthetic.SiteLogs;

/** What each site of a test pact with synthetic logs shows to questions, by the site's number. */
public record SiteViews(PactDesign design) implements IntFunction<SiteView> {
  @Override
  public SiteView apply(int number) {
    String site = SeededPact.siteName(number);
    SiteLogs logs = Objects.requireNonNull(design.logs()).site(number);
    byte[] secret = SigningKey.fromSeed(design.seed(), site).derivedSecret("pseudonyms");
    Pseudonyms pseudonyms =
        design.defaultPolicy() ? new Pseudonyms(secret, logs.networks()) : Pseudonyms.NONE;
    return new SiteView(site, Founding.kindOf(number), Founding.regionOf(number), logs, pseudonyms);
  }
}
