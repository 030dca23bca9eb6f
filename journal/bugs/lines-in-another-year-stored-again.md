# A line without a year was stored again under another year

**Fixed.** Wrong answer. It takes a site that keeps logs for over a year.

**How it showed.** A piece of a stored log came again, far into a joined file or at other line numbers of a followed one, and the clock gave it another
year. It was stored twice. The reverse happened too: a follower skipped new lines in silence if its file began as last year's did, and an import held
a new line that happened to equal one of last year.

**Cause.** [Hashes](../record-hashes.md#other-years) were sought only in their own year, and what was found by chance was judged as if of the same year.

**Fix.** The store remembers the years of each kind of log, and every batch is also sought on its dates in those. An equal line is new if each log has
lines around it that the other lacks, at times that both cover. Any other is held. Only an import skips a sure copy, and then fails, saying that the
site has it with other values: `--replace` corrects the year, and `--device` with `muster held store` stores both.

**The limit.** The site has the lines A, C, E and G. Then B, D, E and H come, dated a year later.

1. They are next year's log, and a poll came in the same second as last year.
2. Both are excerpts of one log, by different patterns, and the second file has lost its date.

The bytes are the same. To hold E would hold a share of all the polls in an ordinary log's second year, so it is stored, with the doubt [`possibly_repeated`](../doubts-about-files.md).

**Test.** `OtherYearsTest`. Its `aLineThatTwoExcerptsShareIsInDoubt` is the second history.

**Holding was tried, and is worse.** E was then not stored again, but neither were the polls in four cases of an ordinary second year.

**So was asking for the year**, in its mildest form: a trial build refused an import only when it met such a line. The excerpt, imported again in its true year, then stored E once.
But all three imports of an ordinary second year were refused too (`anEqualLineAmongNextYearsIsImported`), which would stop a site's regular imports. Demanding a `--year` wherever retention exceeds a year refuses more, so that option was not added.
An excerpt gets its year from its file's date, which `touch -d` sets.
