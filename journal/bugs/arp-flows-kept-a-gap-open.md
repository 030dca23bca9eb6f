# Flows that are not IP kept a gap open

**Fixed.** A needless gap. A model tester found it, at 4152a8b68.

**How it showed.** An exporter had a template for ARP, as Open vSwitch has. Each of its records was a `malformed` gap, so every answer had a warning.

**Cause.** A record without both addresses was malformed, whatever its template was.

**Fix.** The records of a template with no address, protocol or port are skipped. An exporter that sends nothing else is a problem.

**Test.** `ElementsTest.aTemplateWithNothingOfIpIsSkipped`.

**Cost.** None.
