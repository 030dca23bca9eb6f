/**
 * A second opinion on the answers to synthetic questions. It rebuilds the snapshots that a manifest
 * names and works each shape of question out in plain Java, with none of the planner, the engine or
 * DuckDB.
 */
package org.muster.lab.reference;
