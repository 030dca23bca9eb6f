# Addresses in free text left as statistics

**Fixed.** Security. An independent model tester of the guards found it, at 6c7137c4. 3acf31bf has it too.

**How it showed.** A blocklist had 90,000 reasons such as `failed logins from 45.0.0.151`. The default policy declined
`SELECT DISTINCT network`, but `SELECT DISTINCT site, reason` gave every address, for 2% of an hour's statistics and no disclosure.

**Cause.** `Weight.of` gave each text 16 bits of summary by default.

**Fix.** The cheap columns are listed. Any other weighs as much as a `string_agg`: only the bytes of the contribution, or those
announced for the answer, bound it. A fixed weight, such as one address for each text, would not do, because one text can name thousands.
Nor would counting the addresses in the rows sent, because a plan can cut a text into numbers. A plan that reads free text is neither
statistics nor totals for widespread addresses.

**Test.** `DisclosureTest.freeTextIsChargedAsTheAddressesThatItCanHold` and `aShortAnswerWithFreeTextIsCheap`.

**What it cost.** A question that reads `rule` or `reason` draws on the smaller budget, and a row with such a text is charged for all its
bytes. An answer of more than 1,600 bytes is asked for again, unless a `LIMIT` holds the sites' rows. An asker now corrects its
announcement once more before it gives that up, since both rows and bytes can be too few.
