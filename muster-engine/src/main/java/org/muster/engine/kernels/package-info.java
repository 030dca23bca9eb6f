/**
 * The engine's innermost loops, over primitive arrays. On a peer with less than a core, only this
 * package gets the optimising compiler, so it depends on no other.
 */
package org.muster.engine.kernels;
