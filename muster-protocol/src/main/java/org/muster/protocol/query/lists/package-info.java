/**
 * The lists that askers attach to their questions. A plan names a list by its hash, and a peer that
 * lacks the list fetches it from the peer that gave it its role. So a list goes down a query's tree
 * once, and later queries find it there.
 */
package org.muster.protocol.query.lists;
