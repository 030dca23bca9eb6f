# The missing sites are asked with another named list

**Open.** A wrong answer. A model tester showed it at 4152a8b68.

**How it showed.** An answer that read a named list lacked a site. The feed then dropped an address that this site had met. `muster query --missing-from` gave no rows, and said nothing of the list.

**Cause.** `QueryCommand.question` compares hashes only for attached files. The peer then adds the named list's present version.

**Likeliest fix.** Let a question state the hashes that it expects, and have the peer check them.

**Test.** `PartialAnswersIT.theMissingAreAskedWithTheSameNamedListOrNotAtAll`, which is expected to fail.
