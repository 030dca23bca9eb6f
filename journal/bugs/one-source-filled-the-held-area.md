# One source's held records stopped every other

**Fixed.** Hang. A model reviewer of the known limits found it, by reading.

**How it showed.** A million records under one misspelt map filled the held area. Every follower, shipper and import that had to hold one record then waited.

**Cause.** One bound served all sources.

**Fix.** What is held for another source or cause counts half towards the bound. The first flood still gets a million records, the next half a million, and so on. That replaced the listeners' own rule, which stored lines of another zone with a doubt once the site held 150,000 records. They now do so when their share is full.

**Test.** `RemarksTest.aSourceThatHasFilledItsShareLeavesRoomForAnother`.

**Cost.** The area may take up to twice the room. The tokens of one format are one source, so they share the room for one cause.
