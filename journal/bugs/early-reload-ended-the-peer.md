# A reload just after a start ended the peer

**Fixed.** Crash. An independent model tester who followed up others' leads found it, at 6c7137c4.

**How it showed.** SIGHUP within a second of the start ended the peer. systemd takes that for a clean exit, and does not restart it.

**Cause.** The launcher and the JVM both ran for a while before the handler was set.

**Fix.** The launcher's first act is to ignore the signal. `HangUps` takes it back before the configuration is read, so no ignored signal has anything to reload.
For the moment before the launcher runs, the service has `Type=exec` and `RestartForceExitStatus=SIGHUP`. systemd itself was not run.
`Type=notify` would have helped only under systemd, and would have made it wait for the warm-up.

**Test.** `ReloadIT.aReloadAmidEveryStepOfAStartLeavesThePeerRunningAndReloading` sends the signal every 20 ms throughout a start.

**Cost.** A peer under `nohup` now reloads too, also when its terminal closes.
