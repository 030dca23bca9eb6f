/**
 * What every role at one peer is built from: the peer's services, the lifetime of one role's work,
 * and the blocks that it produces.
 */
package org.muster.protocol.query.role;
