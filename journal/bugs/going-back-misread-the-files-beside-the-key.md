# Going back to 0.3.0 misread the files beside the key

**Fixed.** Lost data, and a lock-out. An independent model tester found it at 4152a8b68.

**How it showed.** A site went back to 0.3.0 by its backup. That release took 0.4.0's marks for damaged, and was counted without 500 unnoted flows. One token with a limit made it refuse all tokens.

**Cause.** No restore takes those files back, and only the state folder had a format.

**Fix.** Neither release can be changed now. This one writes nothing there that 0.4.0 misreads, and a peer does not start if the marks name a later format than its own.

**Test.** `UpgradeIT.aPeerSaysThatItsFilesAreTooNewAndLeavesThemAlone`. The tester's two cases pass on the way back to 0.4.0.

**Cost.** None.
