# An admission undid a move that was made after its request

**Fixed.** A needless loss of a site's address. A model tester found it.

**How it showed.** A site asked for a new key, and moved while the stewards signed. After `muster site join`, every roster had its old address again, and it could only dial out.

**Cause.** An admission voids the earlier moves. A peer signs its own later move again, but `join` had already dropped that move from the site's file.

**Fix.** `join` applies the same rule, `OwnMove.renewed`, before it writes the file. It reads only the site's own records, so a move that a thief made with the old key is still void.

**Test.** `SiteFolderTest.aMoveOutlastsAnAdmissionThatWasAskedForBeforeIt`, and the tester's script.

**Cost.** None.

**Attempt to break it.** A model tester saw `join` keep the latest move, also when it was repeated.
