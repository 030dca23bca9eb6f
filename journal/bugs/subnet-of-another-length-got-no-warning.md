# A subnet was compared with another length without a warning

**Fixed.** False all-clear. An independent model tester of the clients suspected it.

**How it showed.** `subnet(src_ip, 24) = '1.1.1.0'` matched nothing, at full coverage. That is right, since the constant is a /32, but it is not what the analyst meant.

**Cause.** `never_matches` knew of an address beside a network, but not of a subnet beside a constant of another length.

**Fix.** The two lengths are compared, for the constant's family, and also if the subnet comes from a subquery or a grouping.

**Test.** `DoubtfulTestsTest.anAddressIsNeverANetworkWhereverThatComesFrom`.

**Cost.** None.
