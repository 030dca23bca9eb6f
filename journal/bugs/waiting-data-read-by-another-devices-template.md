# Waiting data was read with another device's template

**Fixed.** Wrong answer. An independent model tester of the fixes found it. It came with [the fix for old templates](old-templates-gave-false-flows.md), and was never released.

**How it showed.** Two devices shared an address, and each had its own port and its own template 256. One rebooted, so its data waited, and the other announced its template.
A flow of 100 bytes was stored with false addresses and 167,772,161 bytes.

**Cause.** Templates are kept for each port, but waiting sets were taken by exporter and number alone.

**Fix.** A set is taken only for the template that its own port would now be read with.

**Test.** `RebootsTest.waitingDataIsNotReadByAnotherDevicesTemplate`.

**Cost.** None. A port that has never sent a template still uses the latest from its address.
