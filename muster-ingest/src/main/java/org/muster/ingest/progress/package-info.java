/**
 * The one rule for what has been stored already, which followed files and imports share. A log is
 * known by the records that it opens with, and never by its file's name, inode or time. The site
 * keeps each log's progress for good, and commits it together with the rows.
 */
package org.muster.ingest.progress;
