# A restore brought back rows that had been withdrawn or erased

**Fixed.** Wrong answer. It was never released.

**How it showed.** A site was backed up, withdrew a batch, erased an address, and was restored. It was `recovering`, even if an erasure had been its only change, since that is a batch which witnesses note.
But it spoke only of lost logs. Once its operator had accepted that, it was counted with the rows: a sum of 111, where 1 was right.

**Cause.** Withdrawals were recorded only in the store that the restore replaced.

**Fix.** `WithdrawalJournal` keeps each one among the marks beside the key, under a random ID, and the store lists the IDs that it has carried out. A start repeats the others, once.
A batch is named by its number and chain, since numbers are used again after a restore. Comparing sequences in place of IDs would repeat an erasure on records that came after it.

Each note to the witnesses has a digest of all the IDs. The last ID alone was tried first, but a journal that began on a new machine hides the loss of earlier ones.
A site that lacks any, as on a new machine, reports `withdrawals_lost`, and `muster site accept-loss` refuses without `--withdrawals-too`.

**Options.** The witnesses could keep the withdrawals themselves, but erased addresses would then lie at other sites, and notes would grow without bound. A hash in place of the address
hides nothing, since all of IPv4 can be tried in minutes.

**Cost.** An erased address stays in a file that only the site's owner can read. If the marks and every witness's note are gone too, this is the
[limit of any lost batch](sites-restored-together-were-counted.md).

**Test.** `RestoredWithdrawalsIT`, and `WithdrawalTest.aRestoredCopyRepeatsAWithdrawalOnlyForTheSameBatch` and `anEmptyDiskKeepsWhatIsSentAgain`.
