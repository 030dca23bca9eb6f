package org.muster.store.writing;

/**
 * What the store remembers of one record of a file.
 *
 * @param log names the reading of one file, as a follower or an import saw it
 * @param source names the followed source; 0 for an import
 * @param number how many records come before it in its log
 * @param hash of its text, which no option changes
 * @param seconds about when it was written
 * @param host a digest of the name of the host that wrote it; 0 if that is not known
 * @param content a digest of its rows
 * @param cutLength how many characters it had, if it lacked its newline; otherwise 0
 * @param batch the batch whose withdrawal forgets it
 */
public record RecordHash(
    long log,
    long source,
    long number,
    long hash,
    long seconds,
    short host,
    long content,
    int cutLength,
    Fate fate,
    long batch) {

  /** What became of a record. */
  public enum Fate {
    /** The site did not have it. */
    NEW,
    /** It equals another log's record, and may be a copy. */
    HELD,
    /** It is a copy of another log's record. */
    SKIPPED
  }

  public RecordHash with(Fate verdict, long sequence) {
    return new RecordHash(
        log, source, number, hash, seconds, host, content, cutLength, verdict, sequence);
  }

  public RecordHash withHash(long other) {
    return new RecordHash(
        log, source, number, other, seconds, host, content, cutLength, fate, batch);
  }
}
