# IPFIX flows with uptimes got wrong times after a restart of the peer or of the exporter

**Fixed.** Wrong answer. It was found by an independent tester of the connectors.

**How it showed.** After a restart of the peer, a flow that began 300 seconds ago was dated one second ago. After a reboot of an exporter whose
first datagram was lost, flows were dated five days early. Both lasted until the next options record.

**Cause.** The exporter's boot time was not saved with its templates, and was believed until another came.

**Fix.** It is saved. Once the sequence numbers show a gap, as a reboot makes, it is used only for a flow that it puts within an hour of its
export. Any other flow is taken to have ended when it was sent, as for an exporter that never gives its boot time.

**Test.** `NetflowDecoderTest.anExportersBootTimeIsKeptAcrossARestartUntilItsFlowsContradictIt`, which fails without the fix.

**Cost.** Reasoned. Until the next options record, a rebooted exporter's flows are late by as long as they had been idle, or early by up to an hour if
it had last booted within that hour. Nothing in their records gives the true time.
