/**
 * Gives a syntax tree its PostgreSQL meaning: resolves names, and writes each clause in terms of
 * the few operators that the engine has. Start at {@link org.muster.sql.bind.QueryBinder}.
 */
package org.muster.sql.bind;
