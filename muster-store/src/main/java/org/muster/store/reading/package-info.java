/** Reads the tables as they were after one batch, which a head names. */
package org.muster.store.reading;
