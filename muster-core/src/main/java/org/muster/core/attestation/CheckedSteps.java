package org.muster.core.attestation;

import com.google.common.collect.Iterables;
import java.util.List;
import org.muster.core.query.Attestation;
import org.muster.core.query.Manifest;
import org.muster.core.query.Warning;
import org.muster.core.query.Warnings;

/** How many of an answer's seals and steps another member has confirmed, and of how many. */
public record CheckedSteps(int steps, int of) {
  public static CheckedSteps of(Manifest manifest) {
    int checked = 0;
    int all = 0;
    for (Attestation step : Iterables.concat(manifest.getSealsList(), manifest.getStepsList())) {
      if (needsCheck(step.getSite(), manifest)) {
        all++;
        checked += step.getChecksCount() > 0 ? 1 : 0;
      }
    }
    return new CheckedSteps(checked, all);
  }

  /**
   * False if the answer covers no site but the step's holder. The step then has only the holder's
   * own rows, which it could falsify in its logs.
   */
  public static boolean needsCheck(String holder, Manifest manifest) {
    return manifest.getCoveredList().stream().anyMatch(site -> !site.getSite().equals(holder));
  }

  public boolean areAll() {
    return steps == of;
  }

  /**
   * What release 0.4.0 told a reader, if it left steps unchecked. Its answers are verified against
   * these very words, which must not change.
   */
  public List<Warning> warnings(Manifest manifest) {
    if (areAll()) {
      return List.of();
    }
    return List.of(
        manifest.getCoveredCount() > 2
            ? Warnings.of(
                "sampled",
                "This question is large, so only "
                    + steps
                    + " of its "
                    + of
                    + " steps were checked. A compromised peer that did another could have changed rows. To rule that out, ask with checks set to all.")
            : Warnings.of(
                "unchecked",
                "No other member could check "
                    + (of - steps)
                    + " of the "
                    + of
                    + " steps, so the peer that did them could have changed any site's rows. Address one more site to have them checked."));
  }
}
