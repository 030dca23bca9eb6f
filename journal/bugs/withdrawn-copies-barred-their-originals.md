# Withdrawing held copies barred their originals

**Fixed.** Lost data. An independent model tester of the operator's tools found it, at 045c16adf.

**How it showed.** A site followed `ufw.log` and `kern.log`, and withdrew the batch of held copies. After a restore, neither file's lines were stored again.

**Cause.** A withdrawn line is barred by its text and number, which its original shared.

**Fix.** A line leaves no bar if a batch that stays has it under the same number.

**Test.** `RemovalHistoriesTest.withdrawingCopiesDoesNotBarTheirOriginals`.

**Cost.** One more join in a withdrawal.
