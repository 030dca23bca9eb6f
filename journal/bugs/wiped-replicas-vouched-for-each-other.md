# Wiped replicas counted each other as a quorum

**Fixed.** Lost data. It was P6 in the review of f9e5d496.

**How it showed.** Six replicas of an answer lost their disks while the other ten were cut off, and all six said that they were ready without it.

**Cause.** Any replica's reply counted in the read quorum, and after 30 s so did any five members'.

**Fix.** A peer that knows that its disk went back records that, until it has caught up. Its offers say so, and count in no quorum. Nor does it settle for other members after 30 s, unless its operator accepts the loss.
Two relatives are not changed: a replica with a full disk still counts, and so the five that reply need not overlap receipts that substitutes gave. Repair brings those copies later, and none is lost by it.

**Test.** `CatchingUpOnAnswersTest.wipedReplicasDoNotVouchForEachOther`.

**Cost.** A wiped site is not ready while 11 of a range's other 15 replicas are away or wiped (reasoned). If they are gone for good, it needs `muster site accept-loss`. An offer gained a field.
