/**
 * The root: it keeps a custodian in each cell, chooses the manifest, and runs rounds until one
 * ends.
 */
package org.muster.protocol.dataflow.root;
