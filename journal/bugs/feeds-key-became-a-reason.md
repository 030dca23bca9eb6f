# A feed's subscriber key became a reason

**Fixed.** Security. An independent model tester of the clients and connectors found it.

**How it showed.** One site had `url = ".../feeds/KEY"`. Another asked for `reason` from `blocklist`, and got the key.

**Cause.** The feed's copy was named after the URL's last segment, and a file's name is the reason of each entry that gives none.

**Fix.** The copy is named after the URL's host. Keeping segments that look like file names would still give away `KEY.txt`.

**Test.** `BlocklistFeedTest`, and `ShippersIT`.

**What it cost.** Two feeds of one host have the same default reason. Each feed is fetched again after the upgrade, and the old
list stays in force, with its reasons, until that succeeds. Stored answers keep a key that they showed, so it should be changed.
