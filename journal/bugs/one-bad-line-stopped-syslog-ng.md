# One unreadable line stopped syslog-ng for good

**Fixed.** Lost data. An independent model tester of the connectors found it, at 6c7137c4.

**How it showed.** After one line without a verdict, 5,899 of 12,900 good lines were stored, and some 30,000 repeats were held.

**Cause.** A stored batch with a bad record got a 400, in the belief that shippers drop such a batch. Early versions of syslog-ng did; 3.38 sends it again for ever.

**Fix.** The reply is 200, and names the bad records. That holds even if all are bad, since such a batch would block the shipper just as well. A batch that comes again with other parameters no longer gets 422: its stored records are held, and the others are read anew.

| shipper | 400 | 507 | 503 | known from |
| --- | --- | --- | --- | --- |
| syslog-ng | sends again in 3.38 | sends again | sends again | a run, and for 5xx an earlier version's source |
| rsyslog | drops | sends again | sends again | the manual of omhttp |
| Logstash | drops | drops | sends again | its source |
| Vector | drops | sends again | sends again | its source |
| Fluent Bit | sent again in 3.0.4; drops now | sends again | sends again | its pull request 8861 |

**Test.** `ShippersIT.aBadRecordIsNamedAndCostsNoOther` and `aBatchThatWasUnreadableIsStoredOnceItsUrlIsCorrected`.

**Cost.** A shipper's own log no longer shows bad records. `/v1/sources` does.
