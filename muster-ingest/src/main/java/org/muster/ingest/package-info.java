/**
 * Turns real logs into rows of the common schema.
 *
 * <p>Decoders ({@code lines}, {@code netflow}, {@code sflow}) turn bytes into rows and hand them to
 * a {@link org.muster.ingest.RecordSink}; they touch no file, socket or store. {@code files} runs
 * them over a whole file, for {@code muster import}. {@code sources} runs them for as long as a
 * peer lives. Everywhere, a malformed record is counted and the records beside it are kept.
 */
package org.muster.ingest;
