# Flows before an exporter's first options are misdated, and lack their rate

**Open.** Wrong answer. An independent model reviewer of the known limits showed that it has a fix, at 6c7137c4.

**How it shows.** A flow was dated five minutes late, and had no `sampling`. The options came 5 s later.

**Cause.** `ExporterOptions` awaits options only from an address that has sent some.

**A fix**, not yet tried, would hold flows that have uptimes or name a sampler as `missing_options`. It must remember across restarts which exporters never send any.

**Test.** `LookAlikesTest.aFlowWithUptimesAwaitsItsExportersFirstBootTime` is expected to fail.
