/** Sorting, hashing and grouping rows by their keys. */
package org.muster.data.engine.rows.ordering;
