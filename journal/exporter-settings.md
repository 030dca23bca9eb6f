# The operator states what an exporter does not

## The problem

Five bugs had one cause: two kinds of exporter send the same bytes, and the collector chose between them in silence.

| bug | the two histories |
| --- | --- |
| [Equal replies](bugs/equal-reply-taken-for-a-repeat.md) | nProbe's ping and its reply; a FortiGate's repeated count |
| [A lent rate](bugs/idle-exporter-lends-its-rate.md) | one device with two ports; two devices at one address |
| [No options yet](bugs/flows-before-the-first-options-are-guessed-at.md) | they will come; they never will |
| [Separate imports](bugs/separate-imports-lost-the-sampling-rate.md) | the router still samples; it has stopped |
| [A short flow again](bugs/flow-of-no-duration-counted-again.md) | a retry; one flow whose start has moved |

Each had been patched by learning from later records. Those files have the attempts and their numbers. Every one left a case, since no record can prove the negative.

## The rule

The input decides if it can, and else `[[sources.exporters]]`. Without either, an import stops and names the option. A collector holds the record or states a doubt, and `muster status` prints the line to add.
One call, `RecordSink.lacks`, does both: the importer throws, and the queue notes it.

## Choices

| question | choice, and why |
| --- | --- |
| Delete the proof of replies too, now that there is a setting? | No. nProbe proves itself within a few records, and should need no setting |
| Does `sampling` override an announced rate? | No, it fills in, as nfcapd's `-s` does. One router may have several rates |
| Remember that an exporter had a boot time? | Not needed. A flow with uptimes shows by itself that it lacks one |
| Flows with dates and no sampler, before the first options? | They cannot be held, since every unsampled exporter sends them. But the first rate now puts a doubt on all of them |
| Limit that doubt to an hour? | No. An exporter may repeat its options more seldom. A router that begins to sample pays with a needless doubt |
| Refuse a whole import before storing anything? | No. A pipe cannot be read ahead, and the rows before the refusal are right |
| Delete the batch that equal replies share with their requests? | No. Without it, withdrawing a request would leave its reply to be released later |

`VagueExporters` and the second count of a batch are gone. So is the hidden store of equal replies: those that 0.3.0 set aside are held when a collector first starts.
Replies that it had dropped become a gap at their template's next record, unless the setting says that they were none.

## An ASA's syslog

A teardown has one count for both directions, so `sum(bytes)` by source is wrong, and no setting can mend that. Holding would drop every such site's flows, and halving would invent numbers.
The row is stored as before, with the doubt `assumed_direction`. The cure is the ASA's NetFlow.

## Cost

- A FortiGate's site adds one line, or has held records and then a gap.
- Without `exact_starts`, a retry within a second is held at exporters of running totals. Nine cases of `RunningTotalsTest` needed the setting.
- Of the real captures in `SamplesTest`, three now need an option: two name a sampler without its options, and one has uptimes without a boot time.
- Decoding version 5 took 437, 347 and 290 ns a record before, and 414, 353 and 372 after, in alternate runs on a busy machine. That cannot tell the two apart.
- With the rules for zones, silences and held text, ingest and the store grew by 870 lines, where 300 were planned. The inferences that a setting could replace have stayed, since ordinary exporters would all need one.
- An exporter's first import with a rate makes one more batch, for its bookmark.

## What stays

An exporter's very first import, if it has no options and names no sampler, stores `sampling` as NULL. That is no doubt until a later import shows a rate.
In version 9, two devices at one address that booted within two seconds passed for one, until [they got the same doubt](bugs/devices-that-boot-together-share-a-rate.md).

## Tests

`SenderHistoriesTest` generates exporters that mix these habits, with restarts. Their rows must be covered without settings, and exact with them.

## An independent attempt

A model that had written none of this ran the real softflowd in eight modes: versions 5, 9 and 10, sampled or not, two-way, and with absolute times. It was restarted, and five modes were also imported in three pieces, once out of order. The bytes were exact, with no setting and no gap.
70 replies that 0.3.0 had set aside were held after the upgrade, and `out_counters` stored them.

An import that showed a rate did not go back to earlier ones without it, as a collector does. The captures' bookmark now keeps their span, which gets `assumed_rate`.
