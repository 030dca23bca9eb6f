# Suspicions about answers and guards

Model testers of the clients and of the guards left these suspicions at 6c7137c4. Each that suspects a wrong answer, a loss or a leak has a verdict here.

## Real, and fixed

| suspicion | bug |
| --- | --- |
| An earlier answer escapes `require_sites` and `max_lag_ms` | [Terms of earlier answers](bugs/earlier-answer-escaped-required-sites.md) |
| `--missing-from` takes another list | [Another list](bugs/missing-sites-asked-with-another-list.md) |
| `SET mustr.local` is accepted | [A misspelt scope](bugs/misspelt-scope-went-to-every-site.md) |
| `\local on` can turn local questions off | [Switches](bugs/switches-misread-their-arguments.md) |
| `\save` writes one page, and `--context` drops a page's columns | [Pages](bugs/clients-mishandled-pages.md) |
| `round(0, 8)` shows as `0E-8` | [Exponents](bugs/small-numeric-had-an-exponent.md) |
| A cursor outlasts a rollback and `DISCARD ALL` | [Cursors](bugs/cursor-outlasted-its-session.md) |
| Starting a standing question again drops its webhook | [Webhooks](bugs/retyped-webhook-lost-its-secret.md) |
| An erasure leaves a mapped address, or a line with IPv6's long form | [Spellings in erasures](bugs/erasure-missed-other-spellings.md) |
| Own addresses in `rule` stay unmasked | [Spellings in masking](bugs/own-addresses-in-other-spellings-stayed-unmasked.md) |
| An `as_of` in the year 999999 gets a 500 | [The calendar](bugs/time-beyond-the-calendar-got-a-500.md) |
| A job is charged for its last attempt alone | [Attempts](bugs/restarted-job-was-charged-for-one-attempt.md) |
| A slow clock revives a grant | [Grants](bugs/expired-grant-came-back-under-a-slow-clock.md) |
| A long `text[]` of addresses is guessed to be `inet` | [Long arrays](bugs/long-array-of-texts-was-guessed-at.md) |
| `LIMIT` shows the order of a blocklist's own hosts | [The order](bugs/limit-ranked-a-blocklists-own-hosts.md) |

## No wrong answer, loss or leak

These verdicts come from the reports and from reading the code. The cases were not run again.

| suspicion | why not |
| --- | --- |
| `muster_answer('ID') LIMIT 1` gives another row in a subquery | It is a table there, and without `ORDER BY` any row is right. lists.md now says so |
| The history keeps an erased address in its questions' SQL | An analyst typed it, and the stored answer and audit logs keep the same text. An erasure is of log records. corrections.md now lists it |
| `named_site_missing` knows only 50 sites | The manifest names every missing site, and `require_sites` has no such limit |
| Cursors keep local pages beyond the 2 GB for pages | A question that finds the spool full fails, and stored logs are not in it. A token with the right `local` may still cause that |
| Large local questions fail, a small peer turns a huge list away, and an answer with two columns of one name cannot be read | Each gives an error, and no rows |
| Five calls of drivers fail; a huge word or nine nested `IN`s take seconds | The same |
