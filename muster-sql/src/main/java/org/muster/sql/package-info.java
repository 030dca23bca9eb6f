/**
 * From SQL to a distributed plan, in four steps with a package each: {@code syntax} parses, {@code
 * bind} gives names and types their meaning, {@code rewrite} makes the query cheaper, and {@code
 * distribute} places it on sites and reducers. The last three work on the trees of {@code tree}.
 * Binding draws on {@code typing}, {@code functions} and {@code decorrelate}; {@code explain} puts
 * a plan into words.
 */
package org.muster.sql;
