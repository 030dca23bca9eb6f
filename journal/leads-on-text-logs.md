# Leads on text logs, syslog, shippers and blocklists

Independent model testers left these suspicions of a loss or a wrong value, most of them at 6c7137c4.

| lead | verdict | test |
| --- | --- | --- |
| A feed's error page with one address replaces its list | True. [Fixed](bugs/error-reply-read-as-one-entry.md) | `BlocklistsTest.anErrorReplacesNeitherACopyNorAFile` |
| An empty or blank file empties the list | True. Fixed with it | The same |
| A blocklist of 57 MB stalls a small peer, and a packed feed has no limit once it is unpacked | True. [Fixed](bugs/large-blocklist-stalled-a-small-peer.md). A feed's copy stays packed, and goes through the same loader | `ReloadIT.aBlocklistThatIsTooLargeForTheHeapIsRefusedAndTheNextIsLoaded` |
| A reload amid a download puts half a list in force | True. [Fixed](bugs/retired-blocklist-threads-ran-on.md) | `BlocklistsTest.aReloadLetsADownloadGoOn` |
| The last blocklist outlives its source | True. [Fixed](bugs/last-blocklist-outlived-its-source.md) | `BlocklistsTest.theListGoesWithItsLastFileAndComesBackWithIt` |
| A feed's key becomes its entries' reason | True. [Fixed](bugs/feeds-key-became-a-reason.md) | `BlocklistFeedTest` |
| DShield's header is malformed | True, but nothing was lost. [Fixed](bugs/dshields-header-was-malformed.md) | `LineParsersTest.parses` |
| A URL with a password, and a ZIP file, are refused without their cause | No loss, since both are refused aloud. The messages now name these causes | None |
| A Palo Alto's start of `90` is stored in 1970 | True. [Fixed](bugs/palo-altos-number-was-a-time-in-1970.md) | `LineParsersTest.parses` |
| A pattern of over 256 files leaves out today's | True. [Fixed](bugs/full-pattern-left-out-its-newest-file.md) | `PatternFollowerTest.theNewestAndTheOldestOfManyFilesAreRead` |
| An archive that is set aside leaves no gap | True. [Fixed](bugs/damaged-archive-left-no-gap.md) | `LossesTest.aDamagedArchiveIsAGap` |
| A pattern's file that is deleted with unread lines leaves no gap | True. [Fixed](bugs/pattern-forgot-its-files.md) | `PatternFollowerTest.aDeletionIsAGapOnlyIfTheFilesEndWasNotSeen` |
| A listener that is removed and put back leaves no gap | True. [Fixed](bugs/listener-that-was-put-back-left-no-gap.md) | `UnstoredRecordsTest.theTimeBetweenAListenersRemovalAndItsReturnIsAGap` |
| A clock that was ahead leaves a gap that runs into tomorrow | True. [Fixed](bugs/gap-of-a-stop-ran-into-tomorrow.md) | `UnstoredRecordsTest.aStopUnderAClockThatWasAheadIsAGapThatEndsNow` |
| A shipper's backlog of the repeated hour is placed by its arrival | True. [Fixed](bugs/late-lines-of-the-repeated-hour-were-guessed.md) | `RepeatedHourTest.aMessageThatComesLateIsHeld` |

That many quiet files cost a core suspects no loss, and was not measured again. The real Vector and Logstash have still not been run.
