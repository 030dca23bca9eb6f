/**
 * What the dataflow needs from the rest of a peer: the site's policy, and checking and storing
 * answers. It also times the engine.
 */
package org.muster.protocol.query.engine;
