# Two devices that boot together share a sampling rate

**Open.** A wrong answer. A model found it by reading the code and the manual.

**How it shows.** Two devices send NetFlow 9 from one address. One has announced its rate, and sent no flow yet. The other's flows get that rate, with no doubt.

**Cause.** Ports whose boot times are within two seconds [pass for one device](../exporter-settings.md#what-stays).

**Likeliest fix.** State `assumed_rate` for a rate that comes from another port, until `one_device` is set.

**Test.** `SharedAddressTest.oneThatBootedWithAnotherDoesNotGetItsRateWithoutADoubt`, which is expected to fail.
