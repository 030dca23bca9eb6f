# AT TIME ZONE converted a USING column the wrong way

**Fixed.** Wrong answer. It was Q24 in the review of f9e5d496.

**How it showed.** Where `ts` was joined by `USING` to a `timestamptz`, `ts AT TIME ZONE 'Asia/Kolkata'` gave 07:14 for 18:14.

**Cause.** The merged column is the left side's own, which was known to be a table's `timestamp`. In PostgreSQL it becomes a
`timestamptz`.

**Fix.** A column that is merged with one that may be a `timestamptz` no longer counts as a table's. The conversion is then
rejected, with the advice to say which type is meant.

**Test.** The last cases of `calendar.test`, in `SqlFilesTest`, which fail without the fix.

**Cost.** After such a join, `flows.ts AT TIME ZONE` needs the cast too.

**Attempt to break it.** Right joins, chains of `USING`, series and `date_trunc` of a date were run. Each was right or rejected.
