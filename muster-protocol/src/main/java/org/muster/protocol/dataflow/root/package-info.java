/**
 * The root: it keeps an aggregator in each cell, chooses the manifest, and runs rounds until one
 * ends.
 */
package org.muster.protocol.dataflow.root;
