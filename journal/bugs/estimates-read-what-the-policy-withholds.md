# Estimates read what the policy withholds

**Fixed.** Security. An independent model tester of the guards found it, at 6c7137c4.

**How it showed.** A site set `"flows.dst_ip" = "never"`. An analyst there, without the right `local`, got an exact address from the
estimated rows of 64 questions of the form `EXPLAIN ... WHERE dst_ip <<= NETWORK`. Reading the code showed that the site's masked hosts could be found in the same way, also in `rule`.

**Cause.** Estimates try a question's constants on a sample of the asking site's rows, and that sample held them as they were logged.

**Fix.** A question to the pact is estimated from a masked sample. Each column that has a rule gets made-up values, by the policy in force
when the question is planned. That covers `too_expensive` and the choice of plan too. A local question has a sample of its own.

**Test.** `EstimatesTest.anEstimateTellsNothingOfARuledColumnOrAMaskedHost`.

**What it cost.** A masking site draws and keeps two samples, of up to 2 MB each (reasoned). Estimates over a column with a rule are only typical ones.
