# A feed's key was shown to every analyst

**Fixed.** Disclosure. A model tester found it, at 4152a8b68.

**How it showed.** A server redirected to an address with a space, and kept `?key=`. The key was then in `/v1/named-lists`, `/v1/health` and the log. So it was if a line of the feed repeated the URL.

**Cause.** Problems had the words of the HTTP client's and the JSON parser's exceptions, and notes quoted the feed.

**Fix.** Nothing that a feed's server sent is quoted. `Download` words each kind of failure itself. Notes and a blocklist's malformed lines give only the line's number.
Replacing the key in such texts was rejected. The peer does not know which part of a URL is the key, and a quotation that is cut short or encoded would pass.

**Test.** `NamedListsTest.aFeedsKeyIsNeverShown`.

**Cost.** To see a line that was left out, fetch the feed yourself.

**Attempt to break it.** A model tester put the key in redirects, a status line, broken CSV, broken archives and malformed lines of a named list's feed, and it was not shown. As a STIX object's `modified` it was, in the list's problem and the log. That message now quotes nothing (`StixIndicatorsTest.aMalformedTimeIsNotQuoted`).
