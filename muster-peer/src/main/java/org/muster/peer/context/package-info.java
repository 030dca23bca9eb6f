/**
 * Who owns an address and where it is, from the MMDB files that the operator supplies. Sites may
 * hold different files or none, so only the asking peer's are ever read.
 */
package org.muster.peer.context;
