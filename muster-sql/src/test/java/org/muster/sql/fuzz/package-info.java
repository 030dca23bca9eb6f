/** Asks Muster and PostgreSQL the same random questions over the same random logs. */
package org.muster.sql.fuzz;
