/** Sorting, hashing and grouping rows by their keys. */
package org.muster.engine.rows.ordering;
