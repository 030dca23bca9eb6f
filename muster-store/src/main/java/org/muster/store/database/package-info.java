/** The DuckDB database, its connections and its settings. It knows nothing of logs. */
package org.muster.store.database;
