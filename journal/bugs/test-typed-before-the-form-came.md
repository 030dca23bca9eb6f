# A test of the console typed before its form had come

**Fixed.** A test that failed now and then. It showed in one full run of the tests, after another had passed.

**How it showed.** `SiteViewsIT.aDoubleClickRevokesOneGrantWhichCanBeMadeAgain` found no field `#grant-kinds`.

**Cause.** A tab shows its form once the peer has replied. `Browser.click` waited for its element, but `fill` and `set` did not.

**Fix.** Both now wait, as a user would. The tests demand what they did before.

**Test.** That one. The race was not brought about on purpose.

**Cost.** None.
