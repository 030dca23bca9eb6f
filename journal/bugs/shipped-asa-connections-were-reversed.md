# An ASA's outbound connections were stored as inbound ones

**Fixed.** Wrong answer. An independent model tester of the connectors found it, at 6c7137c4.

**How it showed.** If a connection was built in one batch and torn down in another, the server became its source.

**Cause.** Each batch, reload and start had a new parser, which knew nothing of the sender.

**Fix.** `SenderMemory` outlasts parsers, and its open connections are saved each second and at a stop. Keeping the parser would not have been enough, since a refused batch is read twice. So closed connections are remembered too, and a relayed line that is sent again does not release itself.

**Test.** `SplitSendersTest`.

**Cost.** A file of up to 590 KB for each sender. A crash forgets the connections of its last second, whose flows have `reply` NULL.
