/**
 * Held records: those that may be wrong or repeated, and are in no answer until they are released.
 */
package org.muster.store.quarantine;
