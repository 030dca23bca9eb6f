# The expulsion of a mistyped name looked like a success

**Fixed.** Security. It was found by an independent tester of the operator's commands.

**How it showed.** Stewards mistyped the name of a site that they meant to expel. `muster pact publish` said that it was "no longer a member", and the real site stayed.

**Cause.** The reply said only whether the name is a member's afterwards.

**Fix.** It also says whether the roster has ever had an admission of that name, and the command prints that. The record is still published, since stewards may bar a site that this peer has not heard of.

**Test.** `VanishedSitesIT`, which fails without the fix.

**Cost.** The reply of `POST /v1/roster` has one more field for each site, `unknown`.

**Attempt to break it**, by an independent tester of the last mends. On acaf6396, the expulsion of a mistyped name said that no such site is known.
