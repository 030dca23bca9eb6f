/**
 * Real processes under faults and load. Clients ingest, ask and fetch; all that they send and get
 * is recorded; and the record is checked against each promise.
 */
package org.muster.lab.chaos;
