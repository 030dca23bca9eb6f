# Naming a device after the upgrade stored whole files twice

**Fixed.** Wrong answer. An independent model tester of the operator's tools found it, at 6c7137c4.

**How it showed.** A script added `--device`, as the changelog said. It stored 420 rows of 220 lines.

**Cause.** An import with a device skipped both comparisons with the old release's rows. But that release had no devices.

**Fix.** Both are made whatever the device.

**Test.** `UpgradedFilesTest.namingADeviceStoresNoOldLineAgain`.

**Cost.** A new device's records from before the upgrade are held.
