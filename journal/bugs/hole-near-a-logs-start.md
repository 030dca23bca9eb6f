# A hole near a log's start has its lines read again

**Open.** A needless doubt, and rarely a wrong count. A model tester found it, and 0.4.0 has it too.

**How it showed.** A preallocated log had holes inside its lines, the first about 500 bytes in. Once they were filled, 397 records were held as repeats, and three PAN-OS records counted twice. The answer had the gaps `held` and `malformed`. The same holes after 500 sound lines did no harm.

**Cause, by reading.** A file is known by its start, which the filling changes, so it is read again as a new one. The three had been stored from the text after a hole, and their whole lines have other hashes.

**Likeliest fix.** Leave a file's [holes](room-that-is-filled-out-of-order.md) out of its start, and store nothing from a line that has one inside. No attempt has been made yet.

**Test.** `UnusualLogsTest.aHoleLiesWithinAFilesFirstLines`, which is expected to fail. It shows the held records, and not the double count.
