# Four standing questions with large lists ended the peer at each start

**Fixed.** Crash. An independent model tester of the guards found it, at 6c7137c4.

Each had a list of 2,000,000 values. After a restart all were due at once, and a peer with 1g ended.

**Cause.** Each tick parsed its list on its own thread. Only the threads of requests took turns.

**Fix.** Ticks, and requests that save a question, take their turn in the `ReadingRoom`. A tick that finds no room counts as overloaded, and is tried again.

**Test.** `ReadingRoomTest`.

**Cost.** Ticks with large lists start one after another.
