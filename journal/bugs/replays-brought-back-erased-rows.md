# Two replays put erased rows back into later answers

**Fixed.** Wrong answer. An independent model tester of the engine found it, at 6c7137c4.

**How it showed.** An operator erased an address, and replayed two earlier answers, the older first. Other members' new answers had its rows.

**Cause.** A replay reads old batches less the newest withdrawals. The first reloaded the shared copy in memory. The second added batches from the store's memory, which knows no tombstones.

**Fix.** A replay never uses the shared copy.

**Test.** `SharedWorkTest.replaysBringNoWithdrawnRowIntoLaterAnswers`.

**Cost.** Every replay reads the database.
