# The console's health stayed "ready" after its peer had died

**Fixed.** Wrong answer. An independent model tester of the console found it in Chromium, at 6c7137c4.

**How it showed.** An open Health saw nothing wrong, with its peer dead or four of six members paused. Standing questions stayed "answering".

**Cause.** Each dialog was fetched once, a silent peer never failed a refresh, and Health did not read the roster.

**Fix.** Open views are renewed, and fail if the peer is silent. Health counts the members that the peer has stopped hearing from.

**Test.** `MishapsIT.anOpenHealthNoticesThatItsPeerIsGone`, `SiteViewsIT.healthNoticesSilentMembers` and `SavedWorkIT.aSilentPeersWatchIsNotShownAsAnswering`.

**Cost.** An open view calls the peer every two seconds.
