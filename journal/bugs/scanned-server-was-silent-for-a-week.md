# A server that had blocked one scan was silent for a week

**Fixed.** Needless gap. A model tester found it, in [the watch over each host](dead-firewall-behind-a-relay.md), before that was released.

**How it showed.** rsyslog relayed a firewall and a quiet server, which logged six SYNs in ten seconds. A minute later every answer had `silent_sender`, and the source had a problem. Both would have lasted for a week. With four SYNs there was neither.

**Cause.** Records in five different seconds made a host regular, with a usual pause of two seconds. That it had been quiet for all the time before did not count.

**Fix.** A host is missed only if it is steady, by `Pauses.areSteady`. If it has ever been quiet for over a minute, also before its first record, it must have sent for as long, or for an hour, and for ten of its usual pauses. Its longest pause is left out of that time, so two scans prove no more than one.
Taking its other lines as signs of life was not built, since it would hide a firewall whose logging has been switched off.

**Test.** `SenderRecordTest`.

**Cost.** A firewall that is added to a relay is watched after an hour at most, or after ten of its usual pauses: three days, if it is quiet at night. A server that is scanned in its relay's very first minute still has the gap, as has a renamed host. Their bytes are those of a firewall that dies.
