# Repeating a lost withdrawal, as advised, took another batch

**Fixed.** Lost data. An independent model tester of the promises found it, at 6c7137c4.

**How it showed.** A site was restored without its marks, and gave a withdrawn batch's number to 40 good flows. Repeating the command took those.

**Cause.** Numbers are used again after a restore, and the command has only the number.

**Fix.** The site saves its backup's last number when it learns that withdrawals are lost, and refuses higher ones until the loss is accepted.

**Test.** `RestoredWithdrawalsIT.anotherMachineHearsFromTheWitnessesThatWithdrawalsAreLost`.

**Cost.** A new batch can be withdrawn only after that.
