# Three lines with two meanings are held

## The problem

Three guesses stored a wrong row, or dropped a right one, in silence. Each had been kept because holding would touch a sound sender too.
But such senders are rare, and a held record is seen and can be stored, whereas a wrong one is neither.

| case | the guess that is gone | now | cost |
| --- | --- | --- | --- |
| [An equal batch of one instant](bugs/retry-of-one-record-was-held.md), without a key, offset or stamp | A retry, if it had fractions of a second and came on a new connection | Held. The reply is the first one | A true retry of one bare line leaves a held record, and the reply does not count it |
| [Capitals between the time and the host](bugs/pm-and-offsets-were-passed-over.md) | A host, unless they were a known zone | Held until `header = "hosts"`. A lone `pm` or known zone is stored as `assumed_time` | A relay named in three to five capitals needs the setting |
| [A FortiGate's line that ends in a counter](bugs/well-formed-lines-with-two-meanings.md) | Whole if it was under 900 characters, ended in 0, or its device had once ended a line so | Held until the device sends a longer one | If a device's lines all end so, its longest stay held. No real sample does |

## Wrong guesses

- Holding every line that ends in a counter held a denial of the made-up sample of FortiOS 5, whose counters are never read. A denial is now judged by its `policyid` alone.
- A release named only the device. After a restart, when the longest length is forgotten, a short pair of lines would then have released a longer held one. It now names the length too. So a line that is held at a restart waits for the operator, unless its length comes again.

A digit that changes on the way gives another sound line, and no rule can see that. [The security model](../docs/security.md) states this limit.

## nfdump's CSV

Its lines were split at commas, so a spreadsheet's copy was refused for the wrong reason. They now go through the CSV reader that tables use.
A file without `ts` was dated by the column of arrival. Its start is now its end less its duration, and without those the record is malformed.

## An independent attempt

A model that had written none of this sent eleven ordinary headers whose host is in capitals, such as `UDM` and `ASA`. None was held. Lines that 0.3.0 has held for a word after the time, or for a FortiGate's last number, stay held after the upgrade whatever is set or sent. They are a gap until the operator stores them.
