# Two devices that booted together shared a sampling rate

**Fixed.** A wrong answer. A model found it by reading the code and the manual.

**How it showed.** Two devices sent NetFlow 9 from one address. One had announced its rate, and sent no flow yet. The other's flows got that rate, with no doubt.

**Cause.** Ports whose boot times were within two seconds passed for one device. After a power cut, two devices may well be that close.

**Fix.** The datagrams are those of one device that sends its options from a port of their own, so nothing can tell. The rule of IPFIX now holds for version 9 too, and its exception is gone: the rate is lent, with the doubt `assumed_rate`, until `one_device` is set.
Ports whose uptimes differ still lend nothing.

**Not chosen.** A doubt only once the announcer sends flows itself. The answers until then would be wrong in silence, and for good if that device stays idle.

**Test.** `SharedAddressTest.oneThatBootedWithAnotherDoesNotGetItsRateWithoutADoubt`, which was expected to fail.

**Cost.** A version 9 device that does send its options from another port needs `one_device = true`, and its captures need `--one-device`.

**Attempt to break it.** For a model tester, rates were lent as the manual says.
