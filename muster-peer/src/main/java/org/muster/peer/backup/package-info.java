/**
 * Backups of a site, which may be running. A restored site is a site whose disk has gone back in
 * time, and the protocol treats it like any other: it catches up on the roster and the answers, and
 * its witnesses tell it whether it has lost logs.
 */
package org.muster.peer.backup;
