/**
 * Gives a syntax tree its PostgreSQL meaning: resolves names, chooses types, and writes subqueries,
 * set operations and derived functions in terms of the few operators that the engine has.
 */
package org.muster.data.sql.bind;
