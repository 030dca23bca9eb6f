/**
 * Turns a subquery that reads the outer query's columns into an ordinary join, since no peer could
 * run it once for each outer row.
 */
package org.muster.sql.decorrelate;
