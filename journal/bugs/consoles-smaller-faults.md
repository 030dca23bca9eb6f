# Smaller faults of the console

**Fixed.** Misleading words. Model testers found them at 4152a8b68. Only the last of these has a test of its own, `MishapsIT`.

| how it showed | cause and fix |
| --- | --- |
| A feed that took 55 s was reported as failed, and then added | The page waited 45 s, and the peer two minutes. The page now waits longer than the peer |
| A mistake after a parameter was underlined in the wrong place | The peer counts columns with the values in place. Such a mistake is no longer underlined |
| *Sources* kept "no gap" after its peer had frozen, and showed a gap from 1969 | It is renewed as *Health* is, and an unknown start is called so |
| The audit showed 0 rows where it had no count, and *Compare* called unasked sites "not a member" | They say nothing, and "not asked" |
| The *Open* box rejected `answer ID`, as the command line prints it | It takes that |
| An expired token was called revoked, with advice on headers | It names both, and says to sign in again |

**Cost.** While *Sources* is open, it asks its local question again every 15 s.
