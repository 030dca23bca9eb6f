/**
 * The root: it keeps an aggregator for each cell and a reducer for each partition, chooses the
 * manifest, and runs rounds until one ends.
 */
package org.muster.protocol.query.root;
