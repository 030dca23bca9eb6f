# Many questions on one earlier answer ended the peer

**Fixed.** Crash. Independent model testers of the clients and of the core found it, at 6c7137c4.

Sixty-four questions at once on an answer of 3.5 MB ended a peer with 700m. So did sixteen connections that described such a statement on the PostgreSQL port.

**Cause.** `Questions.fetch` gave back an answer's room when it handed over the text, which then waited in a queue that counted only tasks. The PostgreSQL port parsed it on each connection's thread.

**Fix.** `fetch` takes the function that reads the text, and runs it inside the room. The parsing takes its turn in the `ReadingRoom`, a burst shares one list, and the list is counted until the verdict. A question that ends gives up its wait for room. Replays of contributions had the same fault.

**Test.** `CrowdedPeerIT.fetchedAnswersWaitInTheirRoom`.

**Cost.** A text keeps its room while it waits for a thread, so a new large answer can wait behind such a burst. The search for a copy still cannot be cancelled.
