# Withdrawing a batch took another source's lines

**Fixed.** Lost data. An independent model reader of the known limits found it, at 6c7137c4.

**How it showed.** A trial import's batch was withdrawn, and 100 of a followed file's 1,100 lines were left.

**Cause.** Only undoing an import asked who relied on its batches, and only imports' batches had that noted.

**Fix.** Both commands take one path, which refuses without `--with-shared`. Those who rely on a follower's batch are noted too, from this release on.

**Test.** `RemovalHistoriesTest.aBatchOnWhichAnotherSourceReliesIsNotWithdrawnUnasked`.

**Cost.** A script that withdraws such a batch gets a 409 until it adds the option.
