# An erasure dropped records that the site had never had, and let some erased ones back

**Fixed.** Lost data and wrong answer. An independent model tester of the operator's tools found it, at 045c16adf.

**How it showed.** An address pinged once a minute. After its erasure, 60 other lines of an older log were "already stored".
And of 40,000 erased lines that were imported again in another zone, 15,000 came back.

**Cause.** To know a row in any zone, its bar took the time modulo a quarter of an hour. That is a guess, and all periodic traffic with fixed ports fits it.
The rows beyond the newest 25,000 were barred only up to their old dates.

**Fix.** Only an equal time proves that a row was erased. A row that another zone would make an erased one is held as `possibly_erased`.

**Test.** `WithdrawalTest.everyRowOfABusyAddressStaysErased`.

**Cost.** An erasure's hashes take up to 400 kB, not 200. A file that is read again in another zone puts erased records into the held area, until the operator drops them.
