# Bugs

A review of commit f9e5d496 found 97 bugs that the tests had missed, and more came to light while those were being fixed. Each file here
says how one showed, what caused it, how it was fixed, which test shows it, and what the fix cost. Bugs with one cause share a file.
If someone other than its author has tried to break a fix, the file ends with what came of that.
Whatever such an attempt broke is a bug too, and is described in the same file or in one of its own.

A bug that is open, or only partly fixed, is among the [known issues](../../docs/known-issues.md). It has a test that is marked
`@ExpectedFailure`, which fails the build as soon as the bug is gone.
One that is proved to have no fix is marked as *a limit*. The manual states it, and its tests demand the safe outcome.

## Lost data

- [A backup with a setting that is gone could not be restored](backup-with-a-former-setting.md)
- [syslog-ng's repeats, and compressed messages, were skipped with no gap](syslog-ngs-repeats-were-skipped.md)
- [Files that passed while a log had no follower left no gap](files-passed-a-resting-log.md)
- [A folder's link that moved twice in a pause lost a day with no gap](folders-link-moved-twice.md)
- [A pattern's new name lost its first file with no gap](new-names-files-left-no-gap.md)
- [A preallocated log that was filled out of order lost lines](room-that-is-filled-out-of-order.md)
- [An empty database took a newer write-ahead log](empty-database-took-a-newer-log.md)
- [A passing fault of the disk made a sound block unreadable for good](passing-fault-condemned-a-block-for-good.md)
- [An older database took the newer write-ahead log, and lost batches in silence](older-database-took-a-newer-log.md)
- [The checksums of another history condemned a sound database](another-historys-checksums-condemned-a-database.md)
- [A watch without a webhook dropped its hits](watch-without-a-webhook-dropped-its-hits.md)
- [An unreadable file among others left no gap](unreadable-file-among-others.md)
- [Losses that the input stated left no gap](stated-losses-left-no-gap.md)
- [The limit on size dropped every flow](size-limit-dropped-every-flow.md)
- [Retention dropped held records that had not expired](retention-dropped-held-records-early.md)
- [Repeated lines were lost without their gap](repeats-of-another-senders-line.md)
- [One sender's lines were all skipped in silence](one-senders-lines-were-all-skipped.md)
- [Numbers that a new port or a reboot passed over left no gap](new-stream-passed-over-numbers.md)
- [Lines that went into a dead connection lay outside the gap](lines-went-into-a-dead-connection.md)
- [An image lost acknowledged old records without a gap](image-lost-old-records-without-a-gap.md)
- [Going back to 0.3.0 misread the files beside the key](going-back-misread-the-files-beside-the-key.md)
- [A malformed record's gap was dropped with the repeat after it](gap-went-with-a-repeat.md)
- [A stop's gap missed long flows](gap-of-a-stop-missed-long-flows.md)
- [An FTD's connection events are skipped](ftd-events-are-skipped.md)
- [A flood stopped a shipper for good](flood-stopped-a-shipper.md)
- [A flipped bit in the journal of withdrawals could erase another address](flipped-bit-erased-another-address.md)
- [An erasure during a loss destroyed acknowledged batches](erasure-during-a-loss-destroyed-batches.md)
- [A loss that was accepted before any witness replied left no gap](early-acceptance-left-no-gap.md)
- [A table's bad rows lay outside their gap](bad-rows-of-an-unsorted-table.md)
- [Other members' answers used up a site's inodes](answers-used-up-the-inodes.md)
- [A drop that was part of correcting a map barred good lines](drop-for-a-corrected-map-barred-good-lines.md)
- [A pattern's log that was between two files at a stop lost a file with no gap](pattern-between-two-files-left-no-gap.md)
- [A deleted file was closed while its writer still had it](deleted-file-was-closed-under-its-writer.md)
- [The upgrade erased mapped rows that came after an erasure](upgrade-erased-later-mapped-rows.md)
- [Withdrawing an unnamed source's batch barred a named device's equal lines](withdrawal-barred-another-devices-lines.md)
- [After an erasure under a clock that was ahead, collectors dropped the address's new records](erasure-under-a-fast-clock-dropped-new-records.md)
- [A day that a link had led to was stored again when it was compressed](linked-day-was-stored-again.md)
- [Daily files were taken for rotations of each other](days-were-rotations-of-each-other.md)
- [A twin of the other release stopped the real site](twin-of-0-2-0-stopped-the-site.md)
- [Erased rows with wrong times kept true records of those times out](misdated-erased-rows-barred-true-ones.md)
- [A replacement that was cut short was carried out](cut-replacement-took-rows.md)
- [A pattern that had no file under 0.2.0 lost what was rotated during the upgrade](pattern-without-a-file-missed-the-upgrade.md)
- [Lines that were added to a rotated file were not read](late-lines-of-a-rotated-file-were-lost.md)
- [A folder that was renamed twice during a stop lost a file in silence](folder-renamed-twice-left-no-gap.md)
- [A file that was still empty lost its first lines at a rotation](empty-file-was-rotated-away-unseen.md)
- [Invalid SQL could be saved over a watched question](invalid-sql-replaced-a-watched-question.md)
- [A moved site's old machine stopped the new one when it booted](old-machine-stopped-the-new-one.md)
- [Two numberings on one port gave false losses](two-numberings-gave-false-losses.md)
- [Two close IPFIX numberings on one port looked like restarts](close-ipfix-numberings-looked-like-restarts.md)
- [A pattern lost, in silence, the files that came and were archived while the peer was down](pattern-passed-over-archived-files.md)
- [Two numberings and one lost datagram stalled all of an exporter's flows](numberings-stalled-after-a-loss.md)
- [A second device's equal lines were skipped in silence](second-devices-equal-lines-were-skipped.md)
- [A raw NetFlow file ended at its first message that was filled with zeros](zero-filled-messages-ended-a-raw-file.md)
- [Retyping a webhook's URL dropped its secret](retyped-webhook-lost-its-secret.md)
- [A refused Watch overwrote the saved question](refused-watch-overwrote-its-question.md)
- [The console's lists and drafts vanished](lists-and-drafts-vanished.md)
- [Editing a standing question erased its terms](edit-erased-a-watchs-terms.md)
- [An administrator's edit took a question from its owner](administrators-edit-took-a-question.md)
- [Withdrawing held copies barred their originals](withdrawn-copies-barred-their-originals.md)
- [An exporter with two rows of sequence numbers was taken to reboot](two-numberings-taken-for-reboots.md)
- [Removals that 0.2.0 made did not keep their rows out after the upgrade](removals-of-0-2-0-left-no-bars.md)
- [On a full disk, a refused reload was half applied](refused-reload-was-half-applied.md)
- [A moved site's old machine stopped the real one](old-machine-stopped-the-moved-site.md)
- [The guards for lost withdrawals ignored files that are read again](lost-withdrawals-ignored-files-read-again.md)
- [An erasure dropped records that the site had never had, and let some erased ones back](erasure-dropped-similar-records.md)
- [Withdrawing a batch took another source's lines](withdrawn-batch-took-shared-lines.md)
- [A Latin-1 letter in an unread field dropped an imported record](unread-latin-1-dropped-a-json-record.md)
- [A sender over TLS 1.3 lost its last messages](tls-sender-lost-its-last-messages.md)
- [One stray byte lost the rest of a shipper's array](stray-byte-lost-the-rest-of-an-array.md)
- [A standing question lost the news from its peer's downtime](standing-question-lost-news-while-down.md)
- [A shipper that stored nothing looked healthy](shipper-without-rows-looked-healthy.md)
- [A restore drill made the real site exit for good](restore-drill-stopped-the-real-site.md)
- [Repeating a lost withdrawal, as advised, took another batch](repeated-withdrawal-took-another-batch.md)
- [A repeated erasure took batches that came after it](repeated-erasure-took-later-batches.md)
- [Relayed Palo Alto lines were skipped](relayed-palo-alto-lines-were-skipped.md)
- [The `pid_file` went before the store had closed](pid-file-went-before-the-store-closed.md)
- [Resting spares were not told of a batch that was confirmed without a quorum](resting-spares-were-not-told.md)
- [A witness that had lost a note in transit was not passed it](silent-witness-was-not-passed-the-note.md)
- [A peer that was set back with its memory was counted without its later batches](peer-set-back-with-its-memory.md)
- [A pattern lost the files that were rotated while the peer was down](pattern-forgot-its-files.md)
- [One unreadable line stopped syslog-ng for good](one-bad-line-stopped-syslog-ng.md)
- [A moved site's old machine confirmed a batch, which was then lost](machine-left-behind-confirmed-a-batch.md)
- [Logstash dropped its batches while the disk was full](logstash-dropped-batches-on-a-full-disk.md)
- [A line end after a counted frame ended the connection](line-end-after-a-frame-ended-the-connection.md)
- [A finished file's last record was never stored without its newline](last-line-of-a-finished-file-was-never-stored.md)
- [An import called withdrawn rows "already stored"](import-called-withdrawn-rows-stored.md)
- [A pattern never read a host whose name ends in a number](host-named-like-a-rotation-was-never-read.md)
- [A file that was renamed without its stem was missed in silence](file-renamed-without-its-stem-was-missed.md)
- [Changing a standing question's interval discarded its waiting alerts](changing-an-interval-discarded-alerts.md)
- [One `accept-loss` hid a later loss of that run](acceptance-hid-a-twins-later-loss.md)
- [Sites that joined together vouched for each other, and were ready without their answers](newcomers-vouched-for-each-other.md)
- [An absent site's notes died with disks that were lost one at a time](notes-died-one-disk-at-a-time.md)
- [An older or empty disk was counted without its acknowledged batches](older-disk-counted-without-its-batches.md)
- [Sites that were all restored from backups were counted without their batches](sites-restored-together-were-counted.md)
- [A reply of its request's size was taken for a repeat, and a smaller one was dropped](equal-reply-taken-for-a-repeat.md)
- [After an upgrade, a row was dropped if it merely equalled one that the earlier build had stored](equal-rows-taken-for-old-ones.md)
- [An ordinary rotation lost the first lines of the new file if packets were retried across it](retried-packets-taken-for-a-copy.md)
- [Under a wrong clock, the limit on size spared the newest logs, or hid those that were yet to come](size-limit-waits-under-a-slow-clock.md)
- [A standing question's event that the disk had refused was lost in a restart](standing-event-lost-on-a-full-disk.md)
- [Two followed files that began with one equal line each lost half of their lines](two-sources-shared-a-first-line.md)
- [Wiped replicas counted each other as a quorum](wiped-replicas-vouched-for-each-other.md)
- [A loss that was accepted out of the pact's hearing hid the batches that came later](accepted-drill-hid-a-later-loss.md)
- [Rows behind the retention mark were acknowledged, and nobody would see them](acknowledged-below-the-retention-mark.md)
- [A loss of power erased an hour of the audit log, and gave askers their budgets back](audit-log-lost-in-power-cut.md)
- [A backup could replace the site's key](backup-could-replace-the-sites-key.md)
- [After a restore or an upgrade, one record that a wrong clock had dated cost all the others](backup-forgot-the-time-of-retention.md)
- [A backup replaced the only copy of a lost audit log](backup-replaced-the-only-audit-log.md)
- [A backup without the site's key, or of an empty state, replaced the good archive](backup-without-key-replaced-a-good-one.md)
- [A batch was committed without its rows while questions filled the store's memory](batch-committed-without-rows.md)
- [Replaced blocklists counted towards the limit on size, and logs were dropped for them](blocklists-pushed-out-logs.md)
- [One broken archive stopped a followed source for good](broken-archive-stopped-its-source.md)
- [The charter, a site's keys and its configuration were not on the disk when their commands succeeded](confirmed-files-not-synced.md)
- [A resignation was confirmed while one member had it, and only in memory](confirmed-resignation-was-lost.md)
- [A copy that could not be looked up passed for absent, and a resignation left it behind](copy-that-could-not-be-looked-up-was-left-behind.md)
- [A line that was cut swallowed the next, and gave a row of a packet that never was](cut-line-swallowed-the-next.md)
- [With one flipped bit in the write-ahead log, a backup or a start dropped acknowledged batches without a word](damaged-log-dropped-batches-unnoticed.md)
- [A damaged store looked healthy, and its backup replaced the sound one](damaged-store-looked-healthy.md)
- [One datagram silenced a Zeek source, and held up a netfilter source](datagram-silenced-syslog-source.md)
- [A day's folder that passed while the peer was down was skipped](dated-folder-was-skipped.md)
- [Sites that left together took the last copies of answers with them](departing-sites-took-the-last-copies.md)
- [An empty value in the configuration silently meant the default](empty-setting-meant-the-default.md)
- [After a lost disk, the next backup replaced the good archive with an empty store](empty-store-replaced-good-backup.md)
- [A note that could not be written beside the site's key counted as written](failed-mark-was-not-written-again.md)
- [`export`, `query` and `fetch` exited with 0 when their output could not be written](failed-output-exited-with-zero.md)
- [Rotated files that began like the live one were skipped, and a line after zeros was lost](files-that-began-alike-were-skipped.md)
- [A followed ASA or FortiGate log stopped at the first batch with both a connection and a refusal](followed-firewall-log-stopped.md)
- [A followed archive that grew by whole members lost the later ones](growing-archive-loses-its-end.md)
- [A short sample that was imported made the follower leave out the lines before it](imported-sample-hides-its-file.md)
- [An interrupted restore left half a site, or an empty key](interrupted-restore-left-half-a-site.md)
- [An idempotency key that was taken under a slow clock was forgotten within a minute](key-forgotten-after-slow-clock.md)
- [A member that knew an answer's ID could stop its repair](known-id-stopped-repair.md)
- [A rotated file was skipped if it began like an archive from before the first start](later-file-taken-for-an-old-archive.md)
- [Whole files of a followed log passed by with no report](missed-files-not-reported.md)
- [A new source took files that had been written since its start for old archives](new-source-took-new-files-for-old.md)
- [An nfdump record lost its reply if that was as large as the request](nfdump-equal-reply-dropped.md)
- [nfdump's records after a summary vanished without being counted](nfdump-rows-after-a-summary-vanished.md)
- [A pact's only member that was copied back was counted without its later batches](only-member-that-was-copied-back-was-counted.md)
- [One failed reading made a peer forget a sound copy, and its resignation left that behind](passing-read-error-forgot-copies.md)
- [A power cut amid `copytruncate` lost lines, or stored them twice](power-cut-amid-copytruncate.md)
- [Rotated files were not read while the live file was empty](quiet-log-held-back-its-rotations.md)
- [A quote at the start of a tab-separated value swallowed the lines up to the next](quote-in-tsv-swallowed-lines.md)
- [A resignation erased the witnesses' notes, even if it was later void](resignation-erased-the-witnesses-notes.md)
- [A site that was restored with an earlier key, and admitted again with it, was counted without its later batches](restored-earlier-key-hid-later-batches.md)
- [After a restore or an upgrade, a clock that was ahead could still delete all the logs](restored-store-believed-a-wrong-clock.md)
- [Files that were rotated while the peer was down were lost, and an old archive was read again](rotated-files-lost-or-read-again.md)
- [A second firewall's followed lines were left out if they began with the first one's packets](second-firewall-lost-lines-to-an-excused-landmark.md)
- [A backup that had stalled replaced the archive of a later one](stalled-backup-replaced-a-later-one.md)
- [A disk that was restored while its peer ran was never noticed](store-went-back-while-peer-ran.md)
- [A resignation took the last sound copies, since its successor vouched for files that it had not read](successor-vouched-for-unread-copies.md)
- [A successor vouched for files that had been deleted, and a resignation took the last copies](successor-vouched-for-vanished-files.md)
- [Syslog senders beyond the 64th were hung up on silently](syslog-senders-hung-up-on.md)
- [A rotated file was skipped if the names shifted while the follower looked up one that began alike](twin-renamed-while-looked-up.md)
- [Two accepted drills hid the later batches of a site that had accepted a loss too](two-drills-hid-a-later-incarnation.md)
- [After an upgrade had been undone, a site's witnesses ignored its notes](undone-upgrade-blinded-the-witnesses.md)
- [A wrong clock deleted all the logs of a pact's only member](wrong-clock-dropped-all-logs.md)
- [An idempotency key that came with other rows got a 200, and they were not stored](reused-key-dropped-another-batch.md)
- [Files as people save them were misread or refused](saved-files-were-misread.md)
- [Compaction and the limit on size took all rows to weigh the same](upkeep-was-sized-by-rows.md)
- [A rotation left a false gap or a silent one, and a replacement undid an erasure](files-moved-under-the-follower.md)
- [What a withdrawal left behind could cost other rows](withdrawals-left-traps.md)
- [A linked log loses a rotation](linked-log-loses-a-rotation.md)
- [A preallocated log loses lines](preallocated-log-loses-lines.md)
- [A file that is rotated away under a pattern is lost](file-rotated-away-under-a-pattern.md)
- [A short-lived file is lost](short-lived-file-leaves-no-gap.md)
- [A link with an expired token erased every tab of the console](old-link-erased-every-tab.md)

## Wrong answers

- [A hole near a log's start has its lines read again](hole-near-a-logs-start.md)
- [Smaller faults of the console](consoles-smaller-faults.md)
- [Expired rows of an erased address were held](expired-rows-were-held.md)
- [An FTD's connection counted twice in two imports](ftds-two-imports-count-twice.md)
- [An FTD's refusal counts twice in two imports](ftds-refusals-count-twice.md)
- [A test's lines grew a week old](dated-lines-outlived-a-test.md)
- [Withdrawing a posted batch left its rows](withdrawal-of-a-post-left-its-rows.md)
- [Two sFlow probes on one host kept a gap open](two-sflow-probes-kept-a-gap-open.md)
- [A slow backlog passed for a wrong clock](slow-backlog-passed-for-a-wrong-clock.md)
- [A server that had blocked one scan was silent for a week](scanned-server-was-silent-for-a-week.md)
- [A restart forgets an upgraded blocklist's shape](restart-forgets-an-upgraded-blocklists-shape.md)
- [A remark with a comma passed for a feed's header](remark-passed-for-a-header.md)
- [An ASA's first hit counts twice](first-hit-counts-twice.md)
- [An error replaced a blocklist after an upgrade](error-replaced-an-upgraded-blocklist.md)
- [A lying root reversed a ranking of two passes](root-reordered-a-ranking.md)
- [One liar changed an answer through carries that its checker did not compare](liar-hid-changes-in-carries.md)
- [A feed's new column silenced a watch](new-column-silenced-a-watch.md)
- [Named lists misread feeds that blocklists read](named-list-misread-common-feeds.md)
- [A list of names replaced the blocklist](list-of-names-replaced-the-blocklist.md)
- [A feed's first page passed for the whole list](first-page-passed-for-the-list.md)
- [A server's error replaced a named list](error-replaced-a-named-list.md)
- [A cut feed listed a quarter of the Internet](cut-feed-listed-a-quarter-of-the-internet.md)
- [A zeroed page of the database gave wrong rows](zeroed-page-gave-wrong-rows.md)
- [A window on a flow's end blinded the sweep](window-on-a-flows-end-blinded-the-sweep.md)
- [`verify --config` accused an honest aggregator](verify-accused-an-honest-aggregator.md)
- [A second exporter was read with the first one's template](template-was-lent-to-a-second-exporter.md)
- [A sweep for first contacts found nothing](sweep-for-first-contacts-found-nothing.md)
- [A stale earlier answer passed `max_lag_ms`](stale-earlier-answer-passed-max-lag.md)
- [With softflowd's two-way IPFIX, a scanner became a reply](softflowds-scanner-became-a-reply.md)
- [A slowed watch was blind between its windows](slowed-watch-was-blind-between-its-windows.md)
- [A sender with a slow clock, or in another zone, was in no recent answer](slow-clock-hid-a-sender.md)
- [Witnesses vouched for notebooks whose newer half had rotted](rotten-notes-hid-a-loss.md)
- [A restore made a feed's old copy pass for fresh](restored-feed-passed-for-fresh.md)
- [A restart forgot a sender's longest pause](restart-forgot-a-senders-pause.md)
- [Elements 23 and 24 were guessed at, without a doubt](replies-were-guessed-without-a-doubt.md)
- [Erased rows came back by a post, and withdrawn bytes by the next report](removed-data-came-back.md)
- [Records fell between two ticks](records-fell-between-two-ticks.md)
- [pmacct's flows with microseconds were dated by their export](pmaccts-microseconds-were-ignored.md)
- [A stray record or another log silenced `partial_window`](partial-window-was-silenced.md)
- [Parquet's unmarked text was stored with escapes](parquet-text-had-escapes.md)
- [A connection that was reported as open was in no answer](open-connection-is-in-no-answer.md)
- [An open connection's bytes are in no sum until it ends](open-connections-bytes-come-late.md)
- [One lying member changed a large answer 15 times in 16](one-liar-changed-large-answers.md)
- [One old gap began and ended at every tick](old-gap-began-and-ended-at-every-tick.md)
- [In a scope of two, the other site could change the asker's rows](nobody-checked-a-scope-of-two.md)
- [A new token, or another order of members, doubled resent records](new-token-doubled-resent-lines.md)
- [A table that was imported again with a map doubled its SYNs](mapped-table-doubled-its-syns.md)
- [A site that had lost its blocklist gave an all-clear](lost-blocklist-gave-an-all-clear.md)
- [Logs that were stored after the first sweep were never searched](logs-stored-after-the-first-sweep.md)
- [One line from the future made a gap of years](line-from-the-future-dated-gaps.md)
- [`LIMIT` cut a sweep short](limit-cut-a-sweep-short.md)
- [A watch with an interval longer than its window missed most records](interval-longer-than-the-window.md)
- [An import kept the rows of a misspelt map](import-kept-the-rows-of-a-misspelt-map.md)
- [An import guessed a zone in silence](import-guessed-a-zone.md)
- [An ASA's 500 hits counted once](hits-counted-once.md)
- [A header with dots was taken for a row](header-with-dots-was-a-row.md)
- [A gap at a second site was not posted](gap-at-a-second-site-was-not-posted.md)
- [An expired token silenced its watches](expired-token-silenced-a-watch.md)
- [An entry that left a list between two ticks was never sought](entry-left-between-two-ticks.md)
- [After a wrong clock, new entries were never swept](entries-after-a-wrong-clock.md)
- [A dead firewall behind a relay left no gap](dead-firewall-behind-a-relay.md)
- [A standing question whose file was damaged vanished](damaged-watch-vanished.md)
- [A collector kept settings that a reload had refused or removed](collector-kept-refused-settings.md)
- [A standing question hid or invented changes](changes-were-hidden-or-invented.md)
- [A late flow was missed if its entry had left the list](late-flow-of-an-entry-that-left.md)
- [A watch took its window for longer than it was](watch-misread-its-window.md)
- [An upgraded watch does not make up the sweeps that 0.4.0 missed](upgrade-trusts-earlier-sweeps.md)
- [A watch owed less than it had missed](watch-owed-too-little.md)
- [Under churn, a standing question reported no fall](changes-under-churn-are-hidden.md)
- [Flows that are not IP kept a gap open](arp-flows-kept-a-gap-open.md)
- [An address that two feeds list was never swept](address-in-two-feeds-was-never-swept.md)
- [A neighbour's log was taken for a followed file that had vanished](neighbours-log-was-taken-for-a-rotation.md)
- [Withdrawing a shipped batch left its rows behind](shipped-batch-took-several-numbers.md)
- [A webhook heard of warnings only with rows](webhook-heard-no-warnings.md)
- [A record that was dated ahead raised its alarm twice](record-dated-ahead-alarmed-twice.md)
- [A standing question posted one alarm as new in two events](standing-alarm-was-posted-twice.md)
- [An `OR` with `IS NOT TRUE` lost rows, and a null-safe equality gave false for NULL](or-with-a-test-for-null-lost-rows.md)
- [A waiver of lost withdrawals covered a backup that turned up later](waiver-covered-a-later-backup.md)
- [An erasure did not keep out the records that had been dropped before it](erasure-missed-dropped-records.md)
- [A machine that was set back with its memory overlooked most new connections](most-new-connections-were-overlooked.md)
- [Once its witnesses had been slow, a site told quick members too late](quick-members-were-told-too-late.md)
- [An error of two lines replaced a short blocklist](error-of-two-lines-replaced-a-short-blocklist.md)
- [A blocklist's range or network was read as one address](blocklist-range-was-read-as-one-address.md)
- [A blocklist that was never committed lifted a bar](uncommitted-draft-lifted-a-bar.md)
- [An erased connection came back with its ends swapped](erased-connection-came-back-reversed.md)
- [Captures that were imported by separate commands lost their sampling rate](separate-imports-lost-the-sampling-rate.md)
- [A header's PM or offset was passed over](pm-and-offsets-were-passed-over.md)
- [A past tick's answer did not say that its logs ended early](past-ticks-answer-hid-its-end.md)
- [A standing question missed a late record at a site of 0.2.0](late-record-missed-at-a-site-of-the-last-release.md)
- [While a site was away, a row that came back in a late record was not reported](late-repeat-missed-while-a-site-was-away.md)
- [A late record was missed if a standing question's window was only in HAVING or FILTER](late-record-missed-without-a-window-in-where.md)
- [Withdrawing a followed batch stored the cut form of its first line again](withdrawal-stored-a-cut-line-again.md)
- [Dropped held records, and some removals by 0.2.0, can come back](some-removals-leave-no-bar.md)
- [Withdrawn lines came back after their device was renamed and a backup restored](renamed-device-brought-withdrawn-lines-back.md)
- [Withdrawn rows were released again from a backup that still held them](withdrawn-rows-were-released-again.md)
- [Withdrawn lines that 0.1.0 had followed came back after a restore](withdrawn-lines-of-0-1-0-came-back.md)
- [A withdrawn last line came back when it grew](withdrawn-cut-line-came-back.md)
- [A restore renewed a blocklist's lifted bar, and kept a stale list in force](restore-renewed-a-lifted-bar.md)
- [An erasure of both forms of an address reported two counts](erasure-reported-two-counts.md)
- [Erased records that state no time came back](erased-records-without-a-time-came-back.md)
- [A site whose handshakes were slow declared that it could not be dialled](slow-handshake-closed-an-open-port.md)
- [A line whose time was in another form was dated now](time-in-another-form-was-dated-now.md)
- [Editing a blocklist of one entry with words froze all lists](short-list-with-words-could-not-be-edited.md)
- [A tick that was made up read up to the present](past-tick-read-up-to-the-present.md)
- [The shell went on with an earlier answer or list after a failed `\fetch` or `\attach`](shell-went-on-after-a-failed-fetch.md)
- [The shell asked after a failed `\coverage`, and a failed script exited with 0](shell-asked-after-a-failed-coverage.md)
- [The catalogue gave DuckDB's meanings, and lacked what tools ask for](catalogue-gave-duckdbs-meanings.md)
- [Masking changed numbers and counts without its warning](masking-changed-computed-values-unwarned.md)
- [Lines that were shipped to 0.2.0 were stored twice if they were read again after the upgrade](lines-shipped-before-the-upgrade-doubled.md)
- [A backlog's unreadable records left their gap at the wrong time](backlogs-gap-was-dated-by-arrival.md)
- [Records that waited in a socket during a pause were no gap](records-in-a-socket-were-no-gap.md)
- [Records without a time were dated at the end of a pause, with no gap](pause-misdated-records-in-silence.md)
- [A restart's gap lay before the lost records of a sender whose clock was ahead](gap-of-a-stop-missed-a-sender-that-was-ahead.md)
- [A datagram that was delivered twice counted twice](datagram-delivered-twice-counted-twice.md)
- [A cursor outlasted its rollback, and `DISCARD ALL`](cursor-outlasted-its-session.md)
- [A question with 4,096 keys was declined as malformed](wide-step-was-called-malformed.md)
- [The command line mishandled a local answer's later pages](clients-mishandled-pages.md)
- [A withdrawn blocklist returned when its file was copied](withdrawn-list-returned-as-a-copy.md)
- [A number in place of a Palo Alto's time was stored in 1970](palo-altos-number-was-a-time-in-1970.md)
- [Going back to 0.2.0 and upgrading again let removed rows return](going-back-lost-the-bars.md)
- [A blocklist that had once been withdrawn was never loaded again](withdrawn-list-never-loaded-again.md)
- [A standing question never reported a record that came after its window](standing-question-missed-late-records.md)
- [One or two overloaded ticks were neither made up nor reported](overloaded-ticks-vanished.md)
- [Naming a device stored its earlier lines again](named-device-stored-unnamed-lines-again.md)
- [A clock that had been ahead left a gap that ran into tomorrow](gap-of-a-stop-ran-into-tomorrow.md)
- [Released rows that were withdrawn count as stored](withdrawn-released-rows-count-as-stored.md)
- [Waiting data was read with another device's template](waiting-data-read-by-another-devices-template.md)
- [Running totals counted twice after the collector's clock was corrected](totals-counted-twice-after-a-corrected-clock.md)
- [A followed ASA log stored outbound connections as inbound after a failure, a rotation or a restart](followers-forgot-asa-connections.md)
- [Lines that waited in a followed file or a socket were no gap](waiting-lines-were-no-gap.md)
- [A standing question lost the news of records that were stored late](ticks-ran-before-their-records.md)
- [The ticks that fell during a long tick vanished](ticks-during-a-tick-vanished.md)
- [A restore put a feed's withdrawn list back in force](restore-brought-back-a-withdrawn-feed.md)
- [A feed's error that begins with an address replaces its list](error-reply-read-as-one-entry.md)
- [A feed without entries froze all of a site's blocklists](empty-feed-froze-every-list.md)
- [A cut last value is stored as whole](cut-last-value-stored-as-whole.md)
- [A member that holds a role can falsify an answer](role-holder-can-falsify-an-answer.md)
- [A NAT session counted as two flows](nat-session-counted-twice.md)
- [Withdrawn lines came back with a backup that had them in another batch](withdrawal-missed-another-backups-batch.md)
- [Two switches misread their arguments](switches-misread-their-arguments.md)
- [The console's sources hid malformed lines](sources-hid-malformed-lines.md)
- [The console ignored a saved question's parameters](saved-parameters-were-ignored.md)
- [A recipe hid an attached list](recipe-hid-an-attached-list.md)
- [Pivots from a firewall's answer searched only flows](pivots-ignored-the-firewall.md)
- [Pivots followed the dropdown, and not their answer](pivots-followed-the-dropdown.md)
- [Pivots fell back to the last hour](pivots-fell-back-to-the-last-hour.md)
- [The console took one page for a whole local answer](page-passed-for-a-whole-answer.md)
- [A misspelt direction inside `coalesce` got no warning](misspelt-direction-in-coalesce.md)
- [The missing sites were asked with another list](missing-sites-asked-with-another-list.md)
- [A loss that 0.2.0 had found left no gap after the upgrade](loss-found-by-0-2-0-left-no-gap.md)
- [A local `EXPLAIN ANALYZE` gave a bare number](local-explain-analyze-gave-a-number.md)
- [The console's health stayed "ready" after its peer had died](health-stayed-ready.md)
- [The dropdown disagreed with the answer](dropdown-disagreed-with-the-answer.md)
- [A chart drew 8 of 62 records](chart-drew-eight-records.md)
- [The audit's filter searched only the newest 500 entries](audit-filter-searched-500-entries.md)
- [Accepting a refusal in the console asked another question](accepted-refusal-asked-another-question.md)
- [Running totals counted twice after five hours down](totals-counted-twice-after-a-long-stop.md)
- [Restoring the same backup again wiped the gap of an accepted loss](second-restore-wiped-the-gap.md)
- [After a restore, a running total brought an erased address's bytes back](running-total-undid-an-erasure-after-a-restore.md)
- [A reload put half a blocklist in force, or brought a removed one back](retired-blocklist-threads-ran-on.md)
- [A blocklist outlived its last source](last-blocklist-outlived-its-source.md)
- [A feed's empty reply emptied the blocklist](empty-reply-emptied-the-blocklist.md)
- [A withdrawn blocklist stayed in force](withdrawn-blocklist-stayed-in-force.md)
- [A window far beyond the logs got no warning](window-beyond-the-logs-got-no-warning.md)
- [Records that waited in a collector outlasted an erasure](waiting-records-outlasted-an-erasure.md)
- [`muster verify` passed terms that an earlier answer had missed](verify-passed-terms-that-an-earlier-answer-missed.md)
- [An upgrade from 0.1.0 hid what a collector lost](upgrade-hid-a-collectors-downtime.md)
- [One stray old row silences the warning about a window](stray-old-row-silences-the-warning-about-a-window.md)
- [A STIX bundle lost addresses without a note](stix-bundle-lost-addresses.md)
- [A standing question hid the warnings of its empty answers](standing-question-hid-its-warnings.md)
- [Skipped ticks hid a standing question's failure](skipped-ticks-hid-a-failure.md)
- [The limit on size forgot an erasure](size-limit-forgot-an-erasure.md)
- [A shipper's misspelt or repeated parameter was dropped in silence](shippers-parameters-dropped-in-silence.md)
- [A shipper's backlog was dated by its arrival](shippers-backlog-was-dated-now.md)
- [An ASA's outbound connections were stored as inbound ones](shipped-asa-connections-were-reversed.md)
- [A scoped answer did not name a ready site](scoped-answer-omitted-a-newcomer.md)
- [A restore brought back rows that had been replaced](restore-brought-back-replaced-rows.md)
- [Two replays put erased rows back into later answers](replays-brought-back-erased-rows.md)
- [Withdrawn rows came back when their file got another name](renamed-file-brought-back-withdrawn-rows.md)
- [A rotation to another name of the pattern left a false gap](rename-within-a-pattern-left-a-false-gap.md)
- [Sampled pseudowires gave invented addresses](pseudowires-gave-invented-addresses.md)
- [A pooled connection stayed local, and claimed full coverage](pooled-connection-stayed-local.md)
- [A Palo Alto's stated offset was ignored](palo-altos-offset-was-ignored.md)
- [An older answer's manifest passed for the fetched one's](older-manifest-passed-for-the-fetched-one.md)
- [Templates from before a router's reboot gave flows that never were](old-templates-gave-false-flows.md)
- [A withdrawn batch from before the upgrade was back after a restart](old-batch-came-back-after-a-restart.md)
- [A new file of a pattern made every follower forget its firewall's connections](new-file-restarted-all-followers.md)
- [Naming a device after the upgrade stored whole files twice](naming-a-device-stored-files-twice.md)
- [A misspelt mapping of the action turned denials into flows](missing-action-made-a-denial-a-flow.md)
- [Losses that a site had counted left no gap](malformed-records-left-no-gap.md)
- [Lost denials left no gap in `firewall`](lost-denials-left-no-gap-in-firewall.md)
- [A listener that was removed and put back left no gap](listener-that-was-put-back-left-no-gap.md)
- [A backlog from the repeated hour was stored an hour off](late-lines-of-the-repeated-hour-were-guessed.md)
- [A top ten by `bytes::int` lacked six of the ten largest flows](largest-flows-wrong-after-a-cast.md)
- [A syslog host in 2001::/16 was read as the year](ipv6-host-read-as-the-year.md)
- [A Huawei's replies were stored as requests](huaweis-replies-were-stored-as-requests.md)
- [Held records gave an all-clear without a warning](held-records-gave-an-all-clear.md)
- [A gap lay beside the flows that were lost](gap-lay-beside-the-lost-flows.md)
- [A full pattern left out its newest file](full-pattern-left-out-its-newest-file.md)
- [After a restore, a followed file brought back erased and withdrawn rows](followed-file-brought-back-removed-rows.md)
- [Flows before an exporter's first options are misdated, and lack their rate](flows-before-the-first-options-are-guessed-at.md)
- [An erasure on a full disk never reached the marks](erasure-on-a-full-disk-missed-the-marks.md)
- [Erased bytes of a running total came back after the upgrade](erased-total-came-back-after-the-upgrade.md)
- [`require_sites` did not hold for an earlier answer that does not name the site](earlier-answer-escaped-required-sites.md)
- [A damaged archive left no gap](damaged-archive-left-no-gap.md)
- [`COMMIT` undid the settings in silence](commit-undid-the-settings.md)
- [An earlier answer's pseudonyms matched nothing in a local question, with no warning](brought-pseudonyms-gave-an-all-clear.md)
- [An accepted loss left no gap](accepted-loss-left-no-gap.md)
- [A restored site that was cut off showed erased rows, and its acceptance hid that](acceptance-behind-a-cut-hid-lost-erasures.md)
- [A site with an older disk forgot a newcomer, and an answer over more than half did not name it](restored-site-forgot-a-newcomer.md)
- [A followed file was stored again after its first lines had been removed](shortened-file-stored-again.md)
- [A restored copy that ran beside the real site took that site out of answers, and could give a wrong answer](two-peers-with-one-key.md)
- [A few damaged lines are, byte for byte, sound ones](well-formed-lines-with-two-meanings.md)
- [A running total that follows a flow of no duration is taken for a new flow](flow-of-no-duration-counted-again.md)
- [A file that state format 2 imported is stored again if it now gives much later times](redated-file-of-format-2-stored-again.md)
- [A line without a year was stored again under another year](lines-in-another-year-stored-again.md)
- [A shipper's equal batches counted once, and its records twice if it read them again](shipped-records-counted-wrongly.md)
- [An exporter that has sent only options lends its sampling rate to a neighbour](idle-exporter-lends-its-rate.md)
- [A misspelt mapping of an optional column gave NULL in silence](misspelt-mapping-gave-null.md)
- [A wiped founder that had contacts could vote, or be the whole pact, before it had caught up](contacts-let-a-wiped-founder-vote.md)
- [A blocklist that was cut or zeroed replaced the good one without a complaint](cut-blocklist-blocked-too-much.md)
- [A line that was cut in its header gave the next its time, and a whole MikroTik line was taken for a cut one](cut-header-gave-the-next-line-its-time.md)
- [Two exporters at one address got each other's sampling rate, boot time and running totals](exporters-at-one-address-were-mixed.md)
- [A FortiGate's message that a relay had cut was stored as whole](fortigate-message-cut-by-a-relay.md)
- [A table that was imported while its last number was half written stored a wrong value](half-a-number-imported.md)
- [Lines that came again in another zone, and in another place, were stored twice](lines-in-another-zone-and-place-stored-again.md)
- [An import stored its rows twice when it was run again on a grown file, or with another option](import-run-again-stored-twice.md)
- [IPFIX flows with uptimes got wrong times after a restart of the peer or of the exporter](ipfix-boot-time-was-forgotten-or-stale.md)
- [A minority expelled sites across a cut, and the other side answered without its newcomer](minority-expelled-across-a-cut.md)
- [Files that overlap, or that were joined from stored ones, were stored again](overlapping-imports-stored-twice.md)
- [Whether a parameter's offset counts is judged by the statement's words](parameter-with-an-offset-is-judged-by-words.md)
- [Some rare whole lines are taken for cut or malformed ones](rare-whole-lines-are-misread.md)
- [Raw NetFlow files of two routers shared their running totals](raw-files-of-two-routers-shared-totals.md)
- [An import put lines into the wrong one of the two hours at the end of summer time](repeated-hour-misplaced-in-imports.md)
- [Running totals without a fixed start were counted again, or taken from another flow](totals-without-a-start-counted-again.md)
- [A founder that had lost its disk answered as the whole pact](wiped-founder-was-the-whole-pact.md)
- [Two `array_agg` or `string_agg` of the same rows did not line up](aggregates-out-of-step.md)
- [An amendment that was published at a member that was behind undid an expulsion and an admission](amendment-at-a-stale-member-voided-records.md)
- [An archive whose last blocks were zeros gave thousands of false rows](archive-of-zeros-gave-false-rows.md)
- [A file passed for a new log when its first rows had changed](archive-passed-for-a-new-log.md)
- [Without a UTF-8 locale, `muster query` asked another question than it was given](argument-misread-without-a-locale.md)
- [A blocklist's line with several networks kept only the first](blocklist-line-kept-one-network.md)
- [A blocklist that was replaced by a file of the same size and time was never reloaded](blocklist-of-equal-size-and-time-was-not-reloaded.md)
- [A window that extended an extended window lost its PARTITION BY](chained-windows-lost-their-partition.md)
- [A computed constant as a key of `ROLLUP` gave other rows than PostgreSQL 15](computed-constant-in-a-rollup-differed-from-postgresql.md)
- [The console sorted intervals as text](console-sorted-intervals-as-text.md)
- [The console sorted some values otherwise than SQL, and could not ask with a saved list of numbers](console-sorted-otherwise-than-sql.md)
- [A correlated subquery counted 0, or its outer row vanished, if it read an inexact measure](correlated-subquery-lost-its-outer-row.md)
- [A damaged archive gave wrong rows before its checksum failed](damaged-archive-gave-wrong-rows.md)
- [A demand for coverage was dropped without a word](demand-for-coverage-dropped.md)
- [A difference of times plus a time was converted the wrong way](difference-plus-time-converted-backwards.md)
- [DuckDB computed a window's input twice, and lost the rows in which the two differed](duckdb-computed-a-windows-input-twice.md)
- [A peer of an earlier build took part in plans that it computes wrongly](earlier-build-computed-a-new-plan-wrongly.md)
- [A correlated EXISTS with `<>` was wrong wherever it was used as a value](exists-with-not-equal-as-a-value.md)
- [After a tarball of logs was imported, importing its first file stored it again](first-file-of-a-tarball-stored-twice.md)
- [A followed file was stored again from its first line after rsync, a power cut or a late mount](followed-file-stored-again.md)
- [A follower stored its lines again if they had been imported together with other devices'](follower-doubled-a-joined-import.md)
- [After an upgrade, a follower stored lines that the earlier build had stored already](follower-repeated-an-old-import.md)
- [After one record from the future, a site was never stale again](future-record-hid-a-dead-feed.md)
- [A group of 2^31 rows or more vanished from the answer](group-of-two-billion-rows-vanished.md)
- [A line that was imported before its end was written was stored again, or stopped all later imports](half-written-line-imported-twice.md)
- [The average of intervals could be a microsecond off](interval-quotient-a-microsecond-off.md)
- [Joined CSV files with different headers had their columns swapped](joined-tables-swapped-columns.md)
- [A NetFlow capture was stored twice when an earlier capture's data had waited for its template](late-template-stored-a-capture-twice.md)
- [Members with no role in a question could hide an address under a leased filter](leased-filter-hid-addresses.md)
- [A file of indicators lost addresses without a note](list-lost-indicators-without-a-note.md)
- [A list that was pasted on one line lost addresses without a note](list-on-one-line-lost-addresses.md)
- [A followed log that was named after an address took its neighbours' rotations](log-named-by-an-address-took-other-files.md)
- [Five kinds of input became wrong rows without a complaint](logs-misread-without-complaint.md)
- [Questions about the manifest were answered in DuckDB's dialect](manifest-queried-in-another-dialect.md)
- [An imported NetFlow version 9 flow counted again if its start by uptime moved](moved-uptime-was-imported-again.md)
- [Roots, powers and logarithms of numerics gave wrong whole numbers and rows](numeric-roots-had-too-few-digits.md)
- [A parameter's offset counted beside `localtimestamp`, or a date plus an interval](offset-counted-beside-a-time-without-a-zone.md)
- [After an upgrade, an ASA's connections that had been open at a restart were stored again](old-asa-connections-imported-again.md)
- [A founder that had moved, or sites that were restored together, answered as the whole pact](older-roster-passed-for-the-whole-pact.md)
- [Following both ufw.log and kern.log stored every packet twice](one-hosts-two-files-counted-twice.md)
- [A parameter without a type got another at each of its uses](parameter-was-typed-at-each-use.md)
- [The PostgreSQL port asked another question if its text was not UTF-8](port-misread-other-encodings.md)
- [The power of a numeric was a double if its exponent was quoted](power-with-a-quoted-exponent.md)
- [A quotient in VALUES lost its digits](quotient-in-values-lost-its-digits.md)
- [An answer left out a site that had resigned and was admitted again](readmitted-site-was-not-named.md)
- [Two rare forms of regular expression matched other rows than in PostgreSQL](regular-expressions-misread.md)
- [A captured group that was repeated with `+` gave another text](repeated-group-captured-other-text.md)
- [A member whose clock was set right while it ran stored a repeated batch twice](repeated-key-stored-twice-after-clock-was-set.md)
- [A replay showed other rows than the site had sent, and did not say so](replay-showed-other-rows.md)
- [A double that rounds to zero loses its minus sign](rounded-double-lost-the-sign-of-zero.md)
- [A restart counted every long NetFlow or IPFIX flow again in full](running-totals-counted-again.md)
- [Saved running totals went stale after a start on a full disk](saved-totals-went-stale.md)
- [A second power cut within one file's life stored lines twice](second-power-cut-stored-lines-twice.md)
- [`generate_series` overflowed over a span of more than 2^63](series-overflowed.md)
- [The shell asked another question than was typed, and hid that its output had failed](shell-misread-text-without-a-locale.md)
- [Sources took each other's files and bookmarks](sources-took-each-others-files.md)
- [Spilled rows were never checked, so a failing disk gave a wrong answer, a 422, or a crash](spilled-rows-were-not-checked.md)
- [The parser's stand-ins were taken for the real thing](stand-ins-taken-for-the-real-thing.md)
- [A standing question missed a new port from a list, and a key that differed after its ninth digit](standing-question-missed-new-keys.md)
- [A standing question missed new keys that were renamed or selected with a star](standing-question-missed-renamed-keys.md)
- [A driver read a stored answer with the columns of an earlier one](stored-answer-read-with-earlier-columns.md)
- [Sums and averages of intervals counted the days of NULL rows](sum-of-intervals-counted-null-rows.md)
- [Sums and differences of quotients were wrong by whole units](sums-of-quotients-off-by-units.md)
- [Repeated messages counted once, and three other forms of log gave wrong rows](syslog-wrappers-were-misread.md)
- [A table that was given twice lost its first file](table-given-twice-lost-its-first-file.md)
- [The text of a numeric or a `timestamptz` differed from PostgreSQL's](text-of-a-value-differed.md)
- [A parameter that was first read as text took the type of an outer cast](text-parameter-took-the-type-of-an-outer-cast.md)
- [The time picker changed the buckets of a rate, and kept its divisor](time-picker-changed-the-buckets-of-a-rate.md)
- [An import of CSV ignored its time zone unless it had a mapping](time-zone-ignored-without-a-mapping.md)
- [A `timestamptz` parameter was converted the wrong way by AT TIME ZONE](timestamptz-parameter-converted-backwards.md)
- [A torn batch was kept, with zeros for its values, if the lost page held one value throughout](torn-page-of-equal-values-went-unnoticed.md)
- [Two NetFlow sources on one port overwrote each other's saved state](two-collectors-shared-a-file.md)
- [A no-break space or a byte order mark turned `<<= ANY` and `LIKE ANY` into `= ANY`](unicode-space-moved-the-stand-ins.md)
- [An audit log that could not be read looked empty](unreadable-audit-log-looked-empty.md)
- [AT TIME ZONE converted a USING column the wrong way](using-column-converted-backwards.md)
- [A sound answer failed `muster verify` once one of its signers had left or changed its key](verify-failed-after-a-signer-left.md)
- [`width_bucket` of a double could give the bucket below](width-bucket-below-its-boundary.md)
- [A window that was computed twice gave other values the second time](window-differed-between-copies.md)
- [A WITH query that was read twice had other values at each reading](with-query-differed-from-itself.md)
- [The console gave a false all-clear, and lost saved work](console-gave-a-false-all-clear.md)
- [Flows that a collector dropped left no trace in answers](dropped-flows-left-no-trace.md)
- [Parsers overlooked what a line said, and used a default](parsers-overlooked-what-lines-said.md)
- [Standard elements of NetFlow and IPFIX were passed over, and the row was stored anyway](standard-flow-elements-were-passed-over.md)
- [A window over a million partitions gave each row another partition's value](window-gave-another-partitions-value.md)
- [A time's type hung on how it was sent or spelled](a-times-type-hung-on-how-it-was-sent.md)
- [Undoing or replacing an import lost rows](corrections-lost-rows.md)
- [An empty window frame had a negative count](empty-frame-had-a-negative-count.md)
- [A collector's losses showed only once it could commit them](gaps-needed-a-commit.md)
- [A restore brought back rows that had been withdrawn or erased](restore-brought-back-withdrawn-rows.md)
- [A replay said that an honest site's rows differed](honest-replay-did-not-match.md)
- [Answers said too little of what they rested on](answers-said-too-little-of-their-basis.md)
- [Another log's archive was stored as a followed log's](unseen-twins-archive-is-stored.md)
- [Flows that came again in another format counted twice](another-format-counts-twice.md)
- [Two devices that booted together shared a sampling rate](devices-that-boot-together-share-a-rate.md)
- [The missing sites are asked with another named list](missing-sites-get-another-named-list.md)
- [A site's masked hosts miss its own blocklist](masked-hosts-miss-their-blocklist.md)
- [An empty answer hid its coverage](empty-answer-hides-its-coverage.md)
- [A question over an earlier answer showed a full coverage](earlier-answer-shows-full-coverage.md)
- [A stored answer was shown below the minimum coverage](bare-answer-ignores-the-minimum.md)
- [An earlier answer's columns lost their types](earlier-intervals-compare-as-text.md)
- [An attached list is saved in a feed's place](attached-list-is-saved-in-a-feeds-place.md)
- [A pivot's menu names the wrong sites](pivot-names-the-wrong-sites.md)
- [Asking the missing sites gives a false all-clear](missing-sites-alone-give-an-all-clear.md)
- [The status is calm while most members are down](status-is-calm-while-most-are-down.md)
- [A pivot's chart has one bar](pivot-of-an-open-range-has-one-bar.md)
- [An unfinished bucket looks like a fall](unfinished-bucket-looks-whole.md)
- [A remark with a comma passed for a feed's header](remark-passed-for-a-header.md)
- [A restart forgets an upgraded blocklist's shape](restart-forgets-an-upgraded-blocklists-shape.md)
- [A clock that was far ahead, and then far behind, repeated a watch's alarms](clock-wrong-both-ways-repeats-alarms.md)
- [After 10,000 keys, a late record repeated a local watch's alarms](forgotten-keys-are-swept-again.md)
- [A last row passed for a closing line](last-row-passed-for-a-closing-line.md)
- [An error replaced a blocklist after an upgrade](error-replaced-an-upgraded-blocklist.md)
- [A threshold over a list's entries was taken for swept](threshold-over-entries-was-called-swept.md)
- [A further port of a listed address is never swept](further-port-is-never-swept.md)

## Crashes and hangs

- [A look-up of stored flows took all the memory](look-up-of-stored-flows-took-all-memory.md)
- [Refused batches gave the store's reserve away](refused-batches-gave-the-reserve-away.md)
- [One upload to a frozen disk stopped the HTTP port](upload-stopped-the-http-port.md)
- [A log that could not be written stopped the peer](stalled-log-stopped-the-peer.md)
- [Each reopened database leaked heap](reopened-databases-leaked-heap.md)
- [One source's held records stopped every other](one-source-filled-the-held-area.md)
- [A hung disk let other sites' answers fill the heap](hung-disk-filled-the-heap-with-answers.md)
- [A held flood stopped a listener for good](held-flood-stopped-a-listener.md)
- [A disk that logs had filled stayed closed after they expired](full-disk-stayed-closed.md)
- [A spoofed flood ended its victim's peer](flood-ended-its-victims-peer.md)
- [One question of many filtered aggregates took a peer past its memory](filtered-aggregates-escaped-the-memory-limit.md)
- [Imports' batches that waited for the store ended the peer](waiting-imports-ended-the-peer.md)
- [A reload just after a start ended the peer](early-reload-ended-the-peer.md)
- [One grouping with many measures ended every site](wide-grouping-ended-every-site.md)
- [Questions that waited kept their lists in no account](waiting-questions-kept-uncounted-lists.md)
- [Exports that waited filled the heap](waiting-exports-filled-the-heap.md)
- [Four standing questions with large lists ended the peer at each start](standing-questions-lists-ended-each-start.md)
- [The shell crashed on a terminal that had no size](shell-crashed-on-a-terminal-without-a-size.md)
- [A restored peer could not start if a repeated withdrawal was refused](refused-repeat-kept-the-peer-down.md)
- [A peer went on computing after an internal error](peer-went-on-after-an-internal-error.md)
- [Open questions with long plans ended other members' peers](open-questions-plans-ended-other-peers.md)
- [A question of 914 bytes ended the asked peer](nested-deviations-ended-the-asked-peer.md)
- [One body of nested arrays ended the peer](nested-arrays-ended-the-peer.md)
- [Masking a long text could not be stopped](masking-could-not-be-stopped.md)
- [Listing the saved questions ended a small peer](listing-saved-questions-ended-a-small-peer.md)
- [A large blocklist stalled a small peer](large-blocklist-stalled-a-small-peer.md)
- [Many joins with one list ended every site](joins-with-one-list-ended-every-site.md)
- [Hanging up on the PostgreSQL port cancelled nothing](hanging-up-on-the-sql-port-cancelled-nothing.md)
- [Many questions on one earlier answer ended the peer](fetched-answers-queued-in-no-account.md)
- [A CUBE of five columns ended a small site](cube-kept-every-exchanges-last-run.md)
- [A burst in many files of a pattern filled the heap](burst-in-many-files-filled-the-heap.md)
- [Abandoned queries of the catalogue stalled every `SELECT 1`](abandoned-catalogue-queries-stalled-pings.md)
- [Ruinous questions take a small peer past the memory that was set aside for it](small-peer-passes-its-memory.md)
- [A scout's rows, and a standing question's answer, were parsed into a tree whatever their size](answer-was-parsed-without-a-bound.md)
- [A running majority could not restart](bare-majority-could-not-restart.md)
- [Binding a statement's parameters had no deadline](binding-parameters-had-no-deadline.md)
- [After heavy questions, an idle site went on failing light ones](broken-connection-lent-again.md)
- [A query of the PostgreSQL catalogue could take any time and memory](catalogue-query-harmed-the-peer.md)
- [The cursors of one PostgreSQL connection could fill the heap](cursors-of-one-connection-filled-the-heap.md)
- [After an exception on the event loop, timers and callbacks stopped for good](failed-task-left-the-loop-in-doubt.md)
- [A follower that was behind a quickly rotating log never stored another line](follower-never-caught-up-with-rotations.md)
- [A join in which no pair matched ran on after its deadline](fruitless-join-could-not-be-stopped.md)
- [A statement that met DuckDB's limit on memory could abort the process](full-database-aborted-the-process.md)
- [Once logs had filled the disk, dropping them did not let batches in again](full-disk-stayed-full.md)
- [After heavy questions, an idle site failed light ones with "Failed to register scalar function"](functions-were-added-again-for-each-connection.md)
- [A hostile line in a file of indicators stalled the HTTP port](hostile-indicator-stalled-the-http-port.md)
- [Storing an answer that was within the limits ended the asking peer, or other sites' peers](large-answers-filled-the-heap.md)
- [A few large request bodies exhausted the heap](large-bodies-exhausted-the-heap.md)
- [If no founder was left, a new key at every member stopped the pact for good](last-members-could-not-change-their-keys.md)
- [A short LIKE never ended, and a few of them stopped the pact](like-never-ended.md)
- [A valid question that joined a list to `sites` got a 500](list-joined-to-sites-got-a-500.md)
- [A founder that was alone never became ready again after its key was replaced](lone-founder-with-a-new-key-never-started.md)
- [A long text that was used many times ended the asked peer](long-constant-killed-the-asker.md)
- [One question with a long LIKE pattern killed every peer](long-like-killed-every-peer.md)
- [After many long statements, a peer ran out of memory at every start](long-sql-kept-the-peer-down.md)
- [The trees of long statements filled the asked peer's memory](long-statements-filled-the-heap.md)
- [One question took gigabytes of native memory at every site](long-texts-took-gigabytes.md)
- [One question with many exchanges killed every peer](many-exchanges-filled-the-heap.md)
- [A nested CASE of under 1 kB took the asked peer's memory](nested-case-took-the-askers-memory.md)
- [A question of 566 bytes ended the asked peer](nested-cubes-killed-the-asker.md)
- [Forty nested groups kept DuckDB planning for good](nested-groups-doubled-the-planning.md)
- [One address without a token shut the HTTP and PostgreSQL ports](one-address-shut-the-client-ports.md)
- [A surge of ordinary questions ended a busy site, because the rows that waited for its link had no bound](outgoing-rows-filled-the-heap.md)
- [A peer aborted when it had no file descriptors, or could not delete a spilled file](peer-aborted-without-descriptors.md)
- [Planning went on long after the deadline](planning-outlived-its-deadline.md)
- [Rows that went through a relay were sent again and again, which filled its heap and its link](relay-multiplied-rows.md)
- [A batch that failed during a compaction could end the peer with SIGSEGV](reopening-crashed-beside-compaction.md)
- [A short regular expression exhausted the heap of every site](repeats-hid-in-a-character-class.md)
- [A run of operators held a planning thread for minutes](run-of-operators-held-the-parser.md)
- [Host names that did not resolve stalled healthy peers](silent-name-servers-stalled-peers.md)
- [After a stop, the limit on size spared the records of as long a time](size-limit-waited-after-a-stop.md)
- [A stalled backup filled the site's disk, and the store stayed shut](stalled-backup-filled-the-disk.md)
- [One site whose disk stalled made its cell-mates' questions fail](stalled-disk-failed-its-cells-questions.md)
- [Standing questions with wide answers filled the heap](standing-questions-filled-the-heap.md)
- [A large statement kept DuckDB planning long after the deadline](statement-took-minutes-to-prepare.md)
- [A grouping that was stopped kept its memory for good](stopped-groupings-leaked-memory.md)
- [If a power cut tore the batch that was being written, the peer never started again](torn-log-stopped-the-peer.md)
- [One connection without a token killed a peer, or stopped its HTTP server](unread-replies-filled-the-memory.md)
- [The upgrade drill sometimes did not start a peer that it had stopped](upgrade-drill-skipped-a-start.md)
- [An answer that was too large killed its root, and then each successor](wide-answer-killed-root-after-root.md)
- [Work went on for ten seconds after its question had ended](work-outlasted-its-deadline.md)
- [A join's table kept the room that it had been refused](join-table-kept-its-room.md)
- [Questions used heap that the pool had not granted](heap-that-was-not-granted.md)

## Security

- [An erased flow returned without its fraction of a second](erased-flow-returned-without-its-fraction.md)
- [Questions kept erased rows on the disk](questions-kept-erased-rows-on-the-disk.md)
- [A token could not be revoked on a full disk](token-outlived-a-full-disk.md)
- [Whoever saved a question could change another's watch of it](author-changed-anothers-watch.md)
- [A mistyped SET left the next question wide](mistyped-verb-left-the-scope-wide.md)
- [A title above the header hid a column of labels](title-hid-a-column-of-labels.md)
- [Some failed changes of scope still sent the next question to every site](failed-set-was-overlooked.md)
- [Peers differ on the sign of a zero, and a liar can change it](sign-of-zero-is-not-checked.md)
- [Any token could read a saved question's red list](saved-red-list-was-shown-to-any-token.md)
- [The packaged service could not name its machine beside the key](service-could-not-name-its-machine.md)
- [A revoked analyst's tab worked as the next analyst](revoked-tab-came-back-to-life.md)
- [A reload left a distrusted syslog sender connected](reload-left-a-distrusted-sender-connected.md)
- [The shell dropped a pasted `\local`, and asked the pact](pasted-local-was-dropped.md)
- [A new secret for a kept webhook was ignored](new-secret-was-ignored.md)
- [A red list that was added again became clear](list-added-again-lost-its-restriction.md)
- [Invented rows passed for an earlier answer](invented-rows-passed-for-an-earlier-answer.md)
- [Honest members were proved to be liars](honest-members-were-proved-liars.md)
- [A feed's key was shown to every analyst](feeds-key-was-shown.md)
- [After a failed SET, an unasked rollback or a pool's reset, a question went to every site](failed-set-widened-the-next-question.md)
- [The console sent a replaced, local list to every site](console-sent-a-replaced-list.md)
- [Nobody signed an answer's columns, warnings or late records](columns-and-warnings-were-unsigned.md)
- [A feed whose column `tlp` said `red` went to the whole pact](column-of-labels-was-ignored.md)
- [The copy of a torn log kept erased rows](copy-of-a-torn-log-kept-erased-rows.md)
- [A recipe sent a private question to the whole pact](recipe-reset-the-scope.md)
- [A question by kind showed an earlier answer to a site that it was not for](scoped-answer-shown-to-a-newcomer.md)
- [An erasure left held records that spelt its IPv6 address otherwise](erasure-missed-other-spellings.md)
- [A replayed frame of 0.2.0 turned encryption off](replayed-frame-turned-encryption-off.md)
- [A relay could pass off another site's encrypted frame as its own](relay-could-pass-off-an-envelope-as-its-own.md)
- [An own address before a word got another host's pseudonym, or none](own-address-before-a-word-was-misread.md)
- [Free text lifted the limit on addresses](free-text-lifted-the-limit-on-addresses.md)
- [A root could name itself the only reducer](root-could-name-itself-the-only-reducer.md)
- [One member could make its own 429 believed](one-member-made-its-own-429-believed.md)
- [Signing out left the last analyst's questions and rows](signing-out-left-questions-behind.md)
- [A private draft came back addressed to the pact](private-draft-went-to-the-pact.md)
- [An expired grant came back under a clock that was set back](expired-grant-came-back-under-a-slow-clock.md)
- [A double click made two grants](double-click-made-two-grants.md)
- [An asker could keep sites from replaying what they sent](pruned-list-prevented-a-replay.md)
- [Own addresses stayed unmasked in some spellings](own-addresses-in-other-spellings-stayed-unmasked.md)
- [`LIMIT` on a blocklist showed the real order of masked hosts](limit-ranked-a-blocklists-own-hosts.md)
- [A feed's subscriber key became a reason](feeds-key-became-a-reason.md)
- [Estimates read what the policy withholds](estimates-read-what-the-policy-withholds.md)
- [Addresses in free text left as statistics](addresses-in-free-text-left-as-statistics.md)
- [`SET mustr.local = on` was accepted, and the question went to every site](misspelt-scope-went-to-every-site.md)
- [A long local question lost its end in the audit log](long-local-question-cut-in-the-audit-log.md)
- [Local questions went unlogged on a full disk](local-questions-unlogged-on-a-full-disk.md)
- [The audit log did not name the member that got a site's rows](audit-log-omitted-reducers.md)
- [The asker relayed, and could read, all of another site's rows](asker-read-rows-as-a-relay.md)
- [Expelled sites captured a newcomer whose contacts were all silent](expelled-sites-capture-a-newcomer.md)
- [Former stewards, with any one member, could admit and expel for ever](former-stewards-keep-their-power.md)
- [Two answers that differ by one missing site give its totals for widespread addresses](absence-gives-a-sites-totals.md)
- [The audit log kept only the first 2,000 characters of a question's SQL](audit-log-cut-long-sql.md)
- [One member could make a peer ready too soon](one-member-makes-a-peer-ready.md)
- [Accepting a loss at a site that was cut off let expelled sites capture it](accepted-loss-ended-the-wait-for-contacts.md)
- [An honest aggregator could lose the signatures that would clear it](aggregator-lost-its-receipts.md)
- [A coordinator could use up an honest asker's quota and share at the replicas](coordinator-used-up-the-askers-quota.md)
- [A restart under a fast clock refilled the hourly budgets](fast-clock-refilled-the-budgets.md)
- [The simulator noticed a missing check of seals only by luck](forged-seal-was-tried-only-by-luck.md)
- [A site could inflate its own records, so that no peer could read the roster after its expulsion](inflated-records-spoilt-the-roster.md)
- [One lying reducer got an honest site left out, or the question refused](lying-reducer-cost-an-honest-site.md)
- [The expulsion of a mistyped name looked like a success](mistyped-expulsion-looked-like-a-success.md)
- [One note from a stolen key blinded a site's witnesses for good](old-key-blinded-the-witnesses.md)
- [One asker could count as ten sites, and list rare addresses at the price of statistics](one-asker-counted-as-ten-sites.md)
- [One member filled the room for answers, and then nobody could ask](one-member-filled-the-room-for-answers.md)
- [A restart cleared the daily quota of answers](restart-cleared-the-daily-quota.md)
- [Restoring a tampered backup created any file that the archive named](restore-wrote-anywhere.md)
- [A revoked token could still run the questions that it had bound](revoked-token-ran-bound-questions.md)
- [Rows left a site before they were logged, and went on leaving while the log could not be written](rows-left-before-they-were-logged.md)
- [A second amendment of one number undid the first, or was dropped](second-amendment-undid-the-first.md)
- [One member could stop the whole pact from storing answers, by offering copies that it never sent](slow-sender-held-the-room-for-answers.md)
- [Outside the Debian service, every user of the machine could read the unmasked logs](state-readable-by-every-user.md)
- [A backup that was stopped left its partial copy for good](stopped-backup-left-its-copy.md)
- [A wiped site believed expelled members and former stewards](wiped-site-forgot-who-had-lost-power.md)
- [After a wrong clock, a new key replaced nothing, and its publication said that it had](wrong-clock-voided-a-new-key.md)
- [A token passes its share by asking other sites](token-passes-its-share-at-other-sites.md)
- [Refused questions cost a token nothing](refused-questions-cost-a-token-nothing.md)
- [A share limits nothing at a site without limits](share-is-void-at-a-generous-site.md)
- [A restart forgot a token's share, and a first burst passed it](share-was-an-estimate-in-memory.md)
- [A site's audit log named only the first checker](later-checkers-were-in-no-sites-log.md)
- [A statistic shows single flows](statistic-shows-single-flows.md)
- [Masking misses some spellings of an own host](masking-misses-free-text.md)
- [An erased address stays in free text](erasure-misses-free-text.md)
- [A title above the header hid a column of labels](title-hid-a-column-of-labels.md)
- [Some failed changes of scope still sent the next question to every site](failed-set-was-overlooked.md)

## Answers that were owed

- [An admission undid a move that was made after its request](admission-undid-a-move.md)
- [A test of the console typed before its form had come](test-typed-before-the-form-came.md)
- [Long scans kept a short question waiting](long-scans-filled-the-window.md)
- [A few slow sites held every answer until its ceiling](slow-sites-held-every-answer.md)
- [A ranking by several distinct counts overloads the reducers of its busiest sources](busy-source-overloads-its-reducer.md)
- [Most rankings by `rule` ran twice](rankings-by-rule-ran-twice.md)
- [A false test of a site's name dropped the scan's window](false-test-dropped-the-window.md)
- [A peer that could not start sometimes did not say why](failed-start-said-nothing.md)
- [A threshold over a list's entries was taken for swept](threshold-over-entries-was-called-swept.md)
- [The few answers of a very short burst lack a tenth of the sites](short-burst-loses-sites.md)
- [A link with an expired token erased every tab of the console](old-link-erased-every-tab.md)
- [A last row passed for a closing line](last-row-passed-for-a-closing-line.md)
- [A further port of a listed address is never swept](further-port-is-never-swept.md)
- [A question that only the asker and one other site could answer was refused](two-sites-of-a-version-get-no-answer.md)
- [Three checkers with failing engines stopped a step for good](failing-checkers-stopped-a-step.md)
- [A root that stalls costs the answer](stalling-root-cost-the-answer.md)
- [A burst that is slow at every site names a sound one `late`](burst-names-a-sound-site-late.md)
- [A site that stalled again took its cell out of a short question](second-stall-took-its-cell.md)
- [The only site of its version waited its whole deadline for a refusal](only-site-of-a-version-was-refused-late.md)
- [After 10,000 keys, a late record repeated a local watch's alarms](forgotten-keys-are-swept-again.md)
- [A clock that was far ahead, and then far behind, repeated a watch's alarms](clock-wrong-both-ways-repeats-alarms.md)
- [A feed's `Retry-After` was ignored](retry-after-was-ignored.md)
- [A site that loses power costs twice the frames that were aimed at](power-loss-costs-many-probes.md)
- [One long wait for a processor kept a loop ticking](one-long-wait-kept-a-loop-ticking.md)
- [One odd value changed the type of a list's column](odd-value-changed-a-lists-type.md)
- [A lost cell takes its checker with it, so rows that had left it do not count](lost-cell-takes-its-checker.md)
- [In a slow pact, the line let waits settle at the sites' ceiling](line-settled-at-the-sites-ceiling.md)
- [A flood has questions started that are then lost, and keeps the others near their deadline](flood-starts-questions-that-it-loses.md)
- [A clock that is a day behind for hours repeats a watch's alarms](clock-behind-repeats-alarms.md)
- [An absent witness costs 27 notes for each site that it witnessed](absent-witness-costs-many-notes.md)
- [An asking peer rejected an honest root's answer](root-sent-too-few-confirmations.md)
- [Mattermost refused every event](mattermost-refused-every-event.md)
- [An import could not read another user's pipe](import-could-not-read-anothers-pipe.md)
- [One hung disk got an idle pact's questions refused](hung-disk-got-questions-refused.md)
- [A full disk and a restart repeated alarms under new keys](full-disk-and-restart-repeated-alarms.md)
- [A feed beside WebSockets could not be fetched](feed-was-asked-for-an-upgrade.md)
- [An erasure on a full disk let the address back](erasure-on-a-full-disk-let-the-address-back.md)
- [The missing sites could not be asked once one of them had left](departed-site-blocked-asking-the-missing.md)
- [The catalogue's types lacked their receiving functions](types-lack-their-receiving-functions.md)
- [Commands could not be told to trust a private CA](commands-could-not-trust-a-private-ca.md)
- [Drivers' look-ups of types and keys failed in the catalogue](drivers-look-ups-failed-in-the-catalogue.md)
- [`EXPLAIN` at a site without logs predicted a wait of minutes](site-without-logs-predicted-a-long-wait.md)
- [On links that keep breaking, the last check can miss the deadline](last-check-misses-the-deadline.md)
- [A site that is starting is asked for queries that no longer need it](starting-site-is-asked-in-vain.md)
- [The latest 10,000 rows could not be had once the logs were compacted](sort-of-segments-ran-out-of-memory.md)
- [A tick that stayed refused held up a standing question's other ticks](refused-tick-held-up-the-others.md)
- [A new line with its file's date was held as erased](line-with-its-files-date-was-held-as-erased.md)
- [A late record was missed if its ticks were a question's first, and had been refused](late-record-of-refused-first-ticks-was-missed.md)
- [Under a root of 0.2.0, ticks were reported as skipped though nothing had been stored](idle-pact-was-reported-as-skipped.md)
- [A cancelled download dialled its feed again](cancelled-download-dialled-again.md)
- [A certificate for an RSA-PSS key was refused for the wrong reason](unsupported-key-was-blamed-on-its-file.md)
- [A JSON body that could not be decoded got a 500 or a 507](undecodable-json-body-got-a-500.md)
- [A standing question skipped ticks although it was catching up](ticks-were-skipped-while-catching-up.md)
- [A standing question's refused ticks were never asked again](refused-ticks-were-never-asked-again.md)
- [Some ordinary parameters were rejected on the PostgreSQL port](ordinary-parameters-were-rejected.md)
- [One late batch made a standing question spend most of an hourly budget](past-ticks-spent-the-hourly-budget.md)
- [On the PostgreSQL port, preparing a question did not count against its deadline](preparing-was-outside-the-deadline.md)
- [After a full disk, large questions got a 422 until a restart](full-disk-limited-later-spills.md)
- [A question that fits got a 422 when others ran beside it](crowded-store-gave-a-422.md)
- [Peers that were starved together made more work for one another](starved-peers-made-work-for-one-another.md)
- [A roll call that was not held looked like a majority, and links took every file descriptor](declined-roll-call-looked-like-a-majority.md)
- [A blocklist that was known to be incomplete gave an all-clear](incomplete-blocklist-gave-an-all-clear.md)
- [Half a line at a rotation left a false gap](half-a-line-left-a-false-gap.md)
- [An imported sFlow capture has no sequence gap](captured-sflow-has-no-sequence-gap.md)
- [A blocklist's entry meant more than was stored](blocklist-entry-meant-more.md)
- [A subnet was compared with another length without a warning](subnet-of-another-length-got-no-warning.md)
- [A replay was refused for a blocklist that it never read](replay-needed-a-blocklist-that-it-never-read.md)
- [A question with long lists got its reply late](long-lists-got-a-late-reply.md)
- [A long array of texts was taken for addresses or numbers](long-array-of-texts-was-guessed-at.md)
- [A crowd of lists held a peer's readers for many minutes](lists-queued-without-end.md)
- [A log that is a link to today's file left a false gap](link-to-todays-file-left-a-false-gap.md)
- [An answer with a numeric of 21 digits could not be read as a table](large-numeric-made-an-answer-unreadable.md)
- [A certificate with an Ed25519 key was rejected](ed25519-certificate-was-rejected.md)
- [A busy peer said that no copy of an answer could be reached](busy-peer-said-there-was-no-copy.md)
- [Both ends of a cut had to find it, one after the other](both-ends-had-to-find-a-cut.md)
- [A capture with a repeated datagram that 0.2.0 imported is held when it is imported again](old-capture-with-a-copied-datagram-is-held.md)
- [Questions with long lists waited past their deadlines](waiting-lists-outlasted-their-deadlines.md)
- [A scoped question left out a site behind a cut that nobody had noticed](site-behind-an-unnoticed-cut-was-left-out.md)
- [An `as_of` beyond the calendar got a 500](time-beyond-the-calendar-got-a-500.md)
- [A site with under 1 GiB free refused to spill anything](small-spill-refused-on-a-small-disk.md)
- [The command line wrote a small numeric with an exponent](small-numeric-had-an-exponent.md)
- [A site declined a thousand whole firewall rows](raw-firewall-rows-cost-too-much.md)
- [A wide grouping, and many joins with one list, were refused for coverage](large-questions-were-refused-for-coverage.md)
- [DShield's header made its source fail](dshields-header-was-malformed.md)
- [A shipper's retry of one record was held](retry-of-one-record-was-held.md)
- [A site whose engine worked again was still taken for mute](recovered-site-stayed-mute.md)
- [Starting sites were taken for overload](starting-sites-were-taken-for-overload.md)
- [A ranking that showed `rule` used up the hour](ranking-by-rule-used-up-the-hour.md)
- [A statement that was described first rejected its parameters](described-statement-rejected-its-parameters.md)
- [An answer whose ID is a parameter has no columns to describe](answer-as-a-parameter-has-no-columns.md)
- [A surge leaves healthy sites out of answers](surge-leaves-healthy-sites-out.md)
- [A starting peer on full cores replies late](starting-peer-replies-late.md)
- [A scout used up the time that one pass needs](scout-used-up-the-time.md)
- [One doubtful pair of reports got an exporter's true retries held](retries-held-after-one-doubtful-pair.md)
- [3,000 sites do not carry 200 analysts](large-pact-does-not-carry-its-analysts.md)
- [A join with every member's blocklist is refused only at its deadline](join-with-all-blocklists-is-refused-late.md)
- [The excess of a first burst is turned away late](first-burst-is-turned-away-late.md)
- [A later release's questions count no site of 0.1.0](askers-count-no-site-of-the-first-release.md)
- [A failed import blocked undoing the earlier one](failed-import-blocked-an-undo.md)
- [Sites that shared a slow disk multiplied its work, and answers queued behind it](slow-disk-multiplied-its-own-work.md)
- [`POST /v1/tables/…` took no JSON lines](tables-took-no-json-lines.md)
- [Ten small faults of the console](small-faults-of-the-console.md)
- [A restored folder could not be backed up before its first start](restored-folder-could-not-be-backed-up.md)
- [A job that started again was charged only for its last attempt](restarted-job-was-charged-for-one-attempt.md)
- [A named cursor hid a refusal](named-cursor-hid-a-refusal.md)
- [A reload kept the API's old certificate](reload-kept-the-old-certificate.md)
- [An earlier answer that was out of reach was blamed on the data](unreachable-earlier-answer-blamed-on-the-data.md)
- [Scoped questions called a site unreachable after its cut had healed](scoped-question-lacked-a-site-after-a-cut.md)
- [Scoped questions called a healthy site unreachable, behind NAT](scoped-question-lacked-a-relayed-site.md)
- [After one heavy question, a healthy site was left out of a light one](heavy-question-made-a-site-mute.md)
- [Sites with all their batches stay `recovering` after five neighbours lose their disks](five-neighbours-lost-their-disks.md)
- [Many sites that lost their disks together wait for members that are gone for good](many-wiped-sites-wait-for-destroyed-ones.md)
- [An idle site went on naming witnesses that were away](idle-site-kept-absent-witnesses.md)
- [A newcomer is not ready while all the members in reach still check their disks](newcomer-waits-for-members-that-check-their-disks.md)
- [The old machine of a moved site can put the real site out of answers, just before it stops](old-machine-discredits-the-moved-site.md)
- [A site that has lost nothing can stay `recovering` after its witnesses are wiped](intact-site-recovers-after-its-witnesses-are-wiped.md)
- [In a few seeds a site waits for an operator who does not come](simulated-sites-wait-without-their-operator.md)
- [On links that keep breaking, a large contribution starts again and again](large-contribution-starts-again-on-a-breaking-link.md)
- [Newcomers and wiped sites waited for each other when the founders were gone](newcomers-and-wiped-sites-wait-for-each-other.md)
- [A pact that had been flooded went on saying 429 for as long as a partition lasted](flood-outlasted-itself-behind-a-cut.md)
- [A burst of questions on an idle pact got no 429, and could end with no answer](burst-on-an-idle-pact-got-no-429.md)
- [Peers that kept stalling for over two seconds did not count as starved](long-stalls-were-no-starvation.md)
- [When most roles of a question were stuck, none got a backup](stuck-roles-got-no-backup.md)
- [A site that joined with a full disk can stay a newcomer after it has every answer](once-full-newcomer-never-counts.md)
- [A pact's only member was `recovering` after its marks are linked or given to their own owner](only-member-recovers-after-its-marks-are-touched.md)
- [The last member of a pact was `recovering` if it started together with a newcomer](last-member-was-told-it-lost-logs.md)
- [`muster token add` could make every other token invalid](added-token-locked-everyone-out.md)
- [A refused expulsion advised expelling the last living site](advice-was-to-expel-a-living-site.md)
- [An aggregator that asked for a split after its first seal was dismissed as a liar](aggregator-dismissed-for-splitting.md)
- [A backup at the asking peer displaced a healthy aggregator, whose site was left out](asker-as-backup-cost-a-healthy-site.md)
- [A CSV file with a byte order mark and a quoted header was refused](byte-order-mark-before-a-quote.md)
- [A dead aggregator's unfinished seals were chosen over its successor's, and a healthy site was left out](dead-aggregator-outweighed-its-successor.md)
- [One wiped witness made three sound ones doubt their note, and a site that had lost nothing was left out](doubt-spread-to-sound-witnesses.md)
- [The scenario `fan-in-collapse` gave up on a third of its seeds, with no promise broken](fan-in-scenario-gave-up.md)
- [FILTER did not protect an aggregate's argument from overflow](filter-did-not-protect-from-overflow.md)
- [A question was refused at once, just after a long partition had healed](healed-partition-was-refused-early.md)
- [One huge frame made a relay drop the frames of every site](huge-frame-stopped-a-relay.md)
- [The ID of a large answer could not be fetched over a thin link, though every replica was up](large-answer-could-not-be-fetched.md)
- [A hung aggregator whose backup crashed cost its whole cell](lost-backup-was-not-replaced.md)
- [One missed probe cost a running site its place in an answer](missed-probe-cost-a-running-site.md)
- [A move or a resignation from a restored folder was silently void](move-from-a-restored-folder-was-void.md)
- [Blocks found no relay round a partial cut, and the question was refused](no-relay-was-found-round-a-partial-cut.md)
- [One old row made questions look too expensive](one-old-row-made-questions-too-expensive.md)
- [After a site's clock was set back by over an hour, every member declined its questions as replays](questions-declined-after-clock-went-back.md)
- [A healthy reducer got a backup as soon as a new round began](reducer-was-blamed-for-an-earlier-round.md)
- [A root that was partly cut off kept thinking that the cut had healed, and refused the question](relay-was-taken-for-a-healed-cut.md)
- [A replay missed its audit entry if the site's clock had been slow](replay-missed-its-entry-under-a-slow-clock.md)
- [For 20 s after a pause or a restart, a site had 0.6 s to reply](returning-site-left-out.md)
- [A cell's rows no longer set out while it waited for a paused site](rows-wait-for-a-paused-site.md)
- [Scores, sums of products and averages of nothing failed](scores-of-quotients-were-too-complex.md)
- [The simulator's operators acted only in the order of their sites](simulated-operators-waited-in-line.md)
- [Sites that are moved one right after another report a loss that they have not had](sites-moved-in-quick-turns-report-a-loss.md)
- [While questions overlapped without a pause, the limit on size was not applied again](size-limit-waits-for-overlapping-questions.md)
- [One analyst who read slowly kept every other from getting a large answer](slow-reader-kept-the-room-for-replies.md)
- [The soak took the history of answers for a leak of files](soak-took-the-history-for-a-leak.md)
- [A stall of the disk that holds the key stopped the writes to the state's disk](stalled-key-disk-stopped-all-writes.md)
- [A stand-in aggregator waited for a site that its cell already knew to be mute](stand-in-waits-for-a-mute-site.md)
- [After a site's restart, a standing question missed changes for an hour](standing-question-silent-after-a-return.md)
- [A peer that had just started on a busy machine replied over a second after the deadline](starting-peer-replied-late.md)
- [A site that was still starting never got credit for rows of over 1 MB](starting-site-got-no-credit.md)
- [A few starved peers got healthy sites left out, and questions refused](starved-peers-cost-healthy-sites.md)
- [The default policy declined averages of ratios that it used to allow](sums-of-ratios-were-declined.md)
- [An upgraded site could not resign while most others ran the previous release](upgraded-site-could-not-resign.md)
- [A spot check among busy members dials the whole pact](large-pact-dialled-itself-to-a-standstill.md)
- [A site called itself overloaded during a pause of its queue](forecast-judged-a-queue-by-a-pause.md)
- [The request that filled a train could not be cancelled](last-seat-of-a-train-was-not-cancelled.md)
- [A refusal called the asked site itself, and relayed ones, unreachable](refusal-called-relayed-sites-unreachable.md)
- [Nobody could ask while a pact upgraded](nobody-could-ask-during-an-upgrade.md)
- [A join's times were sought as if they were addresses](times-were-sought-as-addresses.md)
- [A look-up over a week built a hash table for each hour](look-up-built-a-table-for-each-hour.md)
- [Starved peers still got roles, and held up rounds until the deadline](starved-peers-held-up-rounds.md)
- [A site whose link was full did not call itself a giant](a-paced-giant-went-unnoticed.md)
- [A busy link hid a delivery, and a healthy cell was left out](busy-link-hid-a-delivery.md)
- [An expulsion cost an honest aggregator its role for the whole query](expulsion-cost-an-aggregator-its-role.md)
- [A restricted list turns down a question that does not read it](restricted-list-rejects-its-namesake.md)
- [A backfill, and each file of a numbered pattern, was a silent sender for a week](backfill-was-a-silent-sender.md)
- [A pattern of thousands of logs took minutes over one rotation](large-pattern-was-slow-over-a-rotation.md)
- [A pattern's new log that came compressed left a gap from 1970](compressed-new-log-left-a-gap-from-1970.md)
- [A reboot leaves a gap though it has lost nothing](reboot-leaves-a-needless-gap.md)
- [An FTD's file of 0.4.0 is held when it is imported again](ftds-old-file-is-held.md)
- [A JSON array with one object to a line lost all but its last record](json-array-was-malformed.md)
- [A Cisco sender's memory was rewritten with each batch](cisco-memory-was-rewritten.md)
- [A table that few sites need cost every store a block](waiting-starts-cost-every-store-a-block.md)
- [A site without limits is declined by the others](generous-site-is-declined.md)
- [Backups' copies used up an analyst's hour](backups-copies-used-up-the-hour.md)
