/**
 * Small, awkward logs, loaded both into Muster's engine and into PostgreSQL, to compare the two.
 */
package org.muster.sql.reference;
