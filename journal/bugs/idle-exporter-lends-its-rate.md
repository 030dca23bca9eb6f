# An exporter that has sent only options lends its sampling rate to a neighbour

**Fixed.** Wrong answer, in the column `sampling`. It is fixed wherever the datagrams differ from one device's.

**How it showed.** Behind one address, a sampled exporter had announced its rate and had no flow yet. An unsampled one sent flows and no
options. They were stored with the first one's rate.

**Cause.** A device may send its options from one port and its flows from another, so such a pair was taken for one device. A sampler's or
an interface's rate in another observation domain was even borrowed with no look at the ports.

**Fix.** NetFlow v9 has the device's uptime in each header, and ports that have never agreed on it are two devices. Another domain's rate
now needs the same evidence as another port's. A port that has sent flows, in any domain, lends only to itself and to a port that goes on
with its numbers.

An import reads its file ahead, so there a port lends nothing if it sends flows later on.

**Test.** `FirstOptionsTest.inAFileAnExporterLendsNoRateBeforeItsOwnFirstFlow`, `ExporterOptionsTest.aPortThatSendsOnlyOptionsDoesNotSpeakForOneWithAnotherUptime` and
`aSamplerInAnotherDomainHoldsOnlyForItsOwnDevice` fail without the fix. `aDeviceWithTwoPortsKeepsItsRateWhenItsClockIsSet` guards the other side.

**What cannot be told.** These two histories give the same bytes, in IPFIX, or in v9 if both devices booted within two seconds:

1. One device samples 1 in 10. It sends its options from port 1, and its flows from port 2. The right `sampling` is 10.
2. A device on port 1 samples 1 in 10, and has sent no template of flows. A device on port 2, with the same address and domain, samples
   nothing and sends no options. The right `sampling` is NULL.

An IPFIX header has no uptime. RFC 7011 numbers each port's records by themselves, so both histories have two rows of numbers. Numbers of samplers
and interfaces are each device's own, so a match proves nothing, and where they differ no rate is borrowed. To hold the flows would hold the first
history's for ever. Muster reads the first history, until port 1 sends a template of flows or port 2 one of options
(`aPortThatSendsOnlyOptionsSpeaksForTheOthers`). With different domains, only a rate for a sampler or interface of the same number is borrowed.

**What was tried.** IPFIX ports were kept from lending at all. The first history's flows then had no rate, which is wrong for the far commoner case, so that was undone.
A setting that says whether an address is one device would settle it, and has not been built. `ExporterOptionsTest.anExporterLendsNoRateBeforeItsOwnFirstFlow` was expected to fail.

Holding the flows until port 1 has repeated its options was considered, and not built. It would pass that test, but an exporter that stays idle for one round would still lend its rate,
and every device with two ports would be a round late, which can be half an hour.

## The last fix

Now [the operator states what an exporter does not](../exporter-settings.md), with `one_device`. Without it, a rate or boot time from another IPFIX port is a doubt.
In `ExporterOptionsTest`: `anExporterLendsNoRateBeforeItsOwnFirstFlow` and `withoutASettingAnotherPortsRateIsAssumed`.
