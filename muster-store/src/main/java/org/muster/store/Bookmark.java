package org.muster.store;

/**
 * How far a source has been read. It is committed together with the rows up to there, so a reader
 * that resumes from it after a crash neither skips nor repeats any.
 *
 * @param position whatever the source needs to find its place again
 */
public record Bookmark(String source, String position) {}
