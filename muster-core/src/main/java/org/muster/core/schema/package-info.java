/**
 * The pact's common schema: its tables, their rows, and the values in them.
 *
 * <p>Addresses and networks are read and printed as PostgreSQL does it, because PostgreSQL is the
 * reference for what a query means. A row that exists is valid: its constructor has checked it.
 */
package org.muster.core.schema;
