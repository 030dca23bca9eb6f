/**
 * The store's folder: its lock, the checksums of its write-ahead log, and copies of it while it is
 * open.
 */
package org.muster.store.files;
