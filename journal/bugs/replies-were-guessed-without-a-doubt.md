# Elements 23 and 24 were guessed at, without a doubt

**Fixed.** Wrong answer. It was written up as a limit, and a model tester showed it at 4152a8b68.

**How it showed.** A lone reply in IPFIX was stored for the wrong source. In version 9, the count after a tunnel invented a reply. Neither had a gap.

**Cause.** Version 9 took any differing count for proof of replies. In IPFIX, counts that stood alone were a flow that left.

**Fix.** In version 9 too, counts that a tunnel's headers explain are held until the template has shown a sure reply. A lone count in IPFIX has the doubt `assumed_direction`, unless the record has element 61 or the exporter has `out_counters`.

**Test.** `ElementsTest.inVersion9WhatATunnelExplainsIsHeld` and `inIpfixALoneReplyBeforeAnyOtherIsStoredWithADoubt`.

**Cost.** nProbe's first small replies are held until a larger one comes. An import with a lone count asks for `--out-counters`. [Other guesses stay](../exporter-settings.md#what-stays).
