# The packaged service could not name its machine beside the key

**Fixed.** A weakened guard, which was a known issue.

**How it showed.** Each start warned that it could not write `site.key.machine`. A key that was copied without its state was not stopped.

**Cause.** The service may write only among the marks.

**Fix.** The name goes there if the folder of the key is read-only. A move still writes the file beside the key, which prevails, and which 0.4.0 reads.

**Test.** `HomeMachineTest.aMachineThatIsNamedOnlyAmongTheMarksStopsACopy`. The package itself was not run again.

**Cost.** None.
