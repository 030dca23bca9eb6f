# Naming a device stored its earlier lines again

**Fixed.** Wrong answer. An independent model tester of the operator's tools found it, at 1c9cc3873.

**How it showed.** A script imported 200 lines, and later the grown file with `--device`. The site had 420 rows of 220 lines.

**Cause.** A line's hash includes its device, and having no name counted as one more device.

**Fix.** A named device's line is held if the site has it without a name, since only the operator knows whether that was the same device.

**Test.** `OverlappingImportsTest.namingADeviceLaterStoresNoLineAgain`.

**Cost.** One more search for each batch of a named device. If only the second of two devices has a name, their equal lines need `muster held store`.

**Attempt to break it**, by an independent model tester of the fixes. Dropped repeats still counted as stored once their originals were withdrawn, so their hashes now move to the originals' batch. And a name hid a withdrawn line from its bar, which is now looked up both ways. `RemovalHistoriesTest.withdrawnLinesStayOutOnceTheirDeviceHasAName` shows the second.

**Records that had got other times still doubled**, as another independent model tester found. A raw sFlow file is dated by its file. Imported again with `--device` and a new date, its 9 samples gave 18 rows, and none was held. A new `--time-zone` did the same to lines.
The unnamed records were sought only at the offered times. `Matches.withoutAName` now seeks them wherever a device's own would be sought.
In `OverlappingImportsTest`, see `namingADeviceStoresNoSampleAgainThoughItsFileHasANewDate` and `namingADeviceAndAZoneStoresNoLineAgain`.

So a named import's first batch searches all hashes twice. And other events that equal unnamed ones but for their dates need `muster held store` as well as `--device`.
