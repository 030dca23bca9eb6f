package org.muster.core.schema;

/**
 * A log that is being tried out, under the number {@code Table.TRIAL}. {@link Schema} finds it on
 * the class path, as a service. A peer without it is missing, as outdated, from questions that read
 * it. This is how {@code FurtherTableIT} proves that a table needs only its definition. A store
 * that has its rows must not be opened without it.
 */
public interface TrialTable {
  TableDefinition definition();
}
