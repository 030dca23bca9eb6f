# Masking changed numbers and counts without its warning

**Fixed.** Wrong answer. An independent model tester of the connectors found it.

**How it showed.** `SELECT family(src_ip)` gave 6 for 4, `GROUP BY site, rule` merged two rules, and `src_ip < 'e000::1'` lost rows. None had the warning `masked`.

**Cause.** Any function in the select list counted as showing a value, masked text as one-to-one within a site, and any comparison with a pseudonym as a search for it.

**Fix.** `MaskingEffects` lists what is harmless: operators that pass a value on whole, matching addresses within a site, and seeking a pseudonym by equality or by its network.

**Test.** `DoubtfulTestsTest.maskingIsHarmlessOnlyToValuesThatAreShownOrMatchedWithinOneSite`.

**Cost.** More answers have the warning.
